#include "sim/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>
#include <set>

#include "base/parallel.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kSeeds = 200;
constexpr size_t kSeedsAtOnce = kSeeds / kSanitizerSlowdown;
constexpr uint64_t kSeedsToFindABug = 60;

class Simulation : public testing::Test {
 protected:
  Simulation() { spdlog::set_level(spdlog::level::off); }

  static bool Breaks(const Tamper& bug, Promise promise, std::string_view symptom) {
    for (uint64_t seed = 0; seed < kSeedsToFindABug; ++seed) {
      for (const Violation& violation : Simulate(seed, bug).violations) {
        if (violation.promise == promise && violation.what.find(symptom) != std::string::npos)
          return true;
      }
    }
    return false;
  }
};

constexpr std::array kRareEvents = {"spills fetched",
                                    "program swaps",
                                    "takeovers and returns",
                                    "failed compare-and-swaps",
                                    "unacknowledged writes",
                                    "requests retried",
                                    "watches resumed",
                                    "results: exact",
                                    "results: throttled",
                                    "results: switch_missing",
                                    "fault: clock step",
                                    "fault: overload",
                                    "parts: answered",
                                    "parts: declined",
                                    "parts: handed back",
                                    "parts: of a top list",
                                    "parts: placed to share reads",
                                    "keys sighted before the close",
                                    "parts: offered before the close",
                                    "parts: waited for a grant",
                                    "parts: whole queries moved",
                                    "peak: exact results that the surge misses",
                                    "peak: light results left exact and prompt by a failure"};

// A sanitizer's build runs fewer seeds, and then more until it too has met every rare event.
TEST_F(Simulation, EveryPromiseHolds) {
  std::set<std::string> unmet(kRareEvents.begin(), kRareEvents.end());
  for (uint64_t first = 0; first < kSeeds && !unmet.empty(); first += kSeedsAtOnce) {
    Campaign campaign = SimulateMany(first, kSeedsAtOnce, CoreCount());
    for (const auto& [seed, violations] : campaign.failures) {
      ADD_FAILURE() << "simulate --replay " << seed << ": " << violations[0].what;
    }
    std::erase_if(unmet, [&](const std::string& rare) { return campaign.counters[rare] > 0; });
  }
  EXPECT_EQ(unmet, std::set<std::string>{});
}

TEST_F(Simulation, EveryPromiseHoldsForQueriesThatSpanTime) {
  Campaign campaign = SimulateMany(kFirstSeedToSpanTime, kSeedsAtOnce / 2, CoreCount());
  for (const auto& [seed, violations] : campaign.failures) {
    ADD_FAILURE() << "simulate --replay " << seed << ": " << violations[0].what;
  }
  for (const char* rare : {"every: exact, with rows", "every: switch_missing",
                           "earlier: exact, with rows", "earlier: switch_missing"})
    EXPECT_GT(campaign.counters[rare], 0) << rare;
}

TEST_F(Simulation, SeedsWhoseFailoverIsHardOnLightResultsKeepEveryPromise) {
  for (const uint64_t seed : {2'604, 3'622, 7'251, 8'067}) {
    for (const Violation& violation : Simulate(seed).violations) {
      ADD_FAILURE() << "simulate --replay " << seed << ": " << violation.what;
    }
  }
}

