#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/hash.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

// The tables share a list of updates. Past its end, the wide one leaves regions that the other
// lacks.
void CountRoutedPacketsWithTwoWorkers() {
  constexpr uint32_t kHosts = 256;
  program::Table table = CountBy({{Field::kIpDst}}, {.cells = 256, .spill_quota = 100'000});
  table.route_field = Field::kIpDst;
  table.routes = {{*ParsePrefix("0.0.0.0/25"), 0}};
  program::Table wide = table;
  wide.routes.clear();
  wide.regions.assign(kHosts, {.cells = 4, .spill_quota = 100});
  for (uint32_t host = 0; host < kHosts; ++host) wide.routes.push_back({Prefix::V4(host), host});
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0, /*workers=*/2);
  ASSERT_TRUE(plane->Install(Placed(ProgramOf({table, wide}))).ok());
  plane->Begin(0);
  const auto batch = std::make_unique<PacketBatch>();
  uint64_t routed = 0;
  for (uint64_t round = 0; round < 1'000; ++round) {
    for (batch->Clear(); !batch->Full();) {
      const uint32_t host = Mix(round, batch->size) % kHosts;
      batch->Add(0, TcpTo(host), "");
      routed += host < kHosts / 2 ? 1 : 0;
    }
    plane->Process(*batch, static_cast<int>(round % 2));
  }
  const auto section = plane->Seal()->Answer({.view = 0, .summary = true});
  EXPECT_EQ(section.value_or(program::Section()).summary.value_or(program::Summary()).packets,
            routed);
}

TEST(Workers, NoInstructionSetTakesALeftoverWordForARegion) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    CountRoutedPacketsWithTwoWorkers();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace needlepoint::emulator
