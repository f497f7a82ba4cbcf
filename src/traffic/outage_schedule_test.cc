#include "traffic/outage_schedule.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "traffic/test_scenario.h"

namespace needlepoint::traffic {
namespace {

TEST(OutageSchedule, KeepsOnePercentDownAndCutsOffASite) {
  const auto scenario = Must(Scenario::Load(ShippedPath("kestrel-outage"), {.windows = 100}));
  const Traffic traffic = scenario->traffic();
  const Window first = FirstWindow(traffic);
  std::map<std::string, int> windows_down;
  for (Window window = first; window < first + 100; ++window) {
    std::set<std::string> down;
    std::multiset<uint32_t> sites;
    for (const Outage& outage : scenario->OutagesIn(window)) {
      EXPECT_TRUE(outage.windows.first <= window && window <= outage.windows.last);
      if (outage.keeps_counting) {
        sites.insert(std::ranges::find(traffic.topology.switches, outage.switch_name,
                                       &Topology::Switch::name)
                         ->site);
      } else {
        down.insert(outage.switch_name);
        ++windows_down[outage.switch_name];
      }
    }
    EXPECT_EQ(down.size(), 2);
    EXPECT_EQ(sites.size(), window >= first + 5 && window < first + 15 ? 5 : 0);
    EXPECT_TRUE(sites.empty() || *sites.begin() == *sites.rbegin());
  }
  std::multiset<int> lengths;
  for (const auto& [name, windows] : windows_down) lengths.insert(windows);
  EXPECT_EQ(lengths, (std::multiset{5, 5, 15, 15, 20, 20, 20, 20, 20, 20, 20, 20}));
}

TEST(OutageSchedule, MovesWithTheScenarioAndHasNoEnd) {
  const auto scenario = ParseScenario(R"(
    outages = {share = 0.5, seconds = 3}
    outage = [{name = "switch-3", start_window = 2, windows = 1, keeps_counting = true}])",
                                      {.windows = kNever, .first_window = 1'000});
  EXPECT_TRUE(scenario->OutagesIn(999).empty());
  EXPECT_EQ(scenario->OutagesIn(1'002).size(), 3);
  EXPECT_EQ(scenario->OutagesIn(1'002)[0].switch_name, "switch-3");
  for (const Window window : {1'000, 1'001, 1'003, 1'000'000'000}) {
    const std::vector<Outage> outages = scenario->OutagesIn(window);
    ASSERT_EQ(outages.size(), 2);
    EXPECT_EQ(outages[1].windows.first, window);
    EXPECT_EQ(outages[1].windows.last, window);
  }
}

TEST(OutageSchedule, HasSlowSwitchesBesideThoseThatAreDown) {
  const auto scenario = Must(Scenario::Load(ShippedPath("tier1-2000"), {.windows = 40}));
  const Traffic traffic = scenario->traffic();
  const Window first = FirstWindow(traffic);
  std::set<std::string> ever_slow;
  std::set<std::string> ever_down;
  for (Window window = first; window < first + 40; ++window) {
    int slow = 0;
    for (const Topology::Switch& at : traffic.topology.switches) {
      const Nanos delay = scenario->DelaysOf(at.name)(window);
      if (delay == 0) continue;
      EXPECT_EQ(delay, 2 * kSecond);
      ever_slow.insert(at.name);
      ++slow;
    }
    EXPECT_EQ(slow, 10);
    const std::vector<Outage> outages = scenario->OutagesIn(window);
    EXPECT_EQ(outages.size(), window < first + 10 ? 0 : 10);
    for (const Outage& outage : outages) ever_down.insert(outage.switch_name);
  }
  EXPECT_EQ(ever_slow.size(), 30);
  EXPECT_EQ(ever_down.size(), 10);
  for (const std::string& name : ever_down) EXPECT_FALSE(ever_slow.contains(name));
  EXPECT_FALSE(Must(Scenario::Load(ShippedPath("small-storm")))->DelaysOf("switch-01"));
}

}  // namespace
}  // namespace needlepoint::traffic
