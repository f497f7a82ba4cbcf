#include "fetch/query_run.h"

#include <gtest/gtest.h>

#include "base/known_bug.h"
#include "bounds/test_queries.h"
#include "fetch/assemble.h"
#include "fetch/testing/local_run.h"
#include "packet/make_packet.h"
#include "program/limits.h"

namespace needlepoint::fetch {
namespace {

constexpr uint32_t kSwitches = 10;
constexpr uint32_t kVictim = 0x0a000001;
constexpr int64_t kAmple = 1'000'000;

// Ten switches that count packets by destination in 64 cells, and spill nothing.
class QueryRunTest : public testing::Test {
 protected:
  void Install(const std::string& tail, uint32_t cells = 64, const std::string& lets = "") {
    auto query = std::make_shared<bounds::SplitQuery>(
        bounds::SplitAtReduces(lets + "packets | reduce n = count() by ip.dst |" + tail));
    for (bounds::Leaf& leaf : query->leaves) {
      leaf.view = 1;
      leaf.tap = 2;
    }
    if (const auto quiet = bounds::QuietBound(*query, 0, 0))
      query->leaves[0].threshold = {0, *quiet};
    auto program = std::make_shared<program::Program>(
        program::Program{.secret = 0x243f6a8885a308d3,
                         .tables = {{.match = {{}},
                                     .keys = {{Field::kIpDst}},
                                     .measures = {{}},
                                     .regions = {{.cells = cells, .pins = 16}}}},
                         .views = {{.id = 1, .tap = 2, .regions = {0}, .pin_quota = 16}}});
    ASSERT_EQ(program::Place(*program, {}), absl::OkStatus());
    layout_ = {program, query};
    for (uint32_t s = 0; s < kSwitches; ++s) topology_.switches.push_back({fmt::format("s{}", s)});
    topology_.sites = {"site"};
    for (uint32_t s = 0; s < kSwitches; ++s) {
      planes_.push_back(emulator::DataPlane::Create({}, 3 * kSecond, topology_, s));
      ASSERT_EQ(planes_[s]->Install(program), absl::OkStatus());
    }
  }

  // Each switch sees 500 hosts once, and then the victims in turn.
  void Count(const std::function<int(uint32_t)>& victim_packets_at, uint32_t victims = 1) {
    snapshots_.clear();
    ++window_;
    const auto batch = std::make_unique<PacketBatch>();
    for (uint32_t s = 0; s < kSwitches; ++s) {
      planes_[s]->Begin(window_);
      for (int i = 0; i < 500 + victim_packets_at(s); ++i) {
        batch->size = 1;
        batch->packets[0] = MakeTcp(
            {Prefix::V4(1), Prefix::V4(i < 500 ? 0x0b000000 + i : kVictim + i % victims)}, 0x02);
        planes_[s]->Process(*batch);
      }
      snapshots_.push_back(planes_[s]->Seal());
    }
  }

  Outcome Answer(int64_t budget = kAmple, Levers levers = {}) {
    Outcome outcome = RunLocally(
                          {.topology = &topology_,
                           .levers = levers,
                           .window = window_,
                           .layouts = {layout_},
                           .drained = drained_,
                           .sparing = sparing_,
                           .hints = hints_},
                          [&](uint32_t s, Window) { return snapshots_[s].get(); }, budget, budget)
                          .outcome;
    hints_ = outcome.hints;
    return outcome;
  }

  void Refocus(const Outcome& outcome) {
    for (const auto& plane : planes_) {
      for (const program::Focus& focus : outcome.focus) plane->Apply(focus);
    }
  }

