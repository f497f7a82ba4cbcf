// What running queries keep when a switch joins that their filters match, or a stream node joins.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocate/planner.h"
#include "allocate/reservations.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

class JoinTest : public testing::Test {
 protected:
  void Start(int queries, const std::string& settings = "") {
    const auto scenario = split::SmallScenario(200'000, 2, settings);
    planner_ = Planner::Create(scenario->config(), scenario->traffic().topology,
                               scenario->SampleTraining(300'000));
    std::vector<query::Query> all;
    for (int i = 0; i < queries; ++i) {
      all.push_back(Busy(fmt::format(R"(switch contains "switch" and ip.ttl > {})", i), i));
    }
    plan_ = planner_->Start(all, 0, 1).plan;
    ASSERT_EQ(plan_.queries.size(), queries);
  }

  static query::Query Busy(const std::string& test, int number) {
    return query::CompileBody(
        fmt::format("packets | filter {} | reduce n = count() by ip.dst | filter n > 1000", test),
        fmt::format("q{}", number));
  }

  absl::StatusOr<Allocation> Join() {
    plan::Members members = plan_.members;
    members.topology.switches.push_back({"switch-5", 0});
    members.switches.push_back({"h:1", {{5}}});
    return planner_->ChangeMembers(plan_, members, 5);
  }

  static constexpr char kFourStreamNodes[] = "[stream]\nnodes = 4\nbudget = 4_000";
  static constexpr Window kReturn = 50;

  Allocation WithTwoStreamNodesGone() {
    plan::Members members = plan_.members;
    for (const int id : {2, 3}) members.streams[id].terms = {{0, 4}};
    return Must(planner_->ChangeMembers(plan_, members, 5));
  }

  // They serve from kReturn on.
  Allocation WithTwoStreamNodesBack(const Allocation& smaller, Window from) {
    plan::Members members = smaller.members;
    for (const int id : {2, 3}) members.streams[id].terms.push_back({kReturn});
    return Must(planner_->ChangeMembers(smaller, members, from));
  }

  // Of the first switches, by name, which compiles as the filter above does until one joins.
  static constexpr char kListed[] =
      R"(switch in {"switch-1", "switch-2", "switch-3", "switch-4"} and ip.ttl > 0)";

  static void ExpectATapForEach(const Allocation& plan) {
    ASSERT_EQ(plan.queries.size(), 2);
    EXPECT_NE(plan.queries[0].taps.at(0).id, plan.queries[1].taps.at(0).id);
  }

  std::unique_ptr<Planner> planner_;
  Allocation plan_;
};

TEST_F(JoinTest, QueriesThatWereCutToFitStillFit) {
  Start(10, "[switch]\nregister_bits_per_stage = 300_000");
  EXPECT_EQ(Join().status(), absl::OkStatus());
}

TEST_F(JoinTest, AQueryKeepsItsPinsAndWhatWasLearntOfIt) {
  Start(1);
  Tap& before = plan_.queries[0].taps.at(0);
  before.load.crowding = 4;
  const Allocation joined = Must(Join());
  const Tap& after = joined.queries[0].taps.at(0);
  EXPECT_NE(after.source.shape.match, before.source.shape.match);
  EXPECT_EQ(after.id, before.id);
  EXPECT_EQ(after.load.crowding, 4);
  EXPECT_NE(joined.program.views.at(0).id, plan_.program.views.at(0).id);
}

TEST_F(JoinTest, ALaterVersionThatCountsWhatItUsedToHasItsOwnTap) {
  Start(1);
  Change change{"q0", Busy(kListed, 0)};
  change.not_before = 20;
  ExpectATapForEach(planner_->Admit(Must(Join()), {change}, 6).plan);
}

TEST_F(JoinTest, TwoVersionsThatNoLongerCountTheSameGetATapEach) {
  Start(1);
  Change change{"q0", Busy(kListed, 0)};
  change.not_before = 20;
  plan_ = planner_->Admit(plan_, {change}, 1).plan;
  ExpectATapForEach(Must(Join()));
}

TEST_F(JoinTest, ReservationsThatShrankWithTheStreamNodesGrowBackWithThem) {
  Start(4, kFourStreamNodes);
  ASSERT_TRUE(std::ranges::none_of(plan_.queries, &AllocatedQuery::IsCoarse));
  const int64_t reserved = Reserved(plan_.queries);
  const Allocation smaller = WithTwoStreamNodesGone();
  ASSERT_LT(Reserved(smaller.queries), reserved * 7 / 8);

  EXPECT_EQ(Reserved(WithTwoStreamNodesBack(smaller, 10).queries), Reserved(smaller.queries));
  EXPECT_EQ(Reserved(WithTwoStreamNodesBack(smaller, kReturn).queries), reserved);
}

TEST_F(JoinTest, ReservationsGrowBackAfterAScheduledJoin) {
  Start(4, kFourStreamNodes);
  const Allocation scheduled = WithTwoStreamNodesBack(WithTwoStreamNodesGone(), 10);
  const Allocation joined = planner_->Admit(scheduled, {}, kReturn).plan;
  EXPECT_EQ(Reserved(planner_->Replan(joined).value_or(joined).queries), Reserved(plan_.queries));
}

TEST_F(JoinTest, ReservationsOfFallbacksGrowBackWithTheStreamNodes) {
  Start(20, kFourStreamNodes);
  const auto for_fallbacks = [](Allocation plan) {
    std::erase_if(plan.queries, [](const AllocatedQuery& query) { return !query.fallback; });
    return Reserved(plan.queries);
  };
  ASSERT_GT(for_fallbacks(plan_), 0);
  EXPECT_EQ(for_fallbacks(WithTwoStreamNodesBack(WithTwoStreamNodesGone(), kReturn)),
            for_fallbacks(plan_));
}

}  // namespace
}  // namespace needlepoint::allocate
