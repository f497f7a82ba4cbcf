// The seeds that mix tables, long windows, `earlier`, drains and the archive with the faults.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "protocol/level.h"
#include "sim/simulation.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;

constexpr size_t kMixedSeeds = 30;
constexpr size_t kMixedSeedsAtOnce = kMixedSeeds / kSanitizerSlowdown;

class Mixed : public testing::Test {
 protected:
  Mixed() { spdlog::set_level(spdlog::level::off); }

  // Gives those of the symptoms that no seed shows.
  static std::set<std::string> Unseen(std::set<std::string> symptoms, const Doctor& doctor) {
    for (uint64_t seed = 0; seed < kMixedSeeds && !symptoms.empty(); ++seed) {
      for (const Violation& found : Simulate(kFirstMixedSeed + seed, nullptr, doctor).violations) {
        std::erase_if(symptoms, [&](const std::string& symptom) {
          return found.what.find(symptom) != std::string::npos;
        });
      }
    }
    return symptoms;
  }

  static Doctor OnEachResult(const std::function<void(json&)>& edit) {
    return [edit](History& history) {
      for (History::Commit& commit : history.commits) {
        json result = json::parse(commit.result.line);
        edit(result);
        commit.result.line = result.dump();
      }
    };
  }

  const std::set<std::string> none_;
};

// A sanitizer's build runs fewer seeds, and then more until it too has met every rare event.
TEST_F(Mixed, EveryPromiseHolds) {
  std::set<std::string> unmet = {
      "every: exact, with rows",       "earlier: exact, with rows",
      "results with a switch drained", "histories that the store no longer holds",
      "planners that lost their disk", "suspects compared",
      "alert events compared",         "named switches held to their own faults"};
  for (uint64_t first = 0; first < kMixedSeeds && !unmet.empty(); first += kMixedSeedsAtOnce) {
    Campaign campaign = SimulateMany(kFirstMixedSeed + first, kMixedSeedsAtOnce, CoreCount());
    for (const auto& [seed, violations] : campaign.failures) {
      ADD_FAILURE() << "simulate --replay " << seed << ": " << violations[0].what;
    }
    std::erase_if(unmet, [&](const std::string& rare) { return campaign.counters[rare] > 0; });
  }
  EXPECT_EQ(unmet, none_);
}

// That is a cluster's level until its last node is upgraded.
TEST_F(Mixed, SoTheyDoAtTheLevelOfTheLastRelease) {
  const Campaign campaign = SimulateMany(kFirstMixedSeed, kMixedSeedsAtOnce, CoreCount(), nullptr,
                                         protocol::BuildLevel() - 1);
  for (const auto& [seed, violations] : campaign.failures)
    ADD_FAILURE() << "seed " << seed << ": " << violations[0].what;
}

// In seed 75, a throttled run has had no room to ask a slow switch.
// In the last four, a node is cut off while it waits for a switch, or wakes up to a slow one.
TEST_F(Mixed, SlowSwitchesCostNoPromise) {
  Counters counters;
  const std::array<uint64_t, 12> seeds = {0, 1, 2, 3, 5, 6, 8, 75, 4, 265, 69, 278};
  for (const uint64_t seed : std::span(seeds).last(seeds.size() / kSanitizerSlowdown)) {
    sim::Run run = Simulate(kFirstSlowSeed + seed);
    for (const Violation& violation : run.violations)
      ADD_FAILURE() << "simulate --replay " << kFirstSlowSeed + seed << ": " << violation.what;
    for (const auto& [name, count] : run.counters) counters[name] += count;
  }
  for (const char* event : {"fault: late seal", "takeovers and returns", "program swaps"})
    EXPECT_GT(counters[event], 0) << event;
}

