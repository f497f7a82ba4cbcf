#include "fetch/parts.h"

#include <gtest/gtest.h>

#include "bounds/test_queries.h"
#include "fetch/assemble.h"
#include "fetch/testing/local_run.h"
#include "fetch/view_map.h"
#include "packet/make_packet.h"
#include "program/limits.h"
#include "reference/judge.h"

namespace needlepoint::fetch {
namespace {

constexpr uint32_t kSwitchesOfAllParts = 20;
constexpr uint32_t kRegions = 8;
constexpr uint32_t kVictims = 400;
constexpr program::Slices kFirstHalf = 0xffff'ffff;

uint32_t Victim(uint32_t number) { return number % kRegions << 24 | number; }

TEST(Parts, TheOwnerKeepsTheStepsThatMixRows) {
  const auto owner_steps = [](const std::string& body) {
    const std::optional<Division> division = DivideSteps(bounds::SplitAtReduces(body), 0);
    return division ? std::ssize(division->owner) - 1 : -1;
  };
  const std::string hosts = "packets | reduce n = count() by ip.dst";
  EXPECT_EQ(owner_steps(hosts + " | filter n > 5 | map n"), 0);
  EXPECT_EQ(owner_steps(hosts + " | filter n > 5 | top 3 by n | map ip.dst"), 2);
  EXPECT_EQ(owner_steps("let a = " + hosts + "; let b = packets | reduce m = count() by ip.src;" +
                        "b | map ip.dst = ip.src | anti join a on ip.dst"),
            -1);
}

// Twenty switches that count by destination in eight regions. Two of them see most of a surge,
// whose victims are pinned.
class SurgeTest : public testing::Test {
 protected:
  void Ask(const std::string& steps) {
    auto query = std::make_shared<bounds::SplitQuery>(
        bounds::SplitAtReduces("packets | reduce n = count() by ip.dst | " + steps));
    query->leaves[0] = {.key_count = 1, .view = 1, .tap = 2};
    if (steps.starts_with("filter n > 100")) query->leaves[0].threshold = bounds::Threshold{0, 100};
    layout_.query = query;
  }

  void SetUp() override {
    Ask("filter n > 100");
    auto program = std::make_shared<program::Program>(
        program::Program{.secret = 0x243f6a8885a308d3,
                         .tables = {{.match = {{}},
                                     .keys = {{Field::kIpDst}},
                                     .measures = {{}},
                                     .route_field = Field::kIpDst}},
                         .views = {{.id = 1, .tap = 2, .pin_quota = kVictims}}});
    for (uint32_t r = 0; r < kRegions; ++r) {
      program->tables[0].routes.push_back({Prefix::V4(r << 24).Truncated(8), r});
      program->tables[0].regions.push_back({.cells = 1 << 10, .pins = kVictims / kRegions});
      program->views[0].regions.push_back(r);
    }
    for (uint32_t victim = 0; victim < kVictims; ++victim)
      program->views[0].first_pins.push_back({Victim(victim)});
    ASSERT_EQ(program::Place(*program, {}), absl::OkStatus());
    layout_.program = program;
    for (uint32_t s = 0; s < kSwitchesOfAllParts; ++s)
      topology_.switches.push_back({fmt::format("s{}", s)});
    topology_.sites = {"site"};
    const auto batch = std::make_unique<PacketBatch>();
    for (uint32_t s = 0; s < kSwitchesOfAllParts; ++s) {
      const auto plane = emulator::DataPlane::Create({}, 3 * kSecond, topology_, s);
      ASSERT_EQ(plane->Install(program), absl::OkStatus());
      plane->Begin(0);
      for (uint32_t victim = 0; victim < kVictims; ++victim) {
        batch->size = s < 2 ? 80 : s == 2 && victim % kRegions == 0 ? 8 + victim / kRegions : 8;
        const Prefix host = Prefix::V4(Victim(victim));
        std::fill_n(batch->packets.begin(), batch->size, MakeTcp({Prefix::V4(1), host}, 0x02));
        plane->Process(*batch);
      }
      snapshots_.push_back(plane->Seal());
    }
  }

