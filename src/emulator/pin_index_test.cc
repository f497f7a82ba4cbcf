#include "emulator/pin_index.h"

#include <gmock/gmock.h>

#include "emulator/test_programs.h"
#include "emulator/test_targets.h"
#include "program/key.h"

namespace needlepoint::emulator {
namespace {

TEST(PinIndex, FindsEachKeyInItsOwnRegionOnly) {
  constexpr uint32_t kRegions = 100;
  constexpr uint32_t kKeys = 2'000;  // Each is pinned in the even regions.
  const auto hash_of = [](uint32_t key) { return Mix(7, key); };
  const auto layout_of = [](uint32_t region) {
    return RegionLayout{.first_slot = region * kKeys, .pins = region % 2 == 0 ? kKeys : 0};
  };
  std::vector<uint32_t> keys(kKeys + 1);
  std::iota(keys.begin(), keys.end(), 0);
  keys.back() = ~0U;  // A free entry has this key.
  std::vector<PinIndex::Pin> pins;
  for (uint32_t region = 0; region < kRegions; region += 2) {
    for (uint32_t k = 0; k < kKeys; ++k)
      pins.push_back({region, {&keys[k], 1}, hash_of(k), region * kKeys + k});
  }
  const PinIndex index(pins, 1);
  EXPECT_FALSE(index.overflows());
  for (uint32_t region = 0; region < kRegions; ++region) {
    for (const uint32_t& key : keys) {
      ASSERT_EQ(index.Find(region, layout_of(region), {&key, 1}, hash_of(key)),
                region % 2 == 0 && key < kKeys ? region * kKeys + key : kNoSlot);
    }
  }
}

// The second half of an address can undo what the first did to its hash.
program::Key KeyWithCommonHash(uint32_t number, uint64_t secret) {
  const uint64_t undoing = Mix(secret ^ number);
  return {number, 0, static_cast<uint32_t>(undoing), static_cast<uint32_t>(undoing >> 32)};
}

TEST(PinIndex, KeysThatNoPerfectHashCanPartAreStillPinned) {
  constexpr uint32_t kPins = 40;
  const program::Program program =
      ProgramOf({CountBy({{Field::kIpv6Dst}}, {.cells = 1, .pins = kPins})});
  std::vector<program::Key> keys;  // The last two are not pinned.
  std::vector<Packet> packets;
  for (uint32_t k = 0; k < kPins + 2; ++k) {
    const program::Key& key = keys.emplace_back(k % 2 == 0 ? KeyWithCommonHash(k, program.secret)
                                                           : program::Key{k, 1, 2, 3});
    Packet packet = MakeTcp({Prefix::V6(1, 1), Prefix::V6(1, 1), 1, 2}, 0x10, 0);
    std::ranges::copy(key, &packet.words[kDstWord]);
    packets.insert(packets.end(), k + 1, packet);
  }
  ASSERT_EQ(program::HashKey(keys[0], program.secret), program::HashKey(keys[2], program.secret));
  OnEveryInstructionSet([&] {
    const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
    ASSERT_EQ(plane->Install(Placed(program)), absl::OkStatus());
    plane->Apply({0, {keys.begin(), keys.begin() + kPins}});
    const std::unique_ptr<Snapshot> snapshot = RunWindow(*plane, 0, packets);
    for (uint32_t k = 0; k < keys.size(); ++k) {
      const program::Reading reading =
          snapshot->Answer({.limit = 1, .probes = {{keys[k], 0}}}).value().keys.at(0);
      EXPECT_EQ(reading.pinned, k < kPins);
      // The first of those two is the cell's incumbent, and the second is its rest.
      EXPECT_EQ(reading.Most(0), k == kPins ? 2 * kPins + 3 : k + 1);
    }
  });
}

}  // namespace
}  // namespace needlepoint::emulator
