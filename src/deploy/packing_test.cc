#include "deploy/packing.h"

#include <gmock/gmock.h>

#include "traffic/test_scenario.h"

namespace needlepoint::deploy {
namespace {

using ::testing::ElementsAre;

TEST(Packing, EvensOutTheHosts) {
  const Packing packing = PackByLoad({1, 2, 7, 4}, {"a", "b"});
  EXPECT_THAT(packing.hosts, ElementsAre("b", "b", "a", "b"));
  EXPECT_EQ(packing.heaviest_share, 7);
}

TEST(Packing, AHostListedTwiceTakesTwiceTheLoad) {
  const Packing packing = PackByLoad(std::vector<double>(6, 1), {"big", "small", "big"});
  EXPECT_EQ(std::ranges::count(packing.hosts, "big"), 4);
  EXPECT_EQ(packing.heaviest_share, 2);
}

TEST(Packing, PeakLoadsAreThoseOfTheSurge) {
  const auto scenario = traffic::ParseScenario(
      "base = 'small-surge.toml'\nnetwork.packets_per_second = 2e5\nattacks.per_minute = 0");
  const Traffic traffic = scenario->traffic();
  const std::vector<double> peaks = PeakLoads(*scenario);
  ASSERT_EQ(peaks.size(), traffic.topology.switches.size());
  for (uint32_t index = 0; index < peaks.size(); ++index) {
    double packets = 0;
    traffic::ForEachPacket(traffic, index, traffic::FirstWindow(traffic) + 8,
                           [&](const PacketBatch&, uint32_t) { ++packets; });
    EXPECT_NEAR(packets / 3 / peaks[index], 1, 0.1) << index;
  }
}

}  // namespace
}  // namespace needlepoint::deploy
