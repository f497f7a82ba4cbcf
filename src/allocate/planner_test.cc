#include "allocate/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocate/budget.h"
#include "allocate/lending.h"
#include "allocate/reservations.h"
#include "allocate/test_cluster.h"
#include "allocate/yielding.h"
#include "base/known_bug.h"
#include "base/wire.h"
#include "program/limits.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

using Kind = Verdict::Kind;
using testing::HasSubstr;

query::Query Syns(const std::string& name, const std::string& scope, int threshold = 100) {
  return query::CompileBody(fmt::format("packets | filter ip.dst in {} and tcp.flags.syn | "
                                        "reduce n = count() by ip.dst | filter n > {}",
                                        scope, threshold),
                            name);
}

query::Query NewHosts(const std::string& name) {
  return query::CompileBody(R"(let now = packets | reduce n = count() by ip.dst | filter n > 900;
                        now | anti join previous(now) on ip.dst)",
                            name);
}

query::Query EveryHost(const std::string& name) {
  return query::CompileBody("packets | reduce n = count() by ip.dst", name);
}

class PlannerTest : public testing::Test {
 protected:
  std::vector<Verdict> Start(const std::vector<query::Query>& queries) {
    const auto scenario = split::SmallScenario(10'000, 1);
    planner_ =
        Planner::Create(config_, scenario->traffic().topology, scenario->SampleTraining(100'000));
    return Take(planner_->StartWith(MembersAt(level_, scenario->traffic().topology, config_),
                                    queries, 10, 1));
  }
  Verdict Add(const query::Query& query, Window from, int64_t windows = 0) {
    return Take(planner_->Admit(plan_, {{query.name, query, windows}}, from)).at(0);
  }
  Verdict Remove(const std::string& name, Window from) {
    return Take(planner_->Admit(plan_, {{name}}, from)).at(0);
  }
  const AllocatedQuery& Find(const std::string& name) const {
    const auto query = std::ranges::find(plan_.queries, name, &AllocatedQuery::name);
    NP_CHECK(query != plan_.queries.end());
    return *query;
  }
  uint32_t Cells(const std::string& name) const {
    const auto view =
        std::ranges::find(plan_.program.views, Find(name).taps[0].id, &program::View::tap);
    return CellsOf(plan_.program.tables[view->table], *view);
  }
  // Of the room that it has, lent or kept.
  uint8_t CutOf(const std::string& name) const {
    const Tap& tap = Find(name).taps[0];
    uint8_t cut = tap.cut;
    while (cut > 0 && SpareShare(cut) + kRoundingError < tap.kept_spare) --cut;
    return cut;
  }
  void Flood(const std::string& name, Window window) {
    planner_->Observe(name, 1, window,
                      {.throttled = true,
                       .leaves = {{.tap = Find(name).taps[0].id,
                                   .measured = true,
                                   .packets = 120'000,
                                   .cell_volume = 120'000,
                                   .busiest_packets = 40'000,
                                   .busiest_entries_used = 99'999,
                                   .crowded_cells = 100}}});
  }
  // Room for about `count` of EveryHost on one node.
  void LimitBudgetTo(double count, int64_t Capacity::*limit = &Capacity::admitted) {
    Start({EveryHost("probe")});
    config_.stream_nodes = 1;
    const double per_budget = static_cast<double>(CapacityOf(config_).*limit) / config_.budget;
    config_.budget = static_cast<int64_t>(count * Find("probe").reservation / per_budget);
  }
  void LimitServedTo(double count) {
    LimitBudgetTo(count);
    const auto served = static_cast<int64_t>(count * Find("probe").reservation);
    while (Served() < served) ++config_.budget;
  }
  int64_t Served() const { return ServedTuples(config_, std::ssize(plan_.members.switches)); }

  Config config_;
  uint32_t level_ = protocol::BuildLevel();
  std::unique_ptr<Planner> planner_;
  Allocation plan_;

 private:
  std::vector<Verdict> Take(Decision decision) {
    plan_ = Must(wire::Decode<Allocation>(wire::Encode(decision.plan)));
    EXPECT_EQ(program::Check(plan_.program, config_.limits, config_.window_length),
              absl::OkStatus());
    EXPECT_GE(Ledger::OfDemands(plan_.queries, false, config_).left(), 0);
    EXPECT_LE(Reserved(plan_.queries), Served());
    for (const AllocatedQuery& query : plan_.queries) {
      EXPECT_LE(query.reservation, MostTuplesOf(query, config_));
      EXPECT_LT(query.owner, config_.stream_nodes);
      for (const bounds::Leaf& leaf : query.split.leaves) {
        EXPECT_EQ(std::ranges::count(plan_.program.views, leaf.view, &program::View::id), 1);
      }
    }
    return decision.verdicts;
  }
};

TEST_F(PlannerTest, ABatchFaresNoWorseThanOneByOneAndTheSameFromItsDrafts) {
  LimitBudgetTo(5.5);
  Start({});
  std::vector<Change> changes;
  for (int i = 0; i < 40; ++i) {
    const std::string name = fmt::format("q{}", i);
    changes.push_back({name, i % 2 == 0 ? EveryHost(name) : Syns(name, "192.0.2.0/24")});
  }
  const auto whole = [](const std::vector<Verdict>& verdicts) {
    std::vector<std::string> names;
    for (const Verdict& one : verdicts) {
      if (one.kind == Kind::kAdmitted) names.push_back(one.name);
    }
    return names;
  };
  const Decision batch = planner_->Admit(plan_, changes, 11);
  EXPECT_TRUE(program::Check(batch.plan.program, config_.limits, config_.window_length).ok());
  EXPECT_GE(Ledger::OfDemands(batch.plan.queries, false, config_).left(), 0);
  for (size_t i = 0; i < changes.size(); ++i) changes[i].draft = batch.drafts[i];
  EXPECT_EQ(wire::Encode(planner_->Admit(plan_, changes, 11).plan), wire::Encode(batch.plan));

  std::vector<Verdict> singly;
  for (const Change& change : changes) singly.push_back(Add(*change.query, 11));
  EXPECT_LT(whole(singly).size(), changes.size());
  EXPECT_THAT(whole(batch.verdicts), testing::IsSupersetOf(whole(singly)));
}

TEST_F(PlannerTest, NestedAndWideScopesShareOneTable) {
  const std::vector queries = {Syns("all", "0.0.0.0/0"), Syns("outer", "10.0.0.0/8"),
                               Syns("inner", "10.1.0.0/16")};
  Start(queries);
  ASSERT_EQ(plan_.program.tables.size(), 1);
  EXPECT_EQ(plan_.program.tables[0].regions.size(), 3);
  EXPECT_EQ(Find("inner").split.leaves[0].threshold->value, 100);
  config_.levers.share = false;
  Start(queries);
  EXPECT_EQ(plan_.program.tables.size(), 3);
}

TEST_F(PlannerTest, OverlappingScopesOffTheKeyTakeSeparateTables) {
  Start(query::CompileText(R"(query a = superspreader(10.0.0.0/8);
                       query b = superspreader(11.0.0.0/8);
                       query c = superspreader(10.1.0.0/16);)"));
  EXPECT_EQ(plan_.program.tables.size(), 2);
}

TEST_F(PlannerTest, AChangeLeavesOtherViewsAndOwnersAlone) {
  Start({Syns("a", "10.0.0.0/8"), NewHosts("b")});
  const std::string before = wire::Encode(Find("a"), Find("b"));
  Add(Syns("c", "9.0.0.0/8"), 12);
  EXPECT_EQ(wire::Encode(Find("a"), Find("b")), before);
}

TEST_F(PlannerTest, ASurgeOnOneQueryLeavesAnotherItsRoom) {
  config_.limits.mirrors_per_second = 1'000;
  config_.limits.register_bits_per_stage = 400'000;
  Start({Syns("hit", "0.0.0.0/0", 20),
         query::CompileBody("packets | reduce n = count() by ip.src | filter n > 300", "calm")});
  const auto cells_of = [](const Allocation& plan, uint64_t tap) {
    const program::View& view = *std::ranges::find(plan.program.views, tap, &program::View::tap);
    int64_t cells = 0;
    for (const uint32_t region : view.regions)
      cells += plan.program.tables[view.table].regions[region].cells;
    return cells;
  };
  const uint64_t calm = Find("calm").taps[0].id;
  for (Window window = 10; window < 14; ++window) Flood("hit", window);
  const std::optional<Allocation> next = planner_->Replan(plan_);
  ASSERT_TRUE(next);
  EXPECT_GE(cells_of(*next, calm), cells_of(plan_, calm) * 2 / 3);
}

TEST_F(PlannerTest, ASurgeOnManyQueriesTakesOthersRoomOnlyOnceItHasLasted) {
  config_.limits.mirrors_per_second = 1'000;
  config_.limits.register_bits_per_stage = 100'000;
  std::vector<query::Query> queries;
  for (int i = 0; i < 20; ++i)
    queries.push_back(Syns(fmt::format("q{}", i), fmt::format("{}.0.0.0/8", 10 + i), 20));
  Start(queries);
  const uint8_t allowed = std::max<uint8_t>(CutOf("q19"), 3);
  for (Window window = 10; window < 50; ++window) {
    for (int i = 0; i < 9; ++i) Flood(queries[i].name, window);
    plan_ = planner_->Replan(plan_).value_or(plan_);
    ASSERT_TRUE(window > 25 || CutOf("q19") <= allowed) << window;
  }
  EXPECT_GT(CutOf("q19"), allowed);
}

TEST_F(PlannerTest, AViewThatIsCutAnewKeepsItsTapButNotItsId) {
  Start({Syns("outer", "10.0.0.0/8")});
  const bounds::Leaf before = Find("outer").split.leaves[0];
  Add(Syns("inner", "10.1.0.0/16"), 12);
  EXPECT_EQ(Find("outer").split.leaves[0].tap, before.tap);
  EXPECT_NE(Find("outer").split.leaves[0].view, before.view);
}

TEST_F(PlannerTest, AReplacedVersionAnswersUntilTheNewOneIsWarm) {
  Start({Syns("q", "10.0.0.0/8")});
  EXPECT_EQ(Add(Syns("q", "10.0.0.0/8"), 12).kind, Kind::kUnchanged);
  const Verdict verdict = Add(NewHosts("q"), 12);
  EXPECT_EQ(verdict.version, 2);
  EXPECT_EQ(verdict.first_window, 13);
  ASSERT_EQ(plan_.queries.size(), 2);
  EXPECT_EQ(plan_.queries[0].last_window, 12);
  EXPECT_EQ(plan_.queries[0].owner, plan_.queries[1].owner);
  EXPECT_EQ(Remove("other", 13).kind, Kind::kNotFound);
  EXPECT_EQ(plan_.queries.size(), 1);
  EXPECT_EQ(Remove("q", 14).first_window, 14);
  EXPECT_TRUE(plan_.program.tables.empty());
}

TEST_F(PlannerTest, AQueryThatExpiresHasAsManyResultsAsItAskedFor) {
  Start({});
  Add(NewHosts("q"), 12, 3);
  EXPECT_EQ(Find("q").first_window, 13);
  EXPECT_EQ(Find("q").last_window, 15);
}

TEST_F(PlannerTest, AFullBudgetCoarsensThenRefusesAndTakesNothingFromRunningQueries) {
  LimitServedTo(2.5);
  Start({EveryHost("a"), EveryHost("b")});
  const int64_t reserved = Find("a").reservation;
  const Verdict coarse = Add(EveryHost("c"), 12);
  EXPECT_EQ(coarse.kind, Kind::kCoarse);
  EXPECT_THAT(coarse.why, HasSubstr("left of the stream budget"));
  Verdict last;
  for (int i = 0; i < 100 && last.kind != Kind::kRefused; ++i) {
    last = Add(EveryHost(fmt::format("more_{}", i)), 12);
  }
  EXPECT_EQ(last.kind, Kind::kRefused);
  EXPECT_EQ(Find("a").reservation, reserved);
  EXPECT_FALSE(Find("a").IsCoarse());
  EXPECT_NE(Add(Syns("look", "10.0.0.0/8"), 12, 5).kind, Kind::kRefused)
      << "the reserve is for this";
}

TEST_F(PlannerTest, WhatIsAdmittedWholeIsExpectedToFitWithANodeLostAndTheRestIsCoarse) {
  config_.budget = 6'000;
  std::vector<query::Query> queries;
  for (int i = 0; i < 100; ++i) {
    queries.push_back(query::CompileBody("packets | reduce n = count() by ip.dst | filter n > 20",
                                         fmt::format("q{}", i)));
  }
  const std::vector<Verdict> verdicts = Start(queries);
  EXPECT_EQ(std::ranges::count(verdicts, Kind::kRefused, &Verdict::kind), 0);
  EXPECT_GT(std::ranges::count(verdicts, Kind::kAdmitted, &Verdict::kind), 0);
  EXPECT_GT(std::ranges::count(verdicts, Kind::kCoarse, &Verdict::kind), 0);
  int64_t expected = 0;
  for (const AllocatedQuery& query : plan_.queries)
    expected += query.fallback ? query.reservation : query.expected_tuples;
  EXPECT_LT(expected, 3 * config_.budget / config_.stream_nodes * (config_.stream_nodes - 1));
}

TEST_F(PlannerTest, NewcomersThatFillTheSwitchesLeaveARunningQueryItsSpillsAndSpareCells) {
  config_.limits.stages = 5;
  config_.limits.register_bits_per_stage = 400'000;
  Start({Syns("q", "0.0.0.0/0")});
  Verdict last;
  for (int i = 0; i < 200 && last.kind != Kind::kRefused; ++i) {
    last = Add(query::CompileBody(
                   fmt::format("packets | filter frame.len > {} | reduce n = count() by ip.src", i),
                   fmt::format("greedy_{}", i)),
               12);
  }
  EXPECT_EQ(last.kind, Kind::kRefused);
  EXPECT_LT(CutOf("q"), kDeepestCut);
  const auto view =
      std::ranges::find(plan_.program.views, Find("q").taps[0].id, &program::View::tap);
  EXPECT_GT(plan_.program.tables[view->table].spill_pool, 0);
}

TEST_F(PlannerTest, ARunningQueryGrowsAsMuchBesideNewcomersThatFillTheSwitches) {
  config_.limits.mirrors_per_second = 10'000;
  config_.limits.register_bits_per_stage = 400'000;
  const auto cells_after_a_flood = [&](int most_newcomers) {
    Start({Syns("q", "0.0.0.0/0", 20'000)});
    Verdict last;
    for (int i = 0; i < most_newcomers && last.kind != Kind::kRefused; ++i) {
      const auto body = "packets | filter frame.len > {} | reduce n = count() by ip.src";
      last = Add(
          query::CompileBody(fmt::format(fmt::runtime(body), i), fmt::format("greedy_{}", i)), 12);
    }
    const uint32_t before = Cells("q");
    for (Window window = 12; window < 16; ++window) Flood("q", window);
    plan_ = planner_->Replan(plan_).value();
    return std::pair(before, Cells("q"));
  };
  const auto alone = cells_after_a_flood(0);
  EXPECT_GT(alone.second, alone.first);
  EXPECT_EQ(cells_after_a_flood(200), alone);
  EXPECT_GE(CutOf(plan_.queries.back().name), kKeptCut);
}

TEST_F(PlannerTest, ARunningQueryGrowsFarBeyondTheMarginBesideLateQueries) {
  config_.limits.mirrors_per_second = 100'000;
  config_.limits.register_bits_per_stage = 1'000'000;
  LimitBudgetTo(0.9, &Capacity::reserved);
  const auto cells_after_a_flood = [&](int newcomers) {
    Start({Syns("q", "0.0.0.0/0", 100)});
    for (int i = 0; i < newcomers; ++i) {
      const auto body = "packets | filter frame.len > {} | reduce n = count() by ip.src, ip.dst";
      Add(query::CompileBody(fmt::format(fmt::runtime(body), i), fmt::format("late_{}", i)), 12);
    }
    EXPECT_EQ(std::ranges::count_if(plan_.queries, &AllocatedQuery::IsLate),
              plan_.queries.size() - 1);
    const uint32_t before = Cells("q");
    for (Window window = 12; window < 16; ++window) Flood("q", window);
    plan_ = planner_->Replan(plan_).value_or(plan_);
    EXPECT_GT(Cells("q"), before);
    return Cells("q");
  };
  const uint32_t alone = cells_after_a_flood(0);
  EXPECT_EQ(cells_after_a_flood(40), alone);
}

TEST_F(PlannerTest, LoansAreTakenBackFromTheYoungestFirst) {
  config_.limits.mirrors_per_second = 10'000;
  config_.limits.register_bits_per_stage = 400'000;
  const auto add = [&](int i) {
    const auto body = "packets | filter frame.len > {} | reduce n = count() by ip.src";
    return Add(query::CompileBody(fmt::format(fmt::runtime(body), i), fmt::format("q{}", i)), 12)
        .kind;
  };
  Start({});
  for (int i = 0; i < 4; ++i) add(i);
  const uint32_t older = Cells("q1");
  const uint32_t younger = Cells("q3");
  int next = 4;
  while (Cells("q3") == younger) ASSERT_EQ(add(next++), Kind::kAdmitted);
  EXPECT_EQ(Cells("q1"), older);
  while (Cells("q1") == older) ASSERT_EQ(add(next++), Kind::kAdmitted);
  EXPECT_EQ(CutOf("q3"), kKeptCut);
}

TEST_F(PlannerTest, AQueryThatLacksOnlyRegistersKeepsItsThreshold) {
  config_.limits.mirrors_per_second = 1'000;
  config_.limits.register_bits_per_stage = 20'000;
  const Verdict verdict =
      Start({query::CompileBody("packets | reduce n = count() by ip.src | filter n > 20")}).at(0);
  ASSERT_TRUE(plan_.queries.at(0).coarse);
  EXPECT_THAT(verdict.why, HasSubstr("it is whole in the windows that have tuples to spare"));
  const plan::PlannedQuery run = PlanOf(plan_).queries.at(0);
  EXPECT_FALSE(run.coarse);
  EXPECT_EQ(run.split.leaves[0].threshold.value().value, 20);
  EXPECT_GT(run.fallback.value().at(0).value().value, 20);
}

TEST_F(PlannerTest, ALateQueryNeedsNoTableOfItsOwnAndTakesNoPooledPins) {
  LimitServedTo(1.01);
  Start({EveryHost("a")});
  Add(EveryHost("b"), 12);
  ASSERT_TRUE(Find("b").IsLate());
  EXPECT_EQ(plan_.program.tables.size(), 1);
  for (const program::View& view : plan_.program.views)
    EXPECT_EQ(view.pooled_pins == 0, view.tap == Find("b").taps[0].id);
}

TEST_F(PlannerTest, AnAbandonedRequestIsNotPriced) {
  Start({});
  std::stop_source client;
  client.request_stop();
  const Change change{.name = "q", .query = EveryHost("q"), .abandoned = client.get_token()};
  EXPECT_THAT(planner_->Admit(plan_, {change}, 12).drafts, testing::ElementsAre(nullptr));
}

TEST_F(PlannerTest, ASmallLackOfTuplesAmidALackOfRegistersMakesFewQueriesCoarse) {
  config_.stream_nodes = 1;
  config_.limits.register_bits_per_stage = 4'000;
  std::vector<query::Query> queries;
  for (int i = 0; i < 32; ++i) {
    queries.push_back(query::CompileBody(
        fmt::format("packets | filter ip.src in {}.0.0.0/6 | reduce n = count() by ip.src | "
                    "filter n > 200",
                    4 * i),
        fmt::format("q{}", i)));
  }
  const auto whole = [&] {
    Start(queries);
    return std::ranges::count(plan_.queries, false, &AllocatedQuery::coarse);
  };
  ASSERT_EQ(whole(), 32);
  int64_t reserved = 0;
  for (const AllocatedQuery& query : plan_.queries) reserved += query.reservation;
  config_.budget = config_.budget * reserved / CapacityOf(config_).admitted * 80 / 100;
  EXPECT_THAT(whole(), testing::AllOf(testing::Ge(24), testing::Lt(32)));
}

TEST_F(PlannerTest, ATableOfFewBusyKeysNeedsAPinForEach) {
  const auto needed_pins = [&](const char* key) {
    Start({query::CompileBody(fmt::format("packets | reduce n = count() by {}", key), "q")});
    return static_cast<double>(Find("q").taps[0].need.pins);
  };
  const double of_rare_keys = needed_pins("ip.dst");
  const double of_busy_keys = needed_pins("rest = frame.len % 16");
  EXPECT_LT(of_rare_keys, 16);
  EXPECT_GE(of_busy_keys, 16);
}

TEST_F(PlannerTest, LargerSwitchesRefuseNoMoreQueries) {
  config_.stream_nodes = 1;
  std::vector<query::Query> queries;
  for (int i = 0; i < 128; ++i) {
    const std::string scope = fmt::format("packets | filter ip.src in {}.0.0.0/7", 2 * i);
    queries.push_back(query::CompileBody(
        fmt::format("{} | reduce n = count() by ip.src | filter n > {}", scope, 1 << (i % 12)),
        fmt::format("q{}", i)));
  }
  std::vector<int64_t> refused;
  for (int64_t bits = 8'000; bits <= 12'000; bits += 1'000) {
    config_.limits.register_bits_per_stage = bits;
    refused.push_back(std::ranges::count(Start(queries), Kind::kRefused, &Verdict::kind));
  }
  EXPECT_THAT(refused, testing::Each(0));
}

// The switches hold the queries together, but not once the first have all that they want.
class ArrivalTest : public PlannerTest {
 protected:
  ArrivalTest() {
    config_.limits.mirrors_per_second = 10'000;
    config_.limits.register_bits_per_stage = 400'000;
    for (int i = 0; i < kQueries; ++i) {
      queries_.push_back(query::CompileBody(
          fmt::format("packets | filter frame.len > {} | reduce n = count() by ip.src | "
                      "filter n > 300",
                      i),
          fmt::format("q{}", i)));
    }
  }
  int64_t WholeOneByOne() {
    return std::ranges::count_if(std::span(queries_).subspan(kFirst), [&](const auto& query) {
      return Add(query, 12).kind == Kind::kAdmitted;
    });
  }
  std::vector<Room> KeptByFirst() const {
    std::vector<Room> kept;
    for (int i = 0; i < kFirst; ++i) kept.push_back(Find(queries_[i].name).taps[0].kept);
    return kept;
  }
  int64_t ExpectedTuples() const {
    int64_t tuples = 0;
    for (const AllocatedQuery& query : plan_.queries) tuples += query.expected_tuples;
    return tuples;
  }
  void StartWithFirst() { Start({queries_.begin(), queries_.begin() + kFirst}); }

  static constexpr int kQueries = 30;
  static constexpr int kFirst = 6;
  std::vector<query::Query> queries_;
};

TEST_F(ArrivalTest, QueriesThatAreWholeTogetherAreWholeOneByOneAtTheSamePrice) {
  for (const Verdict& verdict : Start(queries_)) ASSERT_EQ(verdict.why, "");
  const int64_t together = ExpectedTuples();
  StartWithFirst();
  EXPECT_EQ(WholeOneByOne(), kQueries - kFirst);
  EXPECT_EQ(ExpectedTuples(), together);
  for (const AllocatedQuery& query : plan_.queries) EXPECT_LE(CutOf(query.name), kFairCut);
  EXPECT_LE(CutOf("q0"), kKeptCut) << "the newcomers had tables of their own";
}

TEST_F(ArrivalTest, QueriesThatAnEarlierReleaseAdmittedYieldNothing) {
  level_ = kYieldingLevel - 1;
  StartWithFirst();
  const std::vector<Room> kept = KeptByFirst();
  plan::Members raised = plan_.members;
  raised.level = kYieldingLevel;
  plan_ = Must(planner_->ChangeMembers(plan_, raised, 11));
  EXPECT_LT(WholeOneByOne(), kQueries - kFirst);
  EXPECT_EQ(KeptByFirst(), kept);
}

TEST_F(ArrivalTest, NothingIsYieldedToARequestThatIsNotThenWhole) {
  StartWithFirst();
  const std::vector<Room> kept = KeptByFirst();
  std::vector<Change> changes;
  for (const query::Query& query : std::span(queries_).subspan(kFirst)) {
    changes.push_back({query.name, query});
    const query::Query more = query::CompileBody(
        fmt::format("packets | filter frame.len > {} | reduce n = count() by ip.src",
                    changes.size()),
        fmt::format("more_{}", changes.size()));
    changes.push_back({more.name, more});
  }
  plan_ = planner_->Admit(plan_, changes, 12).plan;
  EXPECT_GT(plan_.queries.size(), kFirst);
  EXPECT_EQ(KeptByFirst(), kept);
}

class SeveralRequestsTest : public PlannerTest {
 protected:
  // They must fit as one request.
  void AddOneByOne(int64_t register_bits_per_stage) {
    config_.limits.register_bits_per_stage = register_bits_per_stage;
    std::vector<query::Query> queries;
    queries.reserve(64);
    for (int i = 0; i < 64; ++i)
      queries.push_back(Syns(fmt::format("q{}", i), fmt::format("{}.0.0.0/6", 4 * i)));
    ASSERT_EQ(std::ranges::count(Start(queries), Kind::kRefused, &Verdict::kind), 0);
    Start({});
    for (const query::Query& query : queries) Add(query, 12);
  }
};

TEST_F(SeveralRequestsTest, QueriesThatFitTogetherWithRoomToSpareAlsoFit) {
  AddOneByOne(6'000);
  EXPECT_EQ(plan_.queries.size(), 64);
}

TEST_F(SeveralRequestsTest, KnownBugQueriesThatFitTogetherAlsoFitInSeveralRequests) {
  AddOneByOne(4'500);
  KNOWN_BUG(EXPECT_EQ(plan_.queries.size(), 64));
}

// A run that is given up for want of CPU time reports no tuples, and is not throttled.
TEST_F(PlannerTest, KnownBugANewcomerThatNeverGetsCpuTimeIsMovedOrMadeCoarse) {
  Start({NewHosts("older")});
  ASSERT_EQ(Add(NewHosts("newest"), 12).kind, Kind::kAdmitted);
  const uint32_t owner = Find("newest").owner;
  for (Window window = 14; window < 40; ++window) {
    planner_->Observe("newest", 1, window, {});
    plan_ = planner_->Replan(plan_).value_or(plan_);
  }
  KNOWN_BUG(EXPECT_TRUE(Find("newest").IsCoarse() || Find("newest").owner != owner));
}

TEST_F(PlannerTest, QueriesThatReadTheSamePacketsGetDifferentOwners) {
  config_.stream_nodes = 3;
  Start({EveryHost("heavy"), Syns("a", "10.0.0.0/8", 100)});
  Add(Syns("b", "10.0.0.0/8", 200), 12);
  Add(Syns("c", "10.0.0.0/8", 300), 12);
  EXPECT_THAT((std::array{Find("a").owner, Find("b").owner, Find("c").owner}),
              testing::UnorderedElementsAre(0, 1, 2));
}

TEST_F(PlannerTest, FreedRoomMakesACoarseQueryWhole) {
  LimitBudgetTo(2.5);
  Start({EveryHost("a"), EveryHost("b")});
  Add(EveryHost("c"), 12);
  EXPECT_FALSE(planner_->Replan(plan_));
  Remove("a", 13);
  plan_ = planner_->Replan(plan_).value();
  EXPECT_FALSE(Find("c").coarse);
}

TEST_F(PlannerTest, LargeNewcomersLeaveRoomForASurgeUntilReservationsAreFreed) {
  LimitBudgetTo(3, &Capacity::reserved);
  Start({EveryHost("a")});
  EXPECT_EQ(Add(EveryHost("b"), 12).kind, Kind::kAdmitted);
  const Verdict third = Add(EveryHost("c"), 12);
  EXPECT_EQ(third.kind, Kind::kCoarse);
  EXPECT_THAT(third.why, HasSubstr("it is whole in the windows that have tuples to spare"));
  EXPECT_FALSE(Find("c").coarse) << "its tables are whole";
  EXPECT_LT(Find("c").reservation, Find("b").reservation / 4);
  EXPECT_EQ(Add(Syns("small", "192.0.2.0/24"), 12).kind, Kind::kAdmitted);
  EXPECT_FALSE(planner_->Replan(plan_));

  Remove("a", 13);
  plan_ = planner_->Replan(plan_).value();
  EXPECT_FALSE(Find("c").IsCoarse());
  EXPECT_EQ(Find("c").reservation, Find("b").reservation);
}

TEST_F(PlannerTest, ANewVersionThatTakesNoMoreStaysWholeInAFullCluster) {
  LimitServedTo(2.5);
  Start({EveryHost("a"), EveryHost("b")});
  const int64_t trained = Find("a").reservation;
  for (Window window = 10; window < 16; ++window) {
    for (const char* name : {"a", "b"})
      planner_->Observe(name, 1, window, {.tuples = trained / 2, .exact = true});
  }
  plan_ = planner_->Replan(plan_).value();
  const int64_t reserved = Find("a").reservation;
  ASSERT_LT(reserved, trained);

  const std::string taps = wire::Encode(Find("a").taps);
  query::Query labelled = EveryHost("a");
  labelled.labels = {{"team", "noc"}};
  EXPECT_EQ(Add(labelled, 20).kind, Kind::kAdmitted);
  EXPECT_EQ(Find("a").version, 2);
  EXPECT_EQ(Find("a").labels, labelled.labels);
  EXPECT_EQ(Find("a").reservation, reserved);
  EXPECT_EQ(wire::Encode(Find("a").taps), taps);
  EXPECT_EQ(Add(labelled, 21).kind, Kind::kUnchanged);

  const auto renamed_column = query::CompileBody("packets | reduce m = count() by ip.dst", "b");
  EXPECT_EQ(Add(renamed_column, 21).kind, Kind::kAdmitted);
  EXPECT_EQ(Find("b").reservation, reserved);
  EXPECT_EQ(Add(EveryHost("c"), 22).kind, Kind::kCoarse);
}

TEST_F(PlannerTest, ARefusedReplacementLeavesTheOldVersionRunning) {
  config_.limits.parsed_field_bits = 64;
  Start({Syns("q", "10.0.0.0/8")});
  const Verdict verdict = Add(
      query::CompileBody("packets | filter ipv6.dst in 2001:db8::/32 | reduce n = count()"), 12);
  EXPECT_EQ(verdict.kind, Kind::kRefused);
  EXPECT_THAT(verdict.why, HasSubstr("parsed_field_bits"));
  EXPECT_EQ(Find("q").version, 1);
  EXPECT_EQ(Find("q").last_window, kNever);
}

TEST_F(PlannerTest, TooFewUnitsRefuseSomeQueriesWithAReason) {
  config_.limits.stages = 5;
  config_.limits.stateful_per_stage = 2;
  for (const bool solver : {true, false}) {
    config_.levers.solver = solver;
    for (const Verdict& verdict : Start(Must(query::Compile(query::StockSources())))) {
      EXPECT_EQ(verdict.why.empty(), verdict.kind == Kind::kAdmitted) << verdict.name;
      EXPECT_FALSE(verdict.why.starts_with(";")) << verdict.name;
    }
    EXPECT_GT(plan_.queries.size(), 4);
    EXPECT_LT(plan_.queries.size(), 32);
  }
}

TEST_F(PlannerTest, ABaselineRefusesWhatItCannotAfford) {
  config_.budget = 8'000;
  EXPECT_EQ(Start({Syns("q", "0.0.0.0/0")})[0].kind, Kind::kAdmitted);
  config_.strategy = Strategy::kAllStream;
  EXPECT_EQ(Start({Syns("q", "0.0.0.0/0")})[0].kind, Kind::kRefused);
}

TEST_F(PlannerTest, APlanWithoutAQuerysTableCannotRun) {
  Start({EveryHost("a")});
  const program::Program before = plan_.program;
  Add(Syns("b", "10.0.0.0/8"), 12);
  EXPECT_EQ(CheckRunnable(plan_, config_), absl::OkStatus());
  plan_.program = before;
  EXPECT_THAT(CheckRunnable(plan_, config_).ToString(), HasSubstr("b has no table"));
}

TEST_F(PlannerTest, ExplainsTheSplit) {
  Start({Syns("q", "10.0.0.0/8")});
  EXPECT_THAT(
      planner_->Explain(plan_, Find("q")),
      testing::AllOf(HasSubstr("count() by ip.dst"), HasSubstr("10.0.0.0/8"), HasSubstr("(totals)"),
                     HasSubstr("filter n > 100"), HasSubstr("expected")));
}

}  // namespace
}  // namespace needlepoint::allocate
