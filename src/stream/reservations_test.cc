// A result that takes no more than its reservation is never throttled.
#include "plan/intake.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class ReservedResults : public Rig {
 protected:
  static plan::PlannedQuery Taking(int64_t tuples, int64_t reservation, std::string name,
                                   uint32_t owner = 0, int64_t switches = 4) {
    plan::PlannedQuery query = Query(std::move(name), owner, tuples / switches);
    query.expected_tuples = tuples;
    query.reservation = reservation;
    return query;
  }

  int64_t Degraded(const std::string& name, int windows) {
    time_.RunUntil(Close(kFirst + windows + 1));
    const std::vector<Delivery> results = Results(name);
    EXPECT_GE(results.size(), windows);
    return std::ranges::count(results, false, &Delivery::exact);
  }
};

// The tuples of the large result, and of each light one.
class BesideUnreservedResults : public ReservedResults,
                                public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(BesideUnreservedResults, ALargeOneIsLeftTimeToFinish) {
  const auto [large, light] = GetParam();
  cluster_.config.budget = 1'200;
  std::vector queries = {Taking(large, large * 7 / 6, "oldest")};
  for (int i = 0; i < (2'520 - large * 7 / 6) / 390; ++i)
    queries.push_back(Taking(320, 390, fmt::format("reserved_{}", i)));
  const size_t reserved = queries.size();
  Publish(kFirst, queries);
  for (int i = 0; i < 2'000 / light; ++i)
    queries.push_back(Taking(light, 0, fmt::format("withheld_{}", i)));
  Publish(kFirst + 5, queries);
  Launch(1, 4);
  for (size_t i = 0; i < reserved; ++i) EXPECT_EQ(Degraded(queries[i].name, 15), 0) << i;
  int64_t served = 0;
  for (size_t i = reserved; i < queries.size(); ++i)
    served += light * std::ranges::count(Results(queries[i].name), true, &Delivery::exact);
  EXPECT_GE(served, 10 * 500);
}

INSTANTIATE_TEST_SUITE_P(Sizes, BesideUnreservedResults,
                         testing::Combine(testing::Values(800, 1'200, 2'000),
                                          testing::Values(80, 200, 320, 560)));

// When the zone is lost, in milliseconds after a close, and the bystander's tuples.
class WhenAZoneIsLost : public ReservedResults,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(WhenAZoneIsLost, ItsResultsGoBeforeTheFloodsOfOtherNodes) {
  const auto [lost_at, tuples] = GetParam();
  cluster_.config.budget = 6'000;
  std::vector queries = {Taking(tuples, tuples * 7 / 6, "bystander")};
  for (uint32_t i = 0; i < 9; ++i) {
    queries.push_back(Taking(256, 300, fmt::format("hit_{}", i), i % 3));
    queries.back().split.leaves[0].tap = kDivisible;
  }
  Publish(kFirst, queries);
  for (size_t i = 1; i < queries.size(); ++i)
    queries[i].split.leaves[0].view = i <= 3 ? 6'400 : 192;
  Publish(kFirst + 2, queries);
  Launch(3, 4);
  time_.RunUntil(Close(kFirst + 5) + lost_at * kMillisecond);
  hosts_[0].process.reset();
  EXPECT_EQ(Degraded("bystander", 10), 0);
}

INSTANTIATE_TEST_SUITE_P(Moments, WhenAZoneIsLost,
                         testing::Combine(testing::Values(-1'500, -300, 0, 200, 500, 900, 1'300),
                                          testing::Values(400, 900, 1'280, 1'800)));

// The reservations fit in what the two other nodes can take in.
TEST_F(ReservedResults, ALightOneIsExactWhenAFullClusterLosesAZone) {
  cluster_.config.budget = 6'000;
  std::vector queries = {Taking(700, 816, "bystander")};
  for (uint32_t i = 0; i < 9; ++i) {
    queries.push_back(Taking(256, 300, fmt::format("hit_{}", i), i % 3));
    queries.back().split.leaves[0].tap = kDivisible;
  }
  for (uint32_t i = 0; i < 12; ++i)
    queries.push_back(Taking(256, 300, fmt::format("calm_{}", i), i % 3));
  ASSERT_LT(816 + 21 * 300, plan::SureIntake(2 * 6'000, 2'000, 4));
  Publish(kFirst, queries);
  for (size_t i = 1; i <= 9; ++i) queries[i].split.leaves[0].view = i <= 3 ? 6'400 : 192;
  Publish(kFirst + 2, queries);
  Launch(3, 4);
  time_.RunUntil(Close(kFirst + 5) + 900 * kMillisecond);
  ASSERT_TRUE(std::ranges::all_of(Results("bystander"), &Delivery::exact));
  hosts_[0].process.reset();
  EXPECT_EQ(Degraded("bystander", 10), 0);
}

// The switches, and each result's tuples at one.
class AtManySwitches : public ReservedResults,
                       public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(AtManySwitches, ANodeServesAllThatThePlannerMayReserve) {
  constexpr int64_t kShare = 3'125;
  const auto [switches, each] = GetParam();
  const int64_t tuples = int64_t{each} * switches;
  cluster_.config.budget = kShare;
  std::vector<plan::PlannedQuery> queries;
  for (int64_t left = plan::SureIntake(3 * kShare, kShare, switches); left >= tuples;
       left -= tuples)
    queries.push_back(Taking(tuples, tuples, fmt::format("q{}", left), 0, switches));
  Publish(kFirst, queries);
  Launch(1, switches);
  for (const auto& query : queries) EXPECT_EQ(Degraded(query.name, 6), 0);
}

INSTANTIATE_TEST_SUITE_P(Counts, AtManySwitches,
                         testing::Combine(testing::Values(20, 100, 400), testing::Values(2, 3, 6)));

}  // namespace
}  // namespace needlepoint::stream
