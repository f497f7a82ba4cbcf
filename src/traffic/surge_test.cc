#include "traffic/surge.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "traffic/test_scenario.h"

namespace needlepoint::traffic {
namespace {

constexpr Nanos kWindow = 3 * kSecond;

// The full-size scenario's victims, at a rate that still gives each of them packets.
const Scenario& Mixed() {
  static const auto scenario = ParseScenario(R"(
    base = "kestrel-mixed.toml"
    network = {packets_per_second = 200_000, switches = 20, sites = 10, destinations = 200_000}
    attacks.per_minute = 0)");
  return *scenario;
}

bool IsAmplified(const Packet& packet) {
  return packet.Has(Field::kUdpSrcPort) && packet.Bits(Field::kNetLen) > 1'400 &&
         std::set<uint32_t>{123, 389, 1900, 11211}.contains(packet.Bits(Field::kUdpSrcPort));
}

std::set<Prefix> VictimsIn(Window window) {
  std::set<Prefix> victims;
  for (const Attack& flood : Mixed().AttacksIn(window)) {
    victims.insert(flood.victims.begin(), flood.victims.end());
  }
  return victims;
}

TEST(MixedSurge, ComesTwiceToEveryHostOfItsNets) {
  const Window first = FirstWindow(Mixed().traffic());
  const std::set<Prefix> victims = VictimsIn(first + 5);
  std::set<Prefix> nets;
  for (const Prefix& victim : victims) nets.insert(victim.Truncated(NetLength(victim.v6)));
  EXPECT_EQ(victims.size(), 16'384);
  EXPECT_EQ(nets.size(), 64);
  std::string windows;
  for (Window window = first; window < first + 20; ++window) {
    windows += VictimsIn(window) == victims ? 'X' : VictimsIn(window).empty() ? '.' : '?';
  }
  EXPECT_EQ(windows, ".....XXXXXX..XXXXXX.");
}

TEST(MixedSurge, EntersAtOneSiteInBurstsAndIsAFifthIpv6) {
  const Traffic traffic = Mixed().traffic();
  const Window first = FirstWindow(traffic);
  const std::set<Prefix> victims = VictimsIn(first + 5);
  std::set<uint32_t> sites;
  std::set<Nanos> moments;  // In hundredths of a second.
  double packets = 0;
  double ipv6 = 0;
  for (Window window = first + 5; window <= first + 10; ++window) {
    ForEachPacket(traffic, window, [&](const PacketBatch& batch, uint32_t i) {
      const Prefix to = batch.packets[i].Address(Field::kNetDst);
      if (!IsAmplified(batch.packets[i]) || !victims.contains(to)) return;
      ++packets;
      ipv6 += to.v6;
      sites.insert(batch.site_index);
      moments.insert(batch.times[i] / (10 * kMillisecond));
    });
  }
  EXPECT_EQ(sites.size(), 1);
  EXPECT_NEAR(ipv6 / packets, 0.2, 0.001);
  EXPECT_NEAR(packets / (moments.size() / 100.0), 49 * 0.016 * 200'000, 8'000);

  std::set<Nanos> gaps;
  for (Nanos from = *moments.begin(), last = from; const Nanos moment : moments) {
    if (moment > last + 1) {
      EXPECT_NEAR(last - from, 40, 2);
      gaps.insert(moment - last);
      from = moment;
    }
    last = moment;
  }
  EXPECT_GE(gaps.size(), 4);
  EXPECT_GE(*gaps.begin(), 18);
}

TEST(MixedSurge, HasASmallFormInTrainingAndItsSample) {
  const Window last = FirstWindow(Mixed().traffic()) - 1;
  const std::set<Prefix> later = VictimsIn(last + 6);
  double packets = 0;
  ForEachPacket(Mixed().training(), last, [&](const PacketBatch& batch, uint32_t i) {
    if (!IsAmplified(batch.packets[i])) return;
    ++packets;
    EXPECT_FALSE(later.contains(batch.packets[i].Address(Field::kNetDst)));
  });
  EXPECT_GE(packets, 0.01 * 49 * 0.016 * 200'000 * 0.4);
  EXPECT_LT(packets, 0.01 * Mixed().PacketsPerWindow());

  const TrafficSample sample = Mixed().SampleTraining(300'000);
  double sampled = 0;
  for (const auto& batch : sample.batches) {
    for (uint32_t i = 0; i < batch->size; ++i) {
      sampled += IsAmplified(batch->packets[i]);
      ASSERT_EQ(WindowOf(batch->times[i], kWindow), last);
    }
  }
  EXPECT_NEAR(sampled / sample.windows / packets, 1, 0.15);
}

}  // namespace
}  // namespace needlepoint::traffic