// A node pauses, or takes over, while a switch is late in two windows running. In the last, the
// owner is cut off while most switches are late.
TEST_F(Mixed, ASwitchThatOnlySealsLateIsNeverNamed) {
  const std::array<uint64_t, 6> seeds = {747, 20'065, 20'147, 20'169, 20'235, 30'215};
  for (const uint64_t seed : std::span(seeds).last(std::max<size_t>(6 / kSanitizerSlowdown, 1))) {
    for (const Violation& violation : Simulate(kFirstSlowSeed + seed).violations)
      ADD_FAILURE() << "simulate --replay " << kFirstSlowSeed + seed << ": " << violation.what;
  }
}

// In the first, a query is edited and keeps its past. In the second, a switch fails after it has
// answered only parts that were then abridged.
TEST_F(Mixed, AKeptPastAndAnAbridgedPartBreakNoPromise) {
  for (const uint64_t seed : {100'456, 101'123}) {
    for (const Violation& violation : Simulate(kFirstSlowSeed + seed).violations)
      ADD_FAILURE() << "simulate --replay " << kFirstSlowSeed + seed << ": " << violation.what;
  }
}

TEST_F(Mixed, CatchesLateDeliveryAForgottenDrainAndAGapInTheHistory) {
  const Doctor doctor = [](History& history) {
    history.arrivals[{kCanary, kLastWindow}] = CloseOf(kLastWindow + 2) + 1;
    history.drained.clear();
    history.recalled[1].results[kCanary].pop_back();
    history.recalled[2].events.clear();
  };
  EXPECT_EQ(Unseen({"reached no reader", "`drained` is not", "a history of", "disagree"}, doctor),
            none_);
}

TEST_F(Mixed, CatchesAnAlertThatIsClearedWhileItsKeyIsARow) {
  const Doctor doctor = [](History& history) {
    json event = json::parse(history.recalled[0].events.at(0));
    event.update({{"event", "end"}, {"reason", "cleared"}});
    history.recalled[0].events[0] = event.dump();
  };
  EXPECT_EQ(Unseen({"an alert event is untrue"}, doctor), none_);
}

TEST_F(Mixed, CatchesAPlannerThatRefusesWhatFits) {
  const Doctor doctor = [](History& history) {
    history.changes.push_back(history.changes[0]);
    history.changes.back().verdict.kind = allocate::Verdict::Kind::kRefused;
  };
  EXPECT_EQ(Unseen({"its verdict has no cause"}, doctor), none_);
}

TEST_F(Mixed, CatchesNeedlessDoubtAmongFaultsOfSwitches) {
  const Doctor doctor = OnEachResult([](json& result) {
    result["status"] = "degraded";
    result["affected"] = json::parse(R"([{"keys": {}, "reason": "coarse", "bounds": {}},
        {"keys": {}, "reason": "switch_missing", "bounds": {}, "switches": ["s0"]}])");
  });
  EXPECT_EQ(Unseen({"blames the healthy s0", "degraded between", "admitted whole"}, doctor), none_);
}

TEST_F(Mixed, CatchesFalseAndMissingSuspects) {
  const Doctor doctor = OnEachResult([](json& result) {
    const json::json_pointer key("/suspects/0/ip.dst");
    if (result.contains(key)) result[key] = "192.0.2.1";
  });
  EXPECT_EQ(Unseen({"a suspect is no row", "suspects are not complete"}, doctor), none_);
}

// Many tests name a seed for what once happened in it, and other draws would leave them empty.
// If this fails, put the new draws in a new range of seeds.
TEST(Seeds, StillDrawTheSameClustersTrafficAndFaults) {
  spdlog::set_level(spdlog::level::off);
  const Tamper skips_the_peak = [](const History&, Nanos, protocol::Message&) {};
  EXPECT_EQ(Simulate(4'637, skips_the_peak).drawn, 17'320'086'988'755'259'680U);
  EXPECT_EQ(Simulate(5'556, skips_the_peak).drawn, 5'457'352'212'757'163'382U);
}

}  // namespace
}  // namespace needlepoint::sim
