// The generated traffic has the statistics that journal/traffic-model.md states for Kestrel.
#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "traffic/popularity.h"
#include "traffic/test_scenario.h"
#include "traffic/training_sample.h"

namespace needlepoint::traffic {
namespace {

const World& KestrelWorld() {
  static const World world(Must(LoadSettings(ShippedPath("kestrel-calm"))));
  return world;
}

const Network& Kestrel() { return KestrelWorld().network; }

// Of the last training window of the full-size network.
const TrafficSample& Sample() {
  static const TrafficSample sample = SampleTraining(KestrelWorld(), 1'000'000);
  return sample;
}

void ForEachSampled(const PacketVisitor& visit) {
  for (const auto& batch : Sample().batches) {
    for (uint32_t i = 0; i < batch->size; ++i) visit(*batch, i);
  }
}

double SampledShare(const std::function<bool(const Packet&)>& matches) {
  double count = 0;
  ForEachSampled([&](const PacketBatch& batch, uint32_t i) { count += matches(batch.packets[i]); });
  return count / (Sample().windows * 12e9);
}

double ShareWith(Field field, uint32_t value) {
  return SampledShare([&](const Packet& p) { return p.Has(field) && p.Bits(field) == value; });
}

uint64_t HashOfPair(const Packet& packet) { return HashWords(std::span(packet.words).first(8), 1); }

TEST(Statistics, ProtocolMix) {
  const auto has = [](Field field) {
    return SampledShare([&](const Packet& packet) { return packet.Has(field); });
  };
  EXPECT_NEAR(has(Field::kFrameLen), 1, 0.005);
  EXPECT_NEAR(has(Field::kIpv6Dst), 0.15, 0.01);
  EXPECT_NEAR(ShareWith(Field::kNetProto, 6), 0.8, 0.005);
  EXPECT_NEAR(ShareWith(Field::kNetProto, 17), 0.19, 0.003);
  EXPECT_NEAR(has(Field::kIcmpType) + has(Field::kIcmpv6Type), 0.01, 0.0005);
  EXPECT_NEAR(has(Field::kDnsResponse), 0.01, 0.0005);
  EXPECT_NEAR(ShareWith(Field::kNetFragment, 1), 0.002, 0.0003);
  EXPECT_NEAR(ShareWith(Field::kUdpSrcPort, 123), 0.0025, 0.0003);
  EXPECT_NEAR(ShareWith(Field::kUdpSrcPort, 443) + ShareWith(Field::kUdpDstPort, 443), 0.15, 0.003);
  EXPECT_GT(ShareWith(Field::kTcpFlags, 0x12), 0.002);  // Servers' halves of handshakes.
  EXPECT_NEAR(SampledShare(IsSyn), 0.8 * 0.02, 0.0005);
  const double closes = ShareWith(Field::kTcpFlagsFin, 1) + ShareWith(Field::kTcpFlagsReset, 1);
  EXPECT_NEAR(closes / ShareWith(Field::kTcpFlagsSyn, 1), 1, 0.04);
}

TEST(Statistics, SwitchLoads) {
  std::vector<double> loads(200);
  for (const auto& batch : Sample().batches) {
    loads[batch->switch_index] += batch->size / (Sample().windows * 12e9 / 200);
  }
  EXPECT_EQ(Kestrel().topology.sites.size(), 40);
  EXPECT_NEAR(std::ranges::min(loads), 0.3, 0.03);
  EXPECT_NEAR(std::ranges::max(loads), 2, 0.06);
}

TEST(Statistics, KeysFollowTheirWeights) {
  absl::flat_hash_map<Prefix, double> destinations;
  absl::flat_hash_map<Prefix, double> sources;
  ForEachSampled([&](const PacketBatch& batch, uint32_t i) {
    destinations[batch.packets[i].Address(Field::kNetDst)] += 1 / (Sample().windows * 12e9);
    sources[batch.packets[i].Address(Field::kNetSrc)] += 1 / (Sample().windows * 12e9);
  });
  const Popularity popularity(Kestrel().settings, Kestrel().destinations, -1);
  const auto destination_share = [&](uint32_t rank) {
    return destinations[Kestrel().destinations.Address(popularity.HostOf(rank))];
  };
  const auto expected = [&](uint32_t rank) {
    return popularity.Drift(rank) / std::exp(0.3 * 0.3 / 2) / (rank + 100) / std::log(20e6 / 100);
  };
  for (uint32_t rank = 0; rank < 50; ++rank) {
    EXPECT_NEAR(destination_share(rank) / expected(rank), 1, 0.25) << rank;
  }
  for (uint32_t first = 100; first < 1'000'000; first *= 10) {
    double seen = 0;
    double wanted = 0;
    double seen_sources = 0;
    for (uint32_t rank = first; rank < 3 * first; ++rank) {
      seen += destination_share(rank);
      wanted += expected(rank);
      // IPv4 has 85 of every 100 sources.
      if (rank % 100 < 85)
        seen_sources += sources[Kestrel().sources[0].Address(rank / 100 * 85 + rank % 100)];
    }
    EXPECT_NEAR(seen / wanted, 1, 0.03) << first;
    EXPECT_NEAR(seen_sources / 0.85,
                std::log((3.0 * first + 100) / (first + 100)) / std::log(100e6 / 100), 0.003);
  }
  EXPECT_NEAR(Kestrel().destinations.law().count(), 20e6, Destinations::kRows);
  EXPECT_NEAR(Kestrel().sources[0].law().count() + Kestrel().sources[1].law().count(), 100e6, 2);
}

// The mean share of the fuller half, over the prefixes of this length that hold several keys.
double Unevenness(const std::vector<Prefix>& addresses, int length) {
  absl::flat_hash_map<Prefix, std::array<double, 2>> halves;
  for (const Prefix& address : addresses) {
    if (!address.v6) ++halves[address.Truncated(length)][address.high >> (63 - length) & 1];
  }
  double fuller = 0;
  double all = 0;
  for (const auto& [prefix, keys] : halves) {
    if (keys[0] + keys[1] < 32) continue;
    fuller += std::max(keys[0], keys[1]);
    all += keys[0] + keys[1];
  }
  return fuller / all;
}

TEST(Statistics, AddressesAreDistinctAndClustered) {
  const Network network(
      Must(ParseSettings("network = {destinations = 500_000, sources = 500_000}", "")));
  std::vector<Prefix> destinations;
  for (uint32_t rank = 0; rank < network.destinations.law().count(); ++rank) {
    destinations.push_back(network.destinations.Address(network.destinations.HostOf(rank)));
  }
  std::vector<Prefix> sources;
  for (const Sources& version : network.sources) {
    for (uint32_t rank = 0; rank < version.law().count(); ++rank)
      sources.push_back(version.Address(rank));
  }
  for (std::vector<Prefix>* addresses : {&destinations, &sources}) {
    std::ranges::sort(*addresses);
    EXPECT_EQ(std::ranges::adjacent_find(*addresses), addresses->end());
    for (const int length : {4, 8, 12, 16, 20, 24}) {
      EXPECT_GT(Unevenness(*addresses, length), 0.57) << length;
    }
  }
}

TEST(Statistics, SixtyPercentOfANetEntersAtFourSwitches) {
  absl::flat_hash_map<Prefix, std::map<uint32_t, double>> nets;
  ForEachSampled([&](const PacketBatch& batch, uint32_t i) {
    const Prefix address = batch.packets[i].Address(Field::kNetDst);
    ++nets[address.Truncated(NetLength(address.v6))][batch.switch_index];
  });
  double at_home = 0;
  double all = 0;
  for (const auto& [net, switches] : nets) {
    std::vector<double> counts;
    for (const auto& entry : switches) counts.push_back(entry.second);
    const double total = std::reduce(counts.begin(), counts.end());
    if (total < 300) continue;
    std::ranges::sort(counts, std::greater());
    EXPECT_LT(counts[4], 0.04 * total);
    at_home += std::reduce(counts.begin(), counts.begin() + 4);
    all += total;
  }
  EXPECT_NEAR(at_home / all, 0.6 + 0.4 * 0.025, 0.01);  // "Anywhere" includes the homes.
}

TEST(Statistics, FivePercentOfPairsEnterAtSeveralSwitches) {
  const Traffic traffic = Must(Scenario::Load(ShippedPath("small-calm")))->traffic();
  absl::flat_hash_map<uint64_t, uint32_t> switches;
  ForEachPacket(traffic, FirstWindow(traffic), [&](const PacketBatch& batch, uint32_t i) {
    switches[HashOfPair(batch.packets[i])] |= 1U << batch.switch_index;
  });
  const double several = std::ranges::count_if(
      switches, [](const auto& pair) { return std::popcount(pair.second) > 1; });
  EXPECT_NEAR(several / switches.size(), 0.05, 0.006);
}

TEST(Statistics, FlowsOfTheLightestFullSizeSwitch) {
  const auto& switches = Kestrel().ingress.switches();
  const uint32_t lightest =
      std::ranges::min_element(switches, {}, &Ingress::Switch::load) - switches.begin();
  const Traffic traffic = Must(Scenario::Load(ShippedPath("kestrel-calm")))->traffic();
  const Lanes lanes = Must(traffic.open(lightest));
  const Window window = FirstWindow(traffic);

  // A flow is in progress at mid-window if it has packets shortly before and after.
  struct FlowSeen {
    uint32_t packets = 0;
    uint32_t tenths = 0;
  };
  absl::flat_hash_map<uint64_t, FlowSeen> flows;
  ASSERT_TRUE(ReadWindows(*lanes[3], {window, window}, 3 * kSecond, [&](const PacketBatch& batch) {
                for (uint32_t i = 0; i < batch.size; ++i) {
                  const Packet& packet = batch.packets[i];
                  const bool has_ports =
                      packet.Has(Field::kTcpSrcPort) ||
                      (packet.Has(Field::kUdpSrcPort) && packet.Bits(Field::kNetFragment) == 0);
                  const uint32_t ports = has_ports ? packet.words[kPortsWord] : 0;
                  FlowSeen& flow = flows[HashOfPair(packet) + ports];
                  ++flow.packets;
                  flow.tenths |= 1U << (batch.times[i] % (3 * kSecond) / (300 * kMillisecond));
                }
              }).ok());
  double packets = 0;
  double single = 0;
  double in_large_flows = 0;
  double interleaved = 0;
  for (const auto& [key, flow] : flows) {
    packets += flow.packets;
    single += flow.packets == 1;
    in_large_flows += flow.packets > 500 ? flow.packets : 0;
    interleaved += (flow.tenths & 0b0000011110) != 0 && (flow.tenths & 0b0111100000) != 0;
  }
  EXPECT_NEAR(packets * lanes.size() / (12e9 / 200), 0.3, 0.02);
  EXPECT_NEAR(packets / flows.size(), 25, 0.2);
  EXPECT_NEAR(single / flows.size(), 0.5, 0.005);
  EXPECT_GT(in_large_flows / packets, 0.4);
  EXPECT_GE(interleaved * lanes.size(), 100'000);
}

TEST(Statistics, RareTrafficHasItsOwnRate) {
  const Traffic traffic = ParseScenario("network.rare_packets_per_second = 5_000")->traffic();
  double telnet = 0;
  double long_names = 0;
  ForEachPacket(traffic, FirstWindow(traffic), [&](const PacketBatch& batch, uint32_t i) {
    const Packet& packet = batch.packets[i];
    telnet += packet.Has(Field::kTcpLen) && packet.Bits(Field::kTcpDstPort) == 23 &&
              !batch.Payload(i).empty();
    const Value name = ReadField(Field::kDnsQryName, packet, batch.Payload(i));
    long_names += !IsAbsent(name) && std::get<std::string>(name).size() >= 100;
  });
  EXPECT_NEAR(telnet / 3, 5'000, 10);
  EXPECT_NEAR(long_names / 3, 5'000, 10);
}

TEST(Statistics, DriftAndTurnover) {
  const auto at = [](int64_t window) {
    return Popularity(Kestrel().settings, Kestrel().destinations, window);
  };
  double square = 0;
  std::array<double, 2> products = {};
  constexpr int kWindows = 10;
  for (int64_t window = -1; window < 50 * kWindows - 1; window += 50) {
    const std::array windows = {at(window), at(window + 1), at(window + 2)};
    for (uint32_t rank = 0; rank < 10'000; ++rank) {
      const auto z = [&](int lag) { return std::log(windows[lag].Drift(rank)) / 0.3; };
      square += z(0) * z(0);
      for (const int lag : {1, 2}) products[lag - 1] += z(0) * z(lag);
    }
  }
  EXPECT_NEAR(square / kWindows / 10'000, 1, 0.04);
  EXPECT_NEAR(products[0] / square, 0.8, 0.02);
  EXPECT_NEAR(products[1] / square, 0.64, 0.02);

  const auto top = [&](int64_t window) {
    const Popularity popularity = at(window);
    std::set<Prefix> addresses;
    for (uint32_t rank = 0; rank < 10'000; ++rank) {
      addresses.insert(Kestrel().destinations.Address(popularity.HostOf(rank)));
    }
    return addresses;
  };
  std::set<Prefix> both = top(-5);
  both.merge(top(15));
  EXPECT_NEAR(both.size(), 10'100, 3);
}

TEST(Statistics, TrainingIsTheSameNetworkWithoutAttacks) {
  const auto digest = [](std::string_view name) {
    uint64_t hash = 0;
    for (const auto& batch :
         Must(Scenario::Load(ShippedPath(name)))->SampleTraining(100'000).batches) {
      for (uint32_t i = 0; i < batch->size; ++i) hash += HashWords(batch->packets[i].words, 1);
    }
    return hash;
  };
  EXPECT_EQ(digest("small-surge"), digest("small-calm"));
}

TEST(Statistics, Customers) {
  const std::vector<Customer>& customers = Kestrel().destinations.customers();
  ASSERT_EQ(customers.size(), 200);
  absl::flat_hash_map<Prefix, uint32_t> owners;
  std::set<int> lengths;
  int nested = 0;
  for (uint32_t i = 0; i < customers.size(); ++i) {
    EXPECT_TRUE(!customers[i].ipv4.empty() && customers[i].ipv4.size() <= 8);
    EXPECT_EQ(customers[i].ipv6.length, 32);
    const auto is_inside = [&](const Prefix& prefix) {
      return std::ranges::any_of(owners, [&](const auto& o) { return o.first.Contains(prefix); });
    };
    nested += std::ranges::all_of(customers[i].ipv4, is_inside);
    owners[customers[i].ipv6] = i;
    for (const Prefix& prefix : customers[i].ipv4) {
      owners[prefix] = i;
      lengths.insert(prefix.length);
    }
  }
  EXPECT_EQ(nested, 20);
  EXPECT_EQ(lengths, std::set({12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22}));

  std::vector<double> shares(customers.size());
  ForEachSampled([&](const PacketBatch& batch, uint32_t i) {
    const Prefix address = batch.packets[i].Address(Field::kNetDst);
    for (int length = address.v6 ? 32 : 22; length >= (address.v6 ? 32 : 12); --length) {
      const auto owner = owners.find(address.Truncated(length));
      if (owner == owners.end()) continue;
      shares[owner->second] += 1 / (Sample().windows * 12e9);
      break;
    }
  });
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), 0.5, 0.015);
  EXPECT_GT(std::ranges::min(shares), 0);
  EXPECT_GT(std::ranges::max(shares), 20 * std::ranges::min(shares));
}

}  // namespace
}  // namespace needlepoint::traffic
