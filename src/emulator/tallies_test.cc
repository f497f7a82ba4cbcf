#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <map>

#include "base/hash.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kHosts = 4;  // All but the last are pinned.

struct Truth {
  std::map<program::Key, program::Counts> by_host;
  program::Counts total = {0, 0};
};

// The sum is of a 32-bit field, so that it overflows a lane within a batch.
program::Table WithSum(program::Table table) {
  table.measures.push_back({query::Fold::kSum, {Field::kFrameLen}, 48});
  return table;
}

// Short batches and the unpinned host go the usual way, into the same slots.
Truth Send(DataPlane& plane, int workers, uint64_t seed) {
  Truth truth;
  const auto batch = std::make_unique<PacketBatch>();
  for (int turn = 0; turn < 40; ++turn) {
    const uint32_t size = 1 + Mix(++seed) % PacketBatch::kCapacity;
    for (batch->Clear(); batch->size < size;) {
      const uint64_t draw = Mix(++seed);
      const uint32_t host = draw % 100 < 5 ? kHosts : 1 + draw % (kHosts - 1);
      const uint32_t value = draw >> 32;
      Packet packet = TcpTo(host);
      packet.words[kFrameWord] = value;
      batch->Add(0, packet, "");
      for (program::Counts* counts :
           {&truth.by_host.try_emplace({host}, program::Counts{0, 0}).first->second,
            &truth.total}) {
        ++(*counts)[0];
        (*counts)[1] += value;
      }
    }
    plane.Process(*batch, turn % workers);
  }
  return truth;
}

std::map<program::Key, program::Counts> Listed(Snapshot& snapshot, uint64_t view) {
  std::map<program::Key, program::Counts> listed;
  const program::Section section =
      snapshot.Answer({.view = view, .limit = 99, .cutoff = 0}).value();
  for (const program::Reading& entry : section.entries) {
    EXPECT_TRUE(entry.whole);
    listed[entry.key] = entry.counted;
  }
  return listed;
}

void CheckTwoWindows(int workers) {
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0, workers);
  const program::Table by_host = CountBy({{Field::kIpDst}}, {.cells = 1, .pins = kHosts - 1});
  ASSERT_EQ(plane->Install(Placed(ProgramOf({WithSum(by_host), WithSum(CountBy({})), by_host}))),
            absl::OkStatus());
  for (const uint64_t tap : {0, 2}) plane->Apply({tap, {{1}, {2}, {3}}});
  for (Window window = 0; window < 2; ++window) {
    plane->Begin(window);
    Truth truth = Send(*plane, workers, Mix(window));
    const std::unique_ptr<Snapshot> snapshot = plane->Seal();
    EXPECT_EQ(Listed(*snapshot, 0), truth.by_host);
    EXPECT_THAT(Listed(*snapshot, 1),
                testing::ElementsAre(testing::Pair(program::Key{}, truth.total)));
    for (auto& [host, counts] : truth.by_host) counts.pop_back();
    EXPECT_EQ(Listed(*snapshot, 2), truth.by_host);
  }
}

TEST(TalliesTest, TablesWithFewKeysCountEveryPacket) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    CheckTwoWindows(1);
    CheckTwoWindows(3);
  }
  hwy::SetSupportedTargetsForTest(0);
}

// With a route for all addresses, the table places by class.
TEST(TalliesTest, SoDoTablesWithAKeyForEachRegion) {
  for (const bool routes_all : {false, true}) {
    program::Table table = WithSum(CountBy({{Field::kIpDst}}));
    table.route_field = Field::kIpDst;
    table.regions.assign(kHosts, {});
    for (uint32_t host = 1; host <= kHosts; ++host) {
      table.region_keys.push_back({host});
      table.routes.push_back({Prefix::V4(host), host - 1});
    }
    if (routes_all) table.routes.back().prefix = Prefix::All(false);
    const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0, 3);
    ASSERT_EQ(plane->Install(Placed(ProgramOf({table}))), absl::OkStatus());
    for (Window window = 0; window < 2; ++window) {
      plane->Begin(window);
      const Truth truth = Send(*plane, 3, Mix(window));
      EXPECT_EQ(Listed(*plane->Seal(), 0), truth.by_host);
    }
  }
}

}  // namespace
}  // namespace needlepoint::emulator
