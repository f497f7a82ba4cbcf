// What a running query keeps of the tuples, whatever happens around it.
#include "allocate/reservations.h"

#include <gtest/gtest.h>

#include "allocate/budget.h"
#include "allocate/planner.h"
#include "base/known_bug.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

constexpr int64_t kOldTuples = 2'000;  // Of the 3,000 that may be reserved.

query::Query Hosts(const std::string& name, int threshold = 9) {
  return query::CompileBody(
      fmt::format("packets | reduce n = count() by ip.dst | filter n > {}", threshold), name);
}

fetch::Usage Exact(int64_t tuples) { return {.tuples = tuples, .exact = true}; }

TEST(ReserveFirst, AShortQueryMayUseWhatALongOneLeavesIdle) {
  Network network;
  network.topology = MakeTopology(network.config, {"ams-1", "fra-1"});
  const int64_t served = ServedTuples(network);
  const auto reserve = [&](const std::string& every) {
    const std::string text =
        "query sums " + every +
        " { packets | reduce n = count() by ip.proto }"
        "query hosts { packets | reduce n = count() by ip.dst | filter n > 9 }";
    std::vector<AllocatedQuery> queries = Planner::Create(network.config, network.topology, {})
                                              ->Start(Must(query::Compile({{"t", text}})), 0, 1)
                                              .plan.queries;
    std::ranges::sort(queries, {}, &AllocatedQuery::name);
    for (AllocatedQuery& query : queries)
      query.expected_tuples = query.reservation =
          query.name == "sums" ? served / 2 : served * 3 / 4;
    ReserveFirst(queries, network);
    EXPECT_EQ(queries[1].reservation, served / 2);
    EXPECT_LE(Reserved(queries), served);
    return queries[0];
  };
  EXPECT_FALSE(reserve("every 1m").fallback);
  EXPECT_TRUE(reserve("every 6s").fallback);
  EXPECT_TRUE(reserve("").fallback);
}

// An untrained cluster, whose one query has run for a while.
class ReservationsTest : public testing::Test {
 protected:
  ReservationsTest() {
    config_.stream_nodes = 2;
    config_.budget = 8'000;
    planner_ = Planner::Create(config_, MakeTopology(config_, {"ams-1", "fra-1"}), {});
    plan_ = planner_->Start({Hosts("old")}, window_, 1).plan;
    plan_.members.level = 2;
    Run(40, Exact(kOldTuples));
    reserved_ = Old().reservation;
    EXPECT_GT(reserved_, kOldTuples);
  }