  Topology topology_;
  Layout layout_;
  std::vector<std::unique_ptr<emulator::DataPlane>> planes_;
  std::vector<std::unique_ptr<emulator::Snapshot>> snapshots_;
  std::shared_ptr<const Hints> hints_;
  std::vector<bool> drained_;
  bool sparing_ = false;
  Window window_ = 0;
};

TEST_F(QueryRunTest, ASparingRunTakesSummariesOnlyInItsTurn) {
  Install("filter n > 1000");
  sparing_ = true;
  int summarized = 0;
  for (int i = 0; i < 8; ++i) {
    Count([](uint32_t) { return 0; });
    hints_.reset();
    const Usage usage = Answer().usage;
    EXPECT_TRUE(usage.exact);
    summarized += usage.leaves.at(0).measured ? 1 : 0;
  }
  EXPECT_EQ(summarized, 1);
}

// Runs to the end, with switches 3 and 4 counting packets that others count too.
class RecountingTest : public QueryRunTest {
 protected:
  query::Result ResultOf(int at_others, int at_3, int at_4, bool has_time = true) {
    Count([=](uint32_t s) { return s == 3 ? at_3 : s == 4 ? at_4 : at_others; });
    const RunSetup setup{.topology = &topology_, .window = window_, .layouts = {layout_}};
    const auto run = QueryRun::Create(setup);
    Ask(*run);
    for (const uint32_t s : {3, 4}) run->NoteRecounts(s);
    if (has_time) Ask(*run);
    return Assemble(setup, std::array{run->Finish(std::nullopt).findings}, 100).result;
  }

