#include "traffic/attack_schedule.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "base/time_format.h"
#include "reference/evaluator.h"
#include "traffic/test_scenario.h"

namespace needlepoint::traffic {
namespace {

bool Names(const query::Result& result, const Attack& attack) {
  const bool by_source = attack.kind == "superspreader";
  const Value key = by_source ? attack.sources[0] : attack.victims[0];
  return std::ranges::any_of(
      result.rows, [&](const query::Row& row) { return std::ranges::count(row, key) > 0; });
}

// The queries whose attack is named in some window.
std::set<std::string> Caught(const Scenario& scenario) {
  const std::vector<query::Query> queries = Must(query::Compile({scenario.Queries()}));
  std::set<std::string> caught;
  for (const query::Result& result : Must(reference::EvaluateAll(scenario.traffic(), queries))) {
    for (const Attack& attack : scenario.AttacksIn(result.window)) {
      if (attack.query == result.query && Names(result, attack)) caught.insert(attack.query);
    }
  }
  return caught;
}

// Every kind in both IP versions, network-wide and for a customer.
std::shared_ptr<const Scenario> AllAttacks(double multiple) {
  std::string text = "windows = 4\nnetwork.packets_per_second = 3_000\n";
  for (uint32_t i = 0; i < 4 * kKinds; ++i) {
    const KindInfo& kind = Describe(static_cast<Kind>(i / 4));
    const bool bytes = kind.name.ends_with("bytes") || kind.name.ends_with("tion");
    text += fmt::format(
        "[[query]]\nname = 'q{0}'\nkind = '{1}'\nipv6 = {2}\ncustomer = {3}\nthreshold = {4}\n"
        "[[attack]]\nquery = 'q{0}'\nmultiple = {5}\nstart_second = 1.5\nspread = {6}\n",
        i, kind.name, i % 2 == 1, i % 4 / 2 * (1 + i % 10), bytes ? 3'000'000 : 1'000, multiple,
        i % 3 == 0);
  }
  return ParseScenario(text);
}

TEST(Attacks, FireTheirQueryJustAboveItsThreshold) {
  EXPECT_EQ(Caught(*AllAttacks(1.02)).size(), 4 * kKinds);
}

TEST(Attacks, StayQuietJustBelowIt) {
  EXPECT_EQ(Caught(*AllAttacks(0.9)), std::set<std::string>());
}

TEST(Attacks, DrawnOnesFireDrawnQueries) {
  const auto scenario = ParseScenario(R"(
    windows = 12
    network.packets_per_second = 3_000
    queries = {count = 64, network_wide = 16}
    attacks = {per_minute = 120, seconds = 9, max_multiple = 2})");
  const std::set<std::string> caught = Caught(*scenario);
  std::set<std::string> kinds;
  const Window first = FirstWindow(scenario->traffic());
  for (Window window = first; window < first + 9; ++window) {
    for (const Attack& attack : scenario->AttacksIn(window)) {
      EXPECT_TRUE(caught.contains(attack.query)) << attack.query;
      kinds.insert(attack.kind);
    }
  }
  EXPECT_EQ(kinds.size(), kKinds);
}

TEST(Attacks, DemoShowsItsThreeInTheFirstEightWindows) {
  EXPECT_EQ(Caught(*Must(Scenario::Load(ShippedPath("demo"), {.windows = 8}))),
            std::set<std::string>({"slow_connections", "suddenly_popular", "syn_flood"}));
}

TEST(Attacks, StormHasItsRhythm) {
  const auto scenario = ParseScenario(R"(
    windows = 1_000
    queries = {count = 64, changes_per_minute = 20}
    attacks.per_minute = 6)");
  std::set<std::string> running;
  for (const query::Query& query : Must(query::Compile({scenario->Queries()})))
    running.insert(query.name);
  std::map<Nanos, Attack> attacks;
  const Traffic traffic = scenario->traffic();
  for (Window window = FirstWindow(traffic); traffic.timeline.Contains(window); ++window) {
    for (const QueryChange& change : scenario->ChangesAt(window)) {
      change.text.empty() ? void(running.erase(change.name)) : void(running.insert(change.name));
    }
    for (const Attack& attack : scenario->AttacksIn(window)) {
      EXPECT_TRUE(running.contains(attack.query)) << attack.query;
      attacks[attack.start] = attack;
    }
  }
  int pulses = 0;
  int spread = 0;
  int early = 0;
  double log_multiples = 0;
  for (const auto& [start, attack] : attacks) {
    const bool pulse = attack.end - start <= 6 * kSecond;
    EXPECT_TRUE(pulse || std::abs(attack.end - start - 30 * kSecond) <= 300 * kMillisecond);
    EXPECT_TRUE(attack.multiple >= 1.2 && attack.multiple <= 20);
    pulses += pulse;
    spread += attack.spread;
    early += start % (3 * kSecond) < 1'500 * kMillisecond;
    log_multiples += std::log(attack.multiple);
  }
  EXPECT_EQ(attacks.size(), 300);
  EXPECT_EQ(pulses, 60);
  EXPECT_EQ(spread, 60);
  EXPECT_NEAR(early, 150, 30);
  EXPECT_NEAR(log_multiples / 300, std::log(1.2 * 20) / 2, 0.15);
}

TEST(Attacks, SurgeRaisesSynsFiftyTimes) {
  const auto scenario = ParseScenario(R"(
    network = {switches = 40, sites = 20, packets_per_second = 200_000}
    surge = {start_window = 5, windows = 10})");
  const Traffic traffic = scenario->traffic();
  const Window start = FirstWindow(traffic) + 5;
  EXPECT_TRUE(scenario->AttacksIn(start - 1).empty());
  EXPECT_TRUE(scenario->AttacksIn(start + 10).empty());
  ASSERT_EQ(scenario->AttacksIn(start + 9).size(), 1);
  const std::vector<Prefix> victims = scenario->AttacksIn(start)[0].victims;
  std::set<Prefix> nets;
  for (const Prefix& victim : victims) nets.insert(victim.Truncated(24));
  EXPECT_EQ(std::set(victims.begin(), victims.end()).size(), 4'000);
  EXPECT_EQ(nets.size(), 500);

  double syns = 0;
  std::vector<double> by_site(20);
  ForEachPacket(traffic, start, [&](const PacketBatch& batch, uint32_t i) {
    if (!IsSyn(batch.packets[i])) return;
    ++syns;
    by_site[batch.site_index] +=
        std::ranges::binary_search(victims, batch.packets[i].Address(Field::kNetDst));
  });
  std::ranges::sort(by_site, std::greater());
  EXPECT_NEAR(syns / (0.016 * 600'000), 50, 0.1);
  EXPECT_NEAR((by_site[0] + by_site[1] + by_site[2] + by_site[3]) / syns, 2.0 / 3 * 49 / 50, 0.005);
}

TEST(Attacks, HostileSurgeStartsLateIsUnevenAndMoves) {
  const auto scenario = ParseScenario(R"(
    base = "small-hostile.toml"
    network.packets_per_second = 400_000
    attacks.per_minute = 0
    surge.prefixes = 40)");
  const Traffic traffic = scenario->traffic();
  const Window start = FirstWindow(traffic) + 5;
  const auto victims_at = [&](Nanos time) {
    std::set<Prefix> victims;
    for (const Attack& wave : scenario->AttacksIn(WindowOf(time, 3 * kSecond))) {
      if (wave.start <= time && time < wave.end)
        victims.insert(wave.victims.begin(), wave.victims.end());
    }
    return victims;
  };
  const Nanos onset = start * 3 * kSecond + 1'300 * kMillisecond;
  EXPECT_TRUE(victims_at(onset - 1).empty());
  EXPECT_TRUE(victims_at(onset + 30 * kSecond).empty());
  for (Nanos time = onset + 6 * kSecond; time < onset + 30 * kSecond; time += 6 * kSecond) {
    std::set<Prefix> victims = victims_at(time - 1);
    EXPECT_EQ(victims.size(), 160);
    victims.merge(victims_at(time));
    EXPECT_EQ(victims.size(), 240);
  }

  const auto count_syns = [&](Window window) {
    std::map<Prefix, double> syns;
    ForEachPacket(traffic, window, [&](const PacketBatch& batch, uint32_t i) {
      if (IsSyn(batch.packets[i])) ++syns[batch.packets[i].Address(Field::kNetDst)];
    });
    return syns;
  };
  for (const auto& [window, part] : {std::pair(start, 1.7 / 3), {start + 2, 1}}) {
    double syns = 0;
    for (const auto& [victim, count] : count_syns(window)) syns += count;
    EXPECT_NEAR(syns / (0.016 * 1'200'000), 1 + 49 * part, 0.1);
  }
  std::map<Prefix, double> syns = count_syns(start + 1);
  std::vector<double> rates;
  for (const Prefix& victim : victims_at(onset)) rates.push_back(syns[victim]);
  std::ranges::sort(rates);
  EXPECT_NEAR(rates.back() / rates.front(), 30, 5);
  EXPECT_NEAR(rates[80] / rates.front(), std::sqrt(30), 1.5);
}

TEST(Attacks, SomeLastMinutesOrRampUp) {
  const auto scenario = ParseScenario("base = 'small-customers.toml'", {.windows = 1'000});
  const Window first = FirstWindow(scenario->traffic());
  std::map<Nanos, Attack> attacks;
  for (Window window = first; window < first + 1'000; ++window) {
    for (const Attack& attack : scenario->AttacksIn(window)) attacks[attack.start] = attack;
  }
  std::map<Nanos, int> by_seconds;
  for (const auto& [start, attack] : attacks) {
    ++by_seconds[(attack.end - start) / kSecond];
    const Window last = std::min(first + 999, WindowOf(attack.end - 1, 3 * kSecond));
    EXPECT_EQ(std::ranges::count(scenario->AttacksIn(last), start, &Attack::start), 1);
    EXPECT_EQ(attack.ramp, attack.end - start == 90 * kSecond ? 60 * kSecond : 0);
  }
  EXPECT_EQ(attacks.size(), 300);
  EXPECT_NEAR(by_seconds[180], 30, 5);
  EXPECT_NEAR(by_seconds[90], 30, 5);
}

// Each attack's packets come to its multiple of the limit in the table's row for its victim.
TEST(Attacks, RampUpToTheirCustomersLimit) {
  const auto scenario = ParseScenario(R"(
    windows = 12
    network = {packets_per_second = 1_000, customers = 50, customer_prefixes = 200}
    attacks = {per_minute = 20, seconds = 9, ramp_share = 0.8, ramp_seconds = 18, min_multiple = 9}
    limit = [{name = "syn", kind = "new_tcp_connections"}])");
  const std::vector<std::string> lines =
      absl::StrSplit(scenario->CustomersTable(), '\n', absl::SkipEmpty());
  EXPECT_EQ(lines[0], "prefix,customer,syn_limit");
  EXPECT_EQ(lines.size(), 1 + 200);
  const auto limit_of = [&](const Prefix& victim) {
    for (const std::string& line : lines | std::views::drop(1)) {
      const std::vector<std::string> cells = absl::StrSplit(line, ',');
      if (ParsePrefix(cells[0])->Contains(victim)) return std::stod(cells[2]);
    }
    return 0.0;
  };
  const Traffic traffic = scenario->traffic();
  int rising = 0;
  for (Window window = FirstWindow(traffic); traffic.timeline.Contains(window); ++window) {
    std::map<Prefix, double> syns;
    ForEachPacket(traffic, window, [&](const PacketBatch& batch, uint32_t i) {
      syns[batch.packets[i].Address(Field::kNetDst)] += IsSyn(batch.packets[i]);
    });
    for (const Attack& attack : scenario->AttacksIn(window)) {
      const double age = ToSeconds(window * 3 * kSecond - attack.start);
      if (attack.ramp == 0 || age < 0 || age > 24) continue;
      const double strength = std::min(1.0, (age + 1.5) / 18);
      rising += strength < 1;
      EXPECT_EQ(attack.query, "syn");
      EXPECT_NEAR(syns[attack.victims[0]], strength * attack.multiple * limit_of(attack.victims[0]),
                  5);
    }
  }
  EXPECT_GT(rising, 20);
}

TEST(Attacks, ProbesGoToRandomPortsInTrainingToo) {
  const Traffic training =
      ParseScenario("network = {packets_per_second = 1e7, probe_share = 0.03}")->training();
  std::map<uint32_t, int> by_port;
  double syns = 0;
  ForEachPacket(training, FirstWindow(training), [&](const PacketBatch& batch, uint32_t i) {
    if (!IsSyn(batch.packets[i])) return;
    ++syns;
    ++by_port[batch.packets[i].Bits(Field::kTcpDstPort)];
  });
  EXPECT_NEAR(syns / 3e7, 0.016, 0.0005);
  double probes = 0;
  for (const auto& [port, count] : by_port) probes += count < 20 ? count : 0;  // Not a service.
  EXPECT_NEAR(probes / syns, 0.03, 0.001);
}

}  // namespace
}  // namespace needlepoint::traffic