TEST_F(Simulation, ANodeKeepsToItsShareOnALossyNetwork) {
  for (const Violation& violation : Simulate(5'556).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, AFloodLeavesATableThatItMissesItsSpills) {
  for (const Violation& violation : Simulate(4'864).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, FloodedCountsLeaveAQuietOneItsFewSpills) {
  for (const uint64_t seed : {1'177, 1'381}) {
    for (const Violation& violation : Simulate(seed).violations) ADD_FAILURE() << violation.what;
  }
}

TEST_F(Simulation, OneTablesRegionsDoNotNeedAllOfAFewSpills) {
  for (const uint64_t seed : {1'094, 1'149}) {
    for (const Violation& violation : Simulate(seed).violations) ADD_FAILURE() << violation.what;
  }
}

TEST_F(Simulation, ASurgeDegradesNoOtherQueryOnSwitchesWithFewSpills) {
  for (const uint64_t seed : {433, 5'044}) {
    for (const Violation& violation : Simulate(seed).violations) ADD_FAILURE() << violation.what;
  }
}

TEST_F(Simulation, ANodeThatAsksLateAndIsCutOffBlamesNoSwitch) {
  for (const Violation& violation : Simulate(2'437).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ARunWhosePullWaitedForTheBudgetDoesNotBlameTheDeadline) {
  for (const Violation& violation : Simulate(3'924).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ALightResultIsPromptWhenItsOwnerDiesAfterPlacingItsParts) {
  for (const Violation& violation : Simulate(2'075).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, AQueryThatHasJustTurnedLightIsPromptInAFailure) {
  for (const Violation& violation : Simulate(2'544).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ALightResultIsPromptWhenANodePausesJustBeforeTheClose) {
  for (const Violation& violation : Simulate(6'853).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ALightResultIsPromptWhenANodePausesAtTheClose) {
  for (const Violation& violation : Simulate(9'781).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ANodeThatRestartsBehindASlowLinkKeepsToItsShare) {
  for (const Violation& violation : Simulate(9'464).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ANodeThatMissedAPlanReleasesNoWindowThatPreviousReads) {
  for (const Violation& violation : Simulate(4'637).violations) ADD_FAILURE() << violation.what;
}

TEST_F(Simulation, ASuccessorKnowsWhatALightResultTakes) {
  for (const uint64_t seed : {1'072, 1'232}) {
    for (const Violation& violation : Simulate(seed).violations) ADD_FAILURE() << violation.what;
  }
}

TEST_F(Simulation, ASeedReplays) {
  for (uint64_t seed = 0; seed < 5; ++seed) EXPECT_EQ(Simulate(seed).digest, Simulate(seed).digest);
  EXPECT_NE(Simulate(0).digest, Simulate(1).digest);
}

TEST_F(Simulation, CatchesSpillsThatFloodAStreamNode) {
  const Tamper switches_ignore_credits = [](const History&, Nanos, protocol::Message& message) {
    auto* report = std::get_if<protocol::Report>(&message);
    if (report == nullptr) return;
    for (program::Section& section : report->sections) {
      if (!section.spills.empty()) section.spills.resize(10'000, section.spills[0]);
    }
  };
  EXPECT_TRUE(Breaks(switches_ignore_credits, Promise::kBudget, "tuples in the second"));
}

TEST_F(Simulation, CatchesCountsDoubledByAChangeOfProgram) {
  const Tamper both_programs_count = [](const History&, Nanos, protocol::Message& message) {
    auto* report = std::get_if<protocol::Report>(&message);
    if (!report || report->window != report->plan_from || report->window == kFirstWindow) return;
    for (program::Section& section : report->sections) {
      for (program::Reading& entry : section.entries) entry.counted[0] *= 2;
    }
  };
  EXPECT_TRUE(Breaks(both_programs_count, Promise::kChangesAtBoundaries, "counted twice"));
}

fetch::Findings* FindingsIn(protocol::Message& message) {
  auto* peer = std::get_if<protocol::PeerMessage>(&message);
  auto* report = peer != nullptr ? std::get_if<protocol::PartReport>(peer) : nullptr;
  return report != nullptr && report->findings ? &*report->findings : nullptr;
}

TEST_F(Simulation, CatchesAMissingPartThatIsReadAsEmpty) {
  const Tamper lost_parts_are_empty = [](const History&, Nanos, protocol::Message& message) {
    if (fetch::Findings* part = FindingsIn(message)) {
      part->seen.clear();
      part->bounded.clear();
    }
  };
  EXPECT_TRUE(Breaks(lost_parts_are_empty, Promise::kExactOrMarked, "is left out"));
}

TEST_F(Simulation, CatchesAPartThatIsAddedTwice) {
  const Tamper parts_count_twice = [](const History&, Nanos, protocol::Message& message) {
    fetch::Findings* part = FindingsIn(message);
    if (part == nullptr || part->slices == program::kAllSlices) return;
    std::ranges::copy(std::vector(part->seen), std::back_inserter(part->seen));
  };
  EXPECT_TRUE(Breaks(parts_count_twice, Promise::kExactOrMarked, kMerged));
}

TEST_F(Simulation, CatchesFlaggedKeysLostInACrash) {
  const Tamper keys_die_with_the_node = [](const History& so_far, Nanos now,
                                           protocol::Message& message) {
    auto* report = std::get_if<protocol::Report>(&message);
    if (!report || so_far.stream_crashes.empty() ||
        now > so_far.stream_crashes.back() + kWindowLength)
      return;
    for (program::Section& section : report->sections) section.entries.clear();
  };
  EXPECT_TRUE(Breaks(keys_die_with_the_node, Promise::kExactOrMarked, "is left out"));
}

}  // namespace
}  // namespace needlepoint::sim