  void Run(int windows, const fetch::Usage& of_old, const fetch::Usage& of_later = {}) {
    for (; windows > 0; --windows, ++window_) {
      for (const AllocatedQuery& query : plan_.queries) {
        planner_->Observe(query.name, query.version, window_,
                          query.name == "old" ? of_old : of_later);
      }
      plan_ = planner_->Replan(plan_).value_or(plan_);
    }
  }
  void Add(const query::Query& query) {
    plan_ = planner_->Admit(plan_, {{query.name, query}}, window_).plan;
  }
  void AddLater(int count) {
    for (int i = 0; i < count; ++i) Add(Hosts(fmt::format("later_{}", i)));
  }
  const AllocatedQuery& Old() const {
    return *std::ranges::find(plan_.queries, "old", &AllocatedQuery::name);
  }
  int64_t WholeLater() const {
    return std::ranges::count_if(plan_.queries, std::not_fn(&AllocatedQuery::IsCoarse)) - 1;
  }
  fetch::Usage Counting(uint64_t packets) const {
    fetch::Usage usage = Exact(kOldTuples);
    usage.leaves = {{.tap = Old().taps[0].id,
                     .measured = true,
                     .packets = packets,
                     .cell_volume = packets,
                     .busiest_packets = packets,
                     .busiest_entries_used = 99'999}};
    return usage;
  }

  Config config_;
  std::unique_ptr<Planner> planner_;
  Allocation plan_;
  Window window_ = 10;
  int64_t reserved_ = 0;
};

TEST_F(ReservationsTest, WindowsThatLackASwitchLowerNeitherTuplesNorCells) {
  Run(20, Counting(30'000));
  const int64_t cells = Old().taps[0].need.cells;
  fetch::Usage blind = Counting(10);
  blind.tuples = 0;
  blind.lacked_switch = true;
  Run(40, blind);
  EXPECT_EQ(Old().reservation, reserved_);
  EXPECT_EQ(Old().taps[0].need.cells, cells);
}

TEST_F(ReservationsTest, ThrottledWindowsLowerNoReservation) {
  Run(40, {.throttled = true});
  EXPECT_GE(Old().reservation, reserved_);
}

TEST_F(ReservationsTest, AQueryRegainsWhatLaterOnesTookInALull) {
  Run(40, Exact(0));
  ASSERT_LT(Old().reservation, 100);
  AddLater(10);
  Run(40, Exact(0), Exact(230));
  ASSERT_GT(Reserved(plan_.queries), 2'500);
  Run(100, {.throttled = true}, Exact(230));
  EXPECT_GE(Old().reservation, reserved_);
  EXPECT_EQ(WholeLater(), 10);
}

TEST_F(ReservationsTest, TheOldestRegainsItsReservationWhileNewerOnesAreWithheld) {
  const auto set_share = [&](int64_t share) {
    plan_.members.share = share;
    plan_ = planner_->Admit(plan_, {}, window_).plan;
  };
  set_share(20'000);
  AddLater(10);
  Run(40, Exact(kOldTuples), Exact(600));
  set_share(4'000);
  ASSERT_GT(plan_.queries.back().withheld, 0);
  for (const bool edited : {false, true}) {
    Run(40, Exact(0), Exact(600));
    ASSERT_LT(Old().reservation, 100);
    if (edited) Add(Hosts("old", 10));
    Run(40, Exact(kOldTuples), Exact(600));
    EXPECT_GE(Old().reservation, kOldTuples) << edited;
  }
}

TEST_F(ReservationsTest, EditsOfOlderQueriesLeaveALaterOneItsReservation) {
  Run(40, Exact(0));
  AddLater(8);
  Run(20, Exact(0), Exact(0));
  Add(Hosts("steady"));
  std::map<std::string, int64_t> usage = {{"steady", 500}};
  const auto reservation_of_steady = [&] {
    for (int i = 0; i < 40; ++i, ++window_) {
      for (const AllocatedQuery& query : plan_.queries)
        planner_->Observe(query.name, query.version, window_, Exact(usage[query.name]));
      plan_ = planner_->Replan(plan_).value_or(plan_);
    }
    return std::ranges::find(plan_.queries, "steady", &AllocatedQuery::name)->reservation;
  };
  int64_t least = reservation_of_steady();
  ASSERT_GE(least, 500);
  for (int i = 7; i >= 0; --i) {
    Add(Hosts(fmt::format("later_{}", i), 5));
    usage[fmt::format("later_{}", i)] = kOldTuples;
    least = std::min(least, reservation_of_steady());
  }
  EXPECT_GE(least, 500);
}

TEST_F(ReservationsTest, EditsKeepTheReservationAndTheCellsThatWereLearned) {
  Run(20, Counting(30'000));
  const int64_t cells = Old().taps[0].need.cells;
  for (const int threshold : {10, 9}) {
    Add(Hosts("old", threshold));
    EXPECT_EQ(Old().reservation, reserved_);
    EXPECT_GT(Old().taps[0].need.cells, cells * 3 / 4);
  }
}

TEST_F(ReservationsTest, UnpricedNewcomersStayWholeOnlyAsFarAsTheirUsageFits) {
  AddLater(8);
  ASSERT_EQ(WholeLater(), 8);
  Run(4, Exact(kOldTuples), Exact(250));
  EXPECT_EQ(WholeLater(), 2);
  Run(40, Exact(kOldTuples), Exact(250));
  EXPECT_EQ(WholeLater(), 2);
  for (const AllocatedQuery& query : plan_.queries)
    EXPECT_TRUE(query.IsLate() || query.reservation > 250) << query.name;

  Run(40, Exact(kOldTuples), {.tuples = 5'000, .throttled = true});
  EXPECT_EQ(WholeLater(), 2) << "an attack makes no query coarse once it has been measured";
  EXPECT_EQ(Old().reservation, reserved_);
}

TEST_F(ReservationsTest, KnownBugUnpricedFirstQueriesStayWholeOnlyAsFarAsTheirUsageFits) {
  plan_ = planner_->Start({Hosts("old"), Hosts("b"), Hosts("c"), Hosts("d")}, window_, 1).plan;
  plan_.members.level = 2;
  constexpr int64_t kEach = 5'000;
  ASSERT_GT(2 * kEach, ServedTuples(config_, 2));
  Run(40, Exact(kEach), {.tuples = kEach / 3, .throttled = true});
  KNOWN_BUG(EXPECT_LT(WholeLater(), 3));
}

TEST_F(ReservationsTest, UnpricedNewcomersThatAreNeverServedAreLateUntilTheyAre) {
  AddLater(8);
  Run(20, Exact(kOldTuples), {.throttled = true});
  EXPECT_EQ(WholeLater(), 0);
  Run(30, Exact(kOldTuples), Exact(10));
  EXPECT_EQ(WholeLater(), 8);
}

}  // namespace
}  // namespace needlepoint::allocate