  LocalOutcome Answer(int64_t budget, size_t helpers) {
    return RunLocally(
        {.topology = &topology_, .layouts = {layout_}},
        [&](uint32_t s, Window) { return snapshots_[s].get(); }, budget, budget, kVictims * 2,
        helpers);
  }

  LocalOutcome AnswerInParts(int64_t last_place = 0) {
    return RunInParts(
        {.topology = &topology_, .layouts = {layout_}, .last_place = last_place},
        [&](uint32_t s, Window) { return snapshots_[s].get(); }, 100'000, 100'000, kVictims * 2,
        kRegions);
  }

  // Switches from `heard` on never answer, and are not blamed for it.
  Findings Find(program::Slices slices, int64_t last_place = 0,
                uint32_t heard = kSwitchesOfAllParts) {
    const auto run = QueryRun::Create(
        {.topology = &topology_, .layouts = {layout_}, .slices = slices, .last_place = last_place});
    while (const int64_t wanted = run->Wanted(100'000)) {
      const Round round = run->Next(wanted);
      for (uint32_t s = 0; s < round.asks.size(); ++s) {
        if (round.asks[s].empty()) continue;
        if (s >= heard) {
          run->GiveUp(s);
          continue;
        }
        const auto section = snapshots_[s]->Answer(round.asks[s].at(0));
        run->Absorb(s, round.asks[s],
                    section ? std::vector{*section} : std::vector<program::Section>{});
      }
    }
    for (uint32_t s = heard; s < kSwitchesOfAllParts; ++s) run->Withdraw(s);
    return run->Finish(std::nullopt).findings;
  }

  Topology topology_;
  Layout layout_;
  std::vector<std::unique_ptr<emulator::Snapshot>> snapshots_;
};

TEST_F(SurgeTest, ARunThatCannotBeExactNamesEveryVictimFromTheBusiestSwitches) {
  const Outcome outcome = Answer(4'000, 0).outcome;
  EXPECT_EQ(outcome.result.rows.size(), kVictims);
  EXPECT_TRUE(outcome.usage.throttled);
  EXPECT_LT(outcome.usage.tuples, kVictims * kSwitchesOfAllParts / 3);
}

TEST_F(SurgeTest, PartsMakeItExact) {
  const LocalOutcome divided = Answer(4'000, kRegions);
  EXPECT_GT(divided.parts, 1);
  EXPECT_TRUE(divided.outcome.result.affected.empty());
  EXPECT_EQ(divided.outcome.result.rows, Answer(100'000, 0).outcome.result.rows);
}

TEST_F(SurgeTest, PartsNameAMissingSwitch) {
  snapshots_[7].reset();
  const query::Result result = Answer(4'000, kRegions).outcome.result;
  EXPECT_EQ(result.rows.size(), kVictims);
  ASSERT_FALSE(result.affected.empty());
  EXPECT_EQ(result.affected[0].switches, std::vector<std::string>{"s7"});
}

TEST_F(SurgeTest, AResultSaysWhetherTheSwitchesThatReportedLeftKeysInDoubt) {
  snapshots_[7].reset();
  EXPECT_TRUE(Answer(1'000, 0).outcome.result.suspects_cut_short);
  EXPECT_FALSE(Answer(100'000, 0).outcome.result.suspects_cut_short);
  for (auto& snapshot : snapshots_) snapshot.reset();
  EXPECT_FALSE(Answer(1'000, 0).outcome.result.suspects_cut_short);
}

TEST_F(SurgeTest, TheOwnerRegroupsThePartsRows) {
  for (const char* steps : {"filter n > 100 | reduce hosts = count() by net = prefix(ip.dst, 4)",
                            "reduce all = sum(n), most = max(n)"}) {
    Ask(steps);
    const LocalOutcome divided = AnswerInParts();
    EXPECT_EQ(divided.parts, kRegions);
    EXPECT_TRUE(divided.outcome.result.affected.empty()) << steps;
    EXPECT_EQ(divided.outcome.result.rows, Answer(100'000, 0).outcome.result.rows) << steps;
  }
}

TEST_F(SurgeTest, ATopListInPartsIsExactWhateverItsLastPlaceWasGuessedToBe) {
  Ask("top 20 by n");
  for (const int64_t guess : {0, 100, 334, 400, 410, 100'000}) {
    const query::Result result = AnswerInParts(guess).outcome.result;
    EXPECT_TRUE(result.affected.empty()) << guess;
    EXPECT_EQ(result.rows.size(), 20) << guess;
    EXPECT_EQ(result.rows, Answer(100'000, 0).outcome.result.rows) << guess;
  }
}

TEST_F(SurgeTest, RowsUnderTheFloorOfATopListAreUnknown) {
  Ask("top 20 by n");
  const RunSetup setup{.topology = &topology_, .layouts = {layout_}, .last_place = 410};
  const std::vector parts{Find(kFirstHalf, setup.last_place), Find(~kFirstHalf, setup.last_place)};
  const query::Result result = Assemble(setup, parts, 100).result;
  EXPECT_EQ(result.rows.size(), 353 - TopFloor(20, 410));
  EXPECT_FALSE(result.affected.empty());
  EXPECT_TRUE(FindLastPlace(setup, parts)->missed);
}

TEST_F(SurgeTest, ARowThatMayBeUnderTheFloorIsNotBoundedByIt) {
  Ask("top 20 by n");
  const query::Result truth = Answer(100'000, 0).outcome.result;
  const RunSetup setup{.topology = &topology_, .layouts = {layout_}, .last_place = 410};
  for (uint32_t heard = 3; heard < kSwitchesOfAllParts; ++heard) {
    const std::vector parts{Find(kFirstHalf, setup.last_place, heard),
                            Find(~kFirstHalf, setup.last_place, heard)};
    const query::Result result = Assemble(setup, parts, 1'000).result;
    EXPECT_EQ(reference::FindFault(result, truth), std::nullopt) << heard;
  }
}

TEST_F(SurgeTest, AMissingPartIsUnknownAndARepeatedOneCountsOnce) {
  Ask("filter n > 100 | reduce hosts = count()");
  const RunSetup setup{.topology = &topology_, .layouts = {layout_}};
  const Findings first = Find(kFirstHalf);
  const query::Result half = Assemble(setup, std::vector{first, first}, 100).result;
  const ViewMap map(*layout_.program, layout_.program->views[0], topology_);
  int64_t in_first = 0;
  for (uint32_t victim = 0; victim < kVictims; ++victim)
    in_first += (map.SliceOf(map.CellsOf({Victim(victim)})[0]) & kFirstHalf) != 0 ? 1 : 0;
  EXPECT_NEAR(in_first, kVictims / 2.0, kVictims / 10.0);
  EXPECT_EQ(half.rows, std::vector<std::vector<Value>>{{in_first}});
  EXPECT_FALSE(half.affected.empty());
  const query::Result all =
      Assemble(setup, std::vector{first, Find(~kFirstHalf), first}, 100).result;
  EXPECT_EQ(all.rows, std::vector<std::vector<Value>>{{int64_t{kVictims}}});
  EXPECT_TRUE(all.affected.empty());
}

TEST(Parts, FindingsThatFitAreNotAbridgedThoughASwitchIsMissing) {
  const bounds::Row row{.cells = {bounds::Bound::Of(int64_t{7})}};
  Findings part{.seen = {row}, .missing = {0}, .bounded = {row, row, row}};
  Abridge(part, part.Tuples(), 1);
  EXPECT_EQ(part.bounded.size(), 3);
  EXPECT_EQ(part.stopped, std::nullopt);
  Abridge(part, 4, 1);
  EXPECT_EQ(part.seen.size(), 1);
  EXPECT_EQ(part.bounded.size(), 2);
}

// Each switch sees 16,000 spoofed sources, a few of them more than once.
TEST(Parts, ATopListInAFloodTakesFewRoundsIfItHasTheTuples) {
  constexpr uint32_t kSources = 16'000;
  auto query = std::make_shared<bounds::SplitQuery>(
      bounds::SplitAtReduces("packets | reduce n = count() by ip.src | top 1000 by n"));
  query->leaves[0] = {.key_count = 1, .view = 1, .tap = 2};
  auto program = std::make_shared<program::Program>(
      program::Program{.secret = 0x243f6a8885a308d3,
                       .tables = {{.match = {{}},
                                   .keys = {{Field::kIpSrc}},
                                   .measures = {{}},
                                   .regions = {{.cells = 1 << 14, .spill_quota = kSources}}}},
                       .views = {{.id = 1, .tap = 2, .regions = {0}}}});
  ASSERT_EQ(program::Place(*program, {}), absl::OkStatus());
  Topology topology{.sites = {"site"}};
  topology.switches.resize(8);
  std::vector<std::unique_ptr<emulator::Snapshot>> snapshots;
  const auto batch = std::make_unique<PacketBatch>();
  for (uint32_t s = 0; s < topology.switches.size(); ++s) {
    const auto plane = emulator::DataPlane::Create({}, 3 * kSecond, topology, s);
    ASSERT_EQ(plane->Install(program), absl::OkStatus());
    plane->Begin(0);
    for (uint32_t i = 0; i < kSources; ++i) {
      batch->size = 1 + 200 / (i + 1);
      std::fill_n(batch->packets.begin(), batch->size,
                  MakeTcp({Prefix::V4(i < 200 ? i : s * kSources + i), Prefix::V4(1)}, 0x02));
      plane->Process(*batch);
    }
    snapshots.push_back(plane->Seal());
  }
  const LocalOutcome local = RunInParts(
      {.topology = &topology, .layouts = {{program, query}}, .last_place = 2},
      [&](uint32_t s, Window) { return snapshots[s].get(); }, 2 * kAmpleBudget, kAmpleBudget, 1'000,
      2);
  EXPECT_EQ(local.parts, 2);
  EXPECT_TRUE(local.outcome.result.affected.empty());
  EXPECT_EQ(local.outcome.result.rows.size(), 1'000);
  EXPECT_LE(local.rounds, 10);  // In two passes, as too few rows are over the floor.
}

TEST(DivideSlices, EvensOutTheirWeights) {
  EXPECT_EQ(DivideSlices(0xf, std::vector<double>{1, 9, 3, 5}, 2),
            (std::vector<program::Slices>{0b0010, 0b1101}));
}

TEST_F(SurgeTest, ASwitchThatOnlyAThrottledPartHasReadIsPartial) {
  const RunSetup setup{.topology = &topology_, .layouts = {layout_}};
  std::vector<Findings> parts;
  for (const program::Slices slices : {kFirstHalf & 0x5555'5555, ~(kFirstHalf & 0x5555'5555)}) {
    const auto run =
        QueryRun::Create({.topology = &topology_, .layouts = {layout_}, .slices = slices});
    const Round round = run->Next(std::min<int64_t>(run->Wanted(100'000), 200));
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      const auto at = [&](uint32_t index, Window) { return snapshots_[index].get(); };
      s == 0 && !parts.empty() ? run->GiveUp(s)
                               : run->Absorb(s, round.asks[s], AnswerLocally(at, s, round.asks[s]));
    }
    parts.push_back(run->Finish(query::Reason::kThrottled).findings);
    ASSERT_TRUE(parts.back().stopped);
  }
  EXPECT_EQ(Assemble(setup, parts, kVictims * 2).result.partial, std::vector<std::string>{"s0"});
}

TEST_F(SurgeTest, ASwitchThatOnlyAnAbridgedPartHasReadIsPartial) {
  const RunSetup setup{.topology = &topology_, .layouts = {layout_}};
  std::vector parts = {Find(kFirstHalf & 0x5555'5555)};
  ASSERT_FALSE(parts[0].stopped);
  Abridge(parts[0], 10, kSwitchesOfAllParts);
  ASSERT_TRUE(parts[0].stopped);
  const auto other =
      QueryRun::Create({.topology = &topology_, .layouts = {layout_}, .slices = ~parts[0].slices});
  other->GiveUp(0);
  parts.push_back(other->Finish(query::Reason::kThrottled).findings);
  const query::Result result = Assemble(setup, parts, kVictims * 2).result;
  EXPECT_EQ(result.partial, std::vector<std::string>{"s0"});
  EXPECT_TRUE(result.suspects_cut_short);
}

}  // namespace
}  // namespace needlepoint::fetch
