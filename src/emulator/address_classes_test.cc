#include "emulator/address_classes.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "emulator/test_targets.h"
#include "packet/make_packet.h"

namespace needlepoint::emulator {
namespace {

// The low bits vary too, so that a prefix can be of any length.
Prefix AddressNumber(uint64_t number) {
  return number % 8 == 0 ? Prefix::V6(Mix(number) & 0x0101'0000'0100'00ff, Mix(1, number) & 0x1ff)
                         : Prefix::V4(Mix(number) & 0x01ff'ffff);
}

void ExpectLongestPrefixes(uint32_t count) {
  std::vector<Prefix> prefixes;
  for (uint32_t i = 0; i < count; ++i) {
    const Prefix address = AddressNumber(i);
    const bool is_long = i % 100 == 0 || !address.v6;
    prefixes.push_back(address.Truncated((is_long ? address.MaxLength() : 24) - Mix(2, i) % 9));
  }
  const AddressClasses classes(prefixes);
  const auto batch = std::make_unique<PacketBatch>();
  std::vector<uint32_t> longest;
  PacketMask some;
  while (batch->size < 300) {
    const Prefix address = AddressNumber(batch->size * (batch->size % 3 == 0 ? 100 : 1));
    some.Flip(batch->size, batch->size % 4 == 0);
    batch->Add(0, MakeUdp({address, address, 1, 2}), "");
    longest.push_back(0);  // A prefix comes before all that it holds.
    for (uint32_t c = 0; c < classes.prefixes().size(); ++c) {
      if (classes.prefixes()[c].Contains(address)) longest.back() = c;
    }
  }
  OnEveryInstructionSet([&] {
    const auto columns = std::make_unique<Columns>();
    ScanBatch(*batch, {}, *columns, nullptr);
    for (const PacketMask& mask : {some, PacketMask::First(batch->size)}) {
      Column found{};
      const PacketMask set = classes.FindAll(*batch, *columns, kDstWord, mask, found);
      ASSERT_FALSE(mask.Without(set).Any());
      for (uint32_t i = 0; i < batch->size; ++i) ASSERT_TRUE(!set.Has(i) || found[i] == longest[i]);
    }
  });
}

TEST(AddressClasses, FindsTheLongestPrefixInShortAndLongLists) {
  ExpectLongestPrefixes(500);
  ExpectLongestPrefixes(50'000);
}

}  // namespace
}  // namespace needlepoint::emulator
