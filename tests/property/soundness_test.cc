// NEEDLEPOINT_SEEDS=17 replays one seed, and NEEDLEPOINT_SEEDS=1000-9000 runs a range.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "property/run_trial.h"

namespace needlepoint::property {
namespace {

// Runs seeds until one fails. Over the usual ones, each of `expected` must happen.
void RunSeeds(Trial (*make)(uint64_t), uint64_t usual_count,
              const std::vector<std::string>& expected) {
  uint64_t first = 1;
  uint64_t last = usual_count;
  const char* chosen = std::getenv("NEEDLEPOINT_SEEDS");
  if (chosen != nullptr) {
    const std::vector<std::string> ends = absl::StrSplit(chosen, '-');
    ASSERT_TRUE(absl::SimpleAtoi(ends.front(), &first) && absl::SimpleAtoi(ends.back(), &last));
  }
  Tally tally;
  for (uint64_t seed = first; seed <= last; ++seed) {
    const Trial trial = make(seed);
    if (RunTrial(trial, tally).ok()) continue;
    const Trial small = Shrink(trial);
    FAIL() << "NEEDLEPOINT_SEEDS=" << seed << " fails. Made smaller:\n"
           << RunTrial(small, tally).message() << "\n"
           << Describe(small);
  }
  fmt::print("{}\n", tally);
  if (chosen != nullptr) return;
  for (const std::string& event : expected) EXPECT_GT(tally[event], 0) << event;
}

TEST(Results, AreExactWithAmpleLimits) { RunSeeds(AmpleTrial, 100, {"exact, with rows"}); }

TEST(Results, HoldTheTruthInCrowdedCells) {
  RunSeeds(
      CrowdedTrial, 150,
      {"exact, with rows", "overflow", "refining", "leads by origin", "read by origin",
       "shifted key", "follows other keys", "listed rows", "absent values", "one counter for two"});
}

TEST(Results, HoldTheTruthWhenRunsAreDivided) {
  RunSeeds(DividedTrial, 300, {"parts", "degraded, with rows", "switch_missing"});
}

TEST(Results, HoldTheTruthWhenOwnersMergeThePartsRows) {
  RunSeeds(MergedTrial, 200, {"parts", "exact, with rows", "degraded, with rows"});
}

TEST(Results, HoldTheTruthWhenThresholdsAreLookedUp) {
  RunSeeds(
      BandedTrial, 200,
      {"bands", "lookup", "parts", "exact, with rows", "degraded, with rows", "switch_missing"});
}

TEST(Results, HoldTheTruthInLongWindows) {
  RunSeeds(LongWindowTrial, 140,
           {"long window", "exact, with rows", "degraded, with rows", "switch_missing"});
}

TEST(Results, HoldTheTruthWhenQueriesReadEarlierRows) {
  RunSeeds(EarlierTrial, 160, {"exact, with rows", "degraded, with rows", "switch_missing"});
}

TEST(Results, HoldTheTruthWhenSwitchesCountByRoute) {
  RunSeeds(RoutedTrial, 100, {"by route", "parts", "exact, with rows", "switch_missing"});
}

TEST(Results, HaveNoListedRowsBeforeTheFirstWindow) {
  RunSeeds(ListedPastTrial, 20, {"listed rows", "exact, with rows"});
}

TEST(Results, HoldTheTruthWhenSwitchesSkipDifferentElements) {
  RunSeeds(SkippingTrial, 150,
           {"odd skips", "skips chosen", "skips ended", "parts", "exact, with rows"});
}

TEST(Results, HoldTheTruthWhenDrawsClearKeys) {
  RunSeeds(DrawingTrial, 50,
           {"view drawn", "cells drawn", "keys drawn", "draw resumed", "draw with losses",
            "packets counted", "parts", "overheard", "exact, with rows"});
}

TEST(Results, HoldTheTruthWhenSwitchesZoomDifferently) {
  RunSeeds(ZoomingTrial, 100,
           {"coarse prefixes", "fine prefixes", "zooms", "parts", "overheard", "switch_missing"});
}

TEST(Results, HoldTheTruthWhenWorkersZoomIntoOddKeys) {
  RunSeeds(OddZoomingTrial, 80, {"coarse prefixes", "fine prefixes", "zooms", "exact, with rows"});
}

TEST(Results, HoldTheTruthWhenRunsShareTheirReads) {
  RunSeeds(SharedTrial, 300, {"overheard", "exact, with rows", "degraded, with rows"});
}

TEST(Results, HoldTheTruthWhenRunsGoOnWithoutLateSwitches) {
  RunSeeds(LateTrial, 130, {"late answers", "view drawn", "bands", "exact, with rows"});
}

TEST(Results, HoldTheTruthUnderHarshLimits) {
  RunSeeds(HarshTrial, 300,
           {"exact, with rows", "degraded, with rows", "refused", "pins", "zooms", "refining",
            "overflow", "throttled", "switch_missing"});
}

TEST(Results, SuspectTheRowsOfTheSwitchesThatReported) {
  RunSeeds(OutageTrial, 300, {"suspected", "suspected anew", "parts", "overheard"});
}

TEST(Alerts, TellOfEachKeyThatStaysARowAndOfEachFlood) {
  RunSeeds(AlertingTrial, 320,
           {"alerts owed", "alerts owed in doubt", "floods on narrow cells", "switch_missing",
            "throttled"});
}

TEST(Results, HoldTheTruthWhenSwitchesCountTheirDrops) {
  RunSeeds(DroppingTrial, 180, {"exact, with rows", "switch_missing", "parts", "overheard"});
}

TEST(Results, HoldTheTruthWhenSomeSwitchesSample) {
  RunSeeds(SampledTrial, 180,
           {"sampled", "sampled, with rows", "switch_missing", "parts", "overheard", "bands",
            "long window", "by route"});
}

TEST(Results, HoldTheTruthOn1100Switches) {
  RunSeeds([](uint64_t seed) { return WideTrial(seed, 1'100); }, 16,
           {"exact, with rows", "switch_missing"});
}

TEST(Results, HoldTheTruthOn5000Switches) {
  RunSeeds([](uint64_t seed) { return WideTrial(seed, 5'000); }, 8,
           {"exact, with rows", "switch_missing"});
}

TEST(Results, ACellWithManyPinnedKeysIsReadInFewRounds) {
  Tally tally;
  EXPECT_EQ(RunTrial(CrowdedTrial(32'380), tally), absl::OkStatus());
}

TEST(Results, AKeyAndItsCellAreNotFetchedInOneRound) {
  Tally tally;
  EXPECT_EQ(RunTrial(CrowdedTrial(723), tally), absl::OkStatus());
}

TEST(Results, RivalsOfATopRowAreLookedInto) {
  for (const uint64_t seed : {3'167, 3'693}) {
    Tally tally;
    EXPECT_EQ(RunTrial(AmpleTrial(seed), tally), absl::OkStatus());
  }
}

}  // namespace
}  // namespace needlepoint::property
