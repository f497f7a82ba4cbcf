#include "allocate/long_tables.h"

#include <gtest/gtest.h>

#include "allocate/planner.h"
#include "base/wire.h"
#include "program/periods.h"
#include "query/test_queries.h"

namespace needlepoint::allocate {
namespace {

class LongTablesTest : public testing::Test {
 protected:
  Verdict Add(const std::string& head, Window from, int threshold = 100, int64_t results = 0) {
    const query::Query query = query::CompileText(
        fmt::format("query {} {{ packets | reduce n = count() by ip.dst | filter n > {} pps }}",
                    head, threshold))[0];
    return Admit({{query.name, query, results}}, from).at(0);
  }

  std::vector<Verdict> Admit(const std::vector<Change>& changes, Window from) {
    Decision decision = planner_->Admit(plan_, changes, from);
    plan_ = Must(wire::Decode<Allocation>(wire::Encode(decision.plan)));
    EXPECT_EQ(program::Check(plan_.program, config_.limits, config_.window_length),
              absl::OkStatus());
    return decision.verdicts;
  }

  uint64_t LongLayout() const { return wire::Fingerprint(program::LongTablesOf(plan_.program)); }

  const Config config_;
  const std::unique_ptr<Planner> planner_ =
      Planner::Create(config_, MakeTopology(config_, {"a", "b"}), {});
  Allocation plan_ = planner_->Start({}, 100, 1).plan;
};

TEST_F(LongTablesTest, TheFirstResultIsOfTheFirstWholePeriod) {
  EXPECT_EQ(Add("a every 1m", 100).first_window, 119);
  EXPECT_EQ(Add("b every 1m", 101, 100, /*results=*/2).first_window, 139);
  EXPECT_EQ(plan_.queries[1].last_window, 159);
  EXPECT_EQ(plan_.queries[0].split.leaves[0].threshold, bounds::Threshold(0, 6'000));
  EXPECT_EQ(Add("c every 10s", 101).kind, Verdict::Kind::kRefused);
}

TEST_F(LongTablesTest, TheOldVersionEndsItsPeriod) {
  Add("a every 1m", 100);
  EXPECT_EQ(Add("a every 1m", 125, 200).first_window, 159);
  EXPECT_EQ(plan_.queries[0].last_window, 139);
  EXPECT_EQ(plan_.program.tables.size(), 2);
  EXPECT_EQ(Add("a every 2m", 140, 200).version, 3);
  EXPECT_EQ(plan_.queries[0].last_window, 159);
  EXPECT_EQ(plan_.queries[1].first_window, 199);
}

TEST_F(LongTablesTest, OtherQueriesComeAndGoAndLeaveItsTableAsItIs) {
  Add("a every 1m", 100);
  const uint64_t layout = LongLayout();
  for (int i = 0; i < 20; ++i) {
    Add(fmt::format("q{}", i), 101 + i, 10 + i);
    Admit({{fmt::format("q{}", i / 2)}}, 101 + i);
    EXPECT_EQ(LongLayout(), layout);
  }
}

TEST_F(LongTablesTest, AnOutgrownTableIsLaidOutAnewOnlyWhenAPeriodStarts) {
  Add("a every 1m", 100);
  const uint64_t layout = LongLayout();
  const uint32_t cells = CellsOf(plan_.program.tables[0], plan_.program.views[0]);
  planner_->Observe("a", 1, 119,
                    {.leaves = {{.tap = plan_.queries[0].taps[0].id,
                                 .measured = true,
                                 .packets = 12'000'000,
                                 .cell_volume = 12'000'000,
                                 .busiest_packets = 8'000'000,
                                 .busiest_entries_used = 99'999,
                                 .crowded_cells = 100}}});
  plan_ = planner_->Replan(plan_).value();
  Admit({}, 139);
  EXPECT_EQ(LongLayout(), layout);
  Admit({}, 140);
  EXPECT_GT(CellsOf(plan_.program.tables[0], plan_.program.views[0]), 2 * cells);
}

TEST_F(LongTablesTest, AnOlderQueryTakesBackWhatLongTablesWereLentWhenTheirPeriodEnds) {
  Add("a", 100);
  for (int i = 0; i < 20; ++i) Add(fmt::format("q{} every 1m", i), 100, 10 + i);
  const uint64_t layout = LongLayout();
  const uint64_t tap = plan_.queries[0].taps[0].id;
  const Room kept = plan_.queries.back().taps[0].kept;
  const auto cells_after_growth = [&](Window first, Window last) {
    for (Window window = first; window <= last; ++window) {
      planner_->Observe("a", 1, window,
                        {.leaves = {{.tap = tap,
                                     .measured = true,
                                     .packets = 24'000'000,
                                     .cell_volume = 24'000'000,
                                     .busiest_packets = 16'000'000,
                                     .busiest_entries_used = 999'999}}});
      plan_ = planner_->Replan(plan_).value_or(plan_);
    }
    const auto view = std::ranges::find(plan_.program.views, tap, &program::View::tap);
    return CellsOf(plan_.program.tables[view->table], *view);
  };
  const uint32_t in_mid_period = cells_after_growth(101, 119);
  EXPECT_EQ(LongLayout(), layout);
  Admit({}, 120);
  EXPECT_GT(cells_after_growth(120, 125), in_mid_period * 5 / 4);
  EXPECT_EQ(plan_.queries.back().taps[0].kept, kept);
}

}  // namespace
}  // namespace needlepoint::allocate
