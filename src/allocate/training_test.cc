#include "allocate/training.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "split/split.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

constexpr Nanos kWindow = 3 * kSecond;

split::Source SourceOf(const std::string& body) {
  return split::SplitAt(split::Depth::kAggregates, query::CompileBody(body), {}).sources.at(0);
}

// In each of two windows, 10.0.0.n gets 10 n SYNs from n sources, a quarter of them at switch b.
Training TwoWindows() {
  std::vector<MemoryPacket> packets;
  for (uint32_t i = 0; i < 20; ++i) {
    for (uint32_t host = 1; host <= 4; ++host) {
      for (uint32_t source = 0; source < host; ++source) {
        const Flow flow{Prefix::V4(source), Prefix::V4(0x0a000000 + host), 999, 443};
        packets.push_back({i % 4 == 0 ? 1U : 0U, i / 10 * kWindow, MakeTcp(flow, 0x02)});
      }
    }
  }
  return {MemorySample(MakeTopology({}, {"a", "b"}), kWindow, std::move(packets)), kWindow};
}

TEST(Training, MeasuresAWholeSampleExactly) {
  const auto profile = TwoWindows().ProfileOf(
      SourceOf("packets | filter ip.dst in 10.0.0.2/31 | distinct ip.dst, ip.src | "
               "reduce n = count() by ip.dst"),
      0);
  EXPECT_DOUBLE_EQ(profile->packets, 50);
  EXPECT_DOUBLE_EQ(profile->volume, 5);
  EXPECT_DOUBLE_EQ(profile->keys, 2);
  EXPECT_DOUBLE_EQ(profile->busiest_share, 0.75);
  EXPECT_EQ(profile->heaviest.at(0).key, program::Key{0x0a000003});
  EXPECT_DOUBLE_EQ(profile->heaviest.at(0).value, 3);
}

TEST(Training, FindsElementsThatMostPacketsHave) {
  const split::Source source =
      SourceOf("packets | distinct ip.dst, tcp.dstport | reduce n = count() by ip.dst");
  EXPECT_THAT(TwoWindows().CommonElements(source.shape, 8), testing::ElementsAre(443));
}

TEST(Training, RanksTheKeysOfARareFilterByAllTheirTraffic) {
  const Flow busy{Prefix::V4(1), Prefix::V4(7), 443, 999};
  std::vector<MemoryPacket> packets(500, {.packet = MakeUdp(busy)});
  for (uint32_t host = 100; host < 110; ++host) {
    packets.push_back({.packet = MakeUdp({Prefix::V4(1), Prefix::V4(host), 123, 999})});
  }
  TrafficSample sample = MemorySample(MakeTopology({}, {"a"}), kWindow, std::move(packets));
  sample.windows = 0.001;
  const auto profile =
      Training(std::move(sample), kWindow)
          .ProfileOf(
              SourceOf(
                  "packets | filter udp.srcport < 200 | reduce n = count() by ip.dst, udp.srcport"),
              0);
  EXPECT_EQ(profile->heaviest.at(0).key, (program::Key{7, 123}));
}

TEST(Training, ErrsHighOnPairsInAThinSample) {
  const auto scenario = split::SmallScenario(100'000, 1);
  const split::Source source =
      SourceOf("packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst");
  const auto truth = Training(scenario->SampleTraining(1'000'000), kWindow).ProfileOf(source, 0);
  const auto guess = Training(scenario->SampleTraining(3'000), kWindow).ProfileOf(source, 0);
  EXPECT_NEAR(guess->packets / truth->packets, 1, 0.1);
  EXPECT_GT(guess->volume, truth->volume);
  EXPECT_LT(guess->volume, 4 * truth->volume);
}

}  // namespace
}  // namespace needlepoint::allocate