  void Ask(QueryRun& run) {
    const SnapshotAt snapshot_at = [&](uint32_t s, Window) { return snapshots_[s].get(); };
    while (const int64_t wanted = run.Wanted(kAmpleBudget)) {
      const Round round = run.Next(wanted);
      for (uint32_t s = 0; s < round.asks.size(); ++s) {
        if (!round.asks[s].empty())
          run.Absorb(s, round.asks[s], AnswerLocally(snapshot_at, s, round.asks[s]));
      }
    }
  }
};

TEST_F(RecountingTest, AKeyHasTheHighestOfTheCountsThatCannotBeAdded) {
  Install("filter n > 1000");
  for (const auto& [at_others, at_3, at_4] :
       {std::array{200, 200, 1'100}, {0, 1'600, 0}, {150, 1'100, 1'600}}) {
    const query::Result result = ResultOf(at_others, at_3, at_4);
    ASSERT_FALSE(result.affected.empty());
    EXPECT_EQ(result.affected[0].switches, (std::vector<std::string>{"s3", "s4"}));
    EXPECT_EQ(result.partial, result.affected[0].switches);
    ASSERT_EQ(result.rows.size(), 1);
    EXPECT_GT(std::get<int64_t>(result.rows[0][1]), 1'200);
    EXPECT_LE(std::get<int64_t>(result.rows[0][1]), 1'600);
    EXPECT_EQ(result.suspects.value().size(), 1);
  }
}

TEST_F(RecountingTest, KnownBugWithNoTimeToAskAgainAKeyOverItsThresholdIsASuspect) {
  Install("filter n > 1000");
  const query::Result result = ResultOf(200, 200, 200, /*has_time=*/false);
  ASSERT_FALSE(result.affected.empty());
  EXPECT_EQ(result.affected[0].switches, (std::vector<std::string>{"s3", "s4"}));
  EXPECT_TRUE(result.rows.empty());
  KNOWN_BUG(EXPECT_EQ(result.suspects.value().size(), 1));
}

TEST_F(RecountingTest, CopiesTakeNoKeyOverItsThreshold) {
  Install("filter n > 1000");
  for (const bool has_time : {true, false}) {
    const query::Result result = ResultOf(100, 700, 700, has_time);
    EXPECT_FALSE(result.affected.empty());
    EXPECT_TRUE(result.rows.empty());
    EXPECT_FALSE(result.suspects_over_threshold);
  }
}

TEST_F(QueryRunTest, ASwitchThatLacksTheSamePartOfEachWindowStillGivesSuspects) {
  Install("filter n > 1000 | left join old on ip.dst | filter n > 3 * before", 64,
          "let old = packets | reduce before = count() by ip.dst;");
  auto query = std::make_shared<bounds::SplitQuery>(*layout_.query);
  for (const query::Step& step : query->steps) {
    if (step.kind != query::StepKind::kLeaf) continue;
    bounds::Leaf& leaf = query->leaves[step.limit];
    leaf.lag = step.columns.back().name == "before" ? 1 : 0;
    leaf.threshold.reset();
    if (leaf.lag == 0) leaf.threshold = {0, 1'000};
  }
  layout_.query = query;
  Count([](uint32_t) { return 0; });
  const auto before = std::move(snapshots_);
  Count([](uint32_t s) { return s == 3 ? 5'000 : 0; });
  const SnapshotAt snapshot_at = [&](uint32_t s, Window window) {
    return (window == window_ ? snapshots_ : before)[s].get();
  };
  for (const Window window : {window_ - 1, window_}) snapshot_at(3, window)->MarkPartial();
  for (const bool is_steady : {true, false}) {
    const RunSetup setup{.topology = &topology_, .window = window_, .layouts = {layout_, layout_}};
    const auto run = QueryRun::Create(setup);
    while (const int64_t wanted = run->Wanted(kAmpleBudget)) {
      const Round round = run->Next(wanted);
      for (uint32_t s = 0; s < round.asks.size(); ++s) {
        auto sections = AnswerLocally(snapshot_at, s, round.asks[s]);
        for (program::Section& section : sections) {
          if (s == 3 && is_steady) section.steady = true;
        }
        if (!round.asks[s].empty()) run->Absorb(s, round.asks[s], sections);
      }
    }
    const query::Result result =
        Assemble(setup, std::array{run->Finish(std::nullopt).findings}, 100).result;
    EXPECT_EQ(result.suspects.value().size(), is_steady ? 1 : 0);
  }
}

// The parameter is the pins that the query may ask for beyond the 16 that the switches have.
class FewPinsTest : public QueryRunTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(FewPinsTest, EveryKeyInDoubtIsExactInSomeWindow) {
  constexpr uint32_t kVictims = 24;
  Install("filter n > 100", 256);
  auto program = std::make_shared<program::Program>(*layout_.program);
  program->views[0].pin_quota += program->views[0].pooled_pins = GetParam();
  layout_.program = program;
  std::set<Value> named;
  std::set<Value> exact;
  for (int window = 0; window < 60; ++window) {
    Count([](uint32_t) { return 40 * kVictims; }, kVictims);
    const Outcome outcome = Answer();
    Refocus(outcome);
    std::set<Value> rows;
    for (const query::Row& row : outcome.result.rows) rows.insert(row[0]);
    named.insert(rows.begin(), rows.end());
    for (const query::Affected& entry : outcome.result.affected) {
      for (const auto& [column, key] : entry.keys) rows.erase(std::get<Value>(key));
    }
    EXPECT_GE(rows.size(), window > 0 ? 16 : 0);
    exact.merge(rows);
  }
  EXPECT_GT(named.size(), 20);
  EXPECT_EQ(exact.size(), named.size());
}

INSTANTIATE_TEST_SUITE_P(, FewPinsTest, testing::Values(0, 100));

TEST_F(QueryRunTest, ASwitchThatCountsPacketsAgainIsAskedBeforeTheOthersAreAskedAnew) {
  Install("filter n > 1000");
  const auto run =
      QueryRun::Create({.topology = &topology_, .window = window_, .layouts = {layout_}});
  run->NoteRecounts(3);
  EXPECT_FALSE(run->Next(run->Wanted(kAmpleBudget)).asks.at(3).empty());
}

TEST_F(QueryRunTest, ARunThatTakesTooMuchWorkEndsDegraded) {
  std::string columns;
  for (int i = 0; i < 60; ++i) columns += fmt::format(", c{} = n", i);
  Install(fmt::format("join b on n | map ip.dst, other{}", columns), 1 << 14,
          "let b = packets | reduce n = count() by ip.dst | map other = ip.dst, n;");
  Count([](uint32_t) { return 0; });
  const query::Result result = Answer().result;
  EXPECT_TRUE(result.rows.empty());
  ASSERT_EQ(result.affected.size(), 1);
  EXPECT_EQ(result.affected[0].reason, query::Reason::kOverflow);

  const auto run =
      QueryRun::Create({.topology = &topology_, .window = window_, .layouts = {layout_}});
  const SnapshotAt snapshot_at = [&](uint32_t s, Window) { return snapshots_[s].get(); };
  EXPECT_FALSE(run->IsCostly());
  while (const int64_t wanted = run->Wanted(kAmple)) {
    const Round round = run->Next(wanted);
    for (uint32_t s = 0; s < round.asks.size(); ++s)
      run->Absorb(s, round.asks[s], AnswerLocally(snapshot_at, s, round.asks[s]));
  }
  EXPECT_TRUE(run->IsCostly());
}

TEST_F(QueryRunTest, QuietTrafficIsProvedEmptyAlmostForFree) {
  Install("filter n > 1_000");
  Count([](uint32_t) { return 0; });
  const Outcome first = Answer();
  EXPECT_TRUE(first.result.rows.empty() && first.result.affected.empty());
  EXPECT_EQ(first.usage.tuples, kSwitches);
  EXPECT_EQ(Answer().usage.tuples, 0);
  EXPECT_GT(Answer(kAmple, {.local_bounds = false}).usage.tuples, 60 * kSwitches);
}

TEST_F(QueryRunTest, AVictimIsNamedAtOnceAndExactOncePinned) {
  Install("filter n > 1_000");
  Count([](uint32_t) { return 200; });
  const Outcome first = Answer();
  ASSERT_EQ(first.result.rows.size(), 1);
  EXPECT_EQ(first.result.rows[0][0], Value(Prefix::V4(kVictim)));
  ASSERT_EQ(first.result.affected.size(), 1);
  EXPECT_LE(first.result.affected[0].bounds.at("n").low, 2'000);
  EXPECT_GE(first.result.affected[0].bounds.at("n").high, 2'000);

  Refocus(first);
  Count([](uint32_t) { return 200; });
  const Outcome pinned = Answer();
  EXPECT_TRUE(pinned.result.affected.empty());
  EXPECT_EQ(pinned.result.rows, (std::vector<query::Row>{{Prefix::V4(kVictim), int64_t{2'000}}}));
}

// The first run lists the view in two rounds, and keeps records. The second knows its size.
TEST_F(QueryRunTest, AViewListedAtOnceGivesTheSameResult) {
  Install("map ip.dst, n", 16'384);
  Count([](uint32_t s) { return s; });
  const query::Result in_parts = Answer().result;
  const Outcome at_once = Answer();
  EXPECT_EQ(at_once.usage.rounds, 1);
  EXPECT_GT(in_parts.rows.size(), 450);
  EXPECT_EQ(query::FormatResult(at_once.result), query::FormatResult(in_parts));
}

TEST_F(QueryRunTest, AStandingBoundSilencesASteadyCell) {
  Install("filter n > 10_000");
  const auto at_home = [](uint32_t s) { return s == 0 ? 900 : 0; };
  Count(at_home);
  Answer();
  Count(at_home);
  EXPECT_EQ(Answer().usage.tuples, 0);
  Count([](uint32_t s) { return s == 0 ? 20'000 : 0; });
  EXPECT_EQ(Answer().result.rows.size(), 1);
}

TEST_F(QueryRunTest, ASteadyRowIsExactAfterOneRound) {
  Install("filter n > 10_000");
  const auto mostly_at_home = [](uint32_t s) { return s == 0 ? 9'500 : 100; };
  Count(mostly_at_home);
  const Outcome first = Answer();
  EXPECT_GT(first.usage.rounds, 1);
  Refocus(first);
  for (int window = 0; window < 3; ++window) {
    Count(mostly_at_home);
    const Outcome outcome = Answer();
    if (window == 0) continue;
    EXPECT_EQ(outcome.usage.rounds, 1);
    EXPECT_TRUE(outcome.result.affected.empty());
    EXPECT_EQ(outcome.result.rows,
              (std::vector<query::Row>{{Prefix::V4(kVictim), int64_t{10'400}}}));
  }
}

TEST_F(QueryRunTest, TopFollowsItsThresholdDown) {
  Install("top 1 by n | map ip.dst");
  for (const int packets : {3'000, 3'000, 100}) {
    Count([&](uint32_t) { return packets; });
    const query::Result result = Answer().result;
    EXPECT_TRUE(result.affected.empty());
    EXPECT_EQ(result.rows, std::vector<query::Row>{{Prefix::V4(kVictim)}});
  }
}

TEST_F(QueryRunTest, TopFindsItsOwnThreshold) {
  Install("top 1 by n | map ip.dst");
  Count([](uint32_t) { return 300; });
  Answer();
  const Outcome outcome = Answer();
  EXPECT_TRUE(outcome.result.affected.empty());
  EXPECT_EQ(outcome.result.rows, std::vector<query::Row>{{Prefix::V4(kVictim)}});
  EXPECT_LE(outcome.usage.tuples, 3 * kSwitches);
}

TEST_F(QueryRunTest, AMissingSwitchIsNamedUnlessItIsDrained) {
  Install("filter n > 1_000 | map ip.dst");
  Count([](uint32_t) { return 200; });
  snapshots_[3].reset();
  const query::Result missing = Answer().result;
  ASSERT_FALSE(missing.affected.empty());
  EXPECT_EQ(missing.affected[0].reason, query::Reason::kSwitchMissing);
  EXPECT_EQ(missing.affected[0].switches, std::vector<std::string>{"s3"});
  EXPECT_EQ(missing.suspects, missing.rows);

  drained_.resize(kSwitches);
  drained_[3] = true;
  const query::Result drained = Answer().result;
  EXPECT_TRUE(drained.affected.empty());
  EXPECT_EQ(drained.drained, std::vector<std::string>{"s3"});
}

TEST_F(QueryRunTest, ADrainedSwitchIsNotCountedWhateverItSaw) {
  Install("filter n > 1_000");
  Count([](uint32_t) { return 200; });
  Refocus(Answer());
  drained_.resize(kSwitches);
  drained_[3] = true;
  for (const bool partial : {false, true}) {
    Count([](uint32_t) { return 200; });
    if (partial) snapshots_[3]->MarkPartial();
    const query::Result result = Answer().result;
    EXPECT_TRUE(result.affected.empty());
    EXPECT_EQ(result.rows,
              (std::vector<query::Row>{{Prefix::V4(kVictim), int64_t{200} * (kSwitches - 1)}}));
    EXPECT_EQ(result.drained, std::vector<std::string>{"s3"});
  }
}

TEST_F(QueryRunTest, ASwitchThatIsNoMemberIsNeitherCountedNorNamed) {
  Install("filter n > 1_000");
  Count([](uint32_t) { return 200; });
  Refocus(Answer());
  Count([](uint32_t) { return 200; });
  layout_.outsiders = {false, true, true};
  snapshots_[1].reset();
  const query::Result result = Answer().result;
  EXPECT_TRUE(result.affected.empty());
  EXPECT_TRUE(result.drained.empty());
  EXPECT_EQ(result.rows,
            (std::vector<query::Row>{{Prefix::V4(kVictim), int64_t{200} * (kSwitches - 2)}}));
}

TEST_F(QueryRunTest, AShortBudgetIsKeptAndAdmitted) {
  Install("filter n > 3");
  Count([](uint32_t) { return 0; });
  const Outcome outcome = Answer(100);
  EXPECT_LE(outcome.usage.tuples, 100);
  ASSERT_FALSE(outcome.result.affected.empty());
  EXPECT_EQ(outcome.result.affected[0].reason, query::Reason::kThrottled);
}

}  // namespace
}  // namespace needlepoint::fetch
