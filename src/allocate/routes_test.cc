// Queries that look up the prefixes of many customers.
#include <gtest/gtest.h>

#include "allocate/test_cluster.h"
#include "base/wire.h"
#include "program/direct_routes.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

query::Query BytesByCustomer(int customers) {
  std::string csv = "prefix,customer\n";
  for (int i = 0; i < customers; ++i)
    csv += fmt::format("100.{}.{}.0/24,c{}\n", i / 256, i % 256, i);
  const std::string text = fmt::format(R"(table t from "t.csv" by prefix;
      query usage_{} every 30s {{
        packets | lookup t on net.dst | reduce bytes = sum(net.len) by customer }})",
                                       customers);
  return Must(query::Compile({query::WithTable({"test.npq", text}, "t.csv", csv)})).front();
}

class RoutesTest : public testing::Test {
 protected:
  Allocation Start(uint32_t level, const std::vector<query::Query>& queries) const {
    return planner_->StartWith(MembersAt(level, topology_, {}), queries, 0, 1).plan;
  }

  const Topology topology_ = split::SmallScenario(100, 1)->traffic().topology;
  const std::unique_ptr<Planner> planner_ = Planner::Create({}, topology_, {});
};

TEST_F(RoutesTest, WithoutTrainingEachCustomerHasACounter) {
  const Allocation plan = Start(program::kDirectRoutesLevel, {BytesByCustomer(40'000)});
  EXPECT_FALSE(plan.queries.at(0).IsCoarse());
  const program::Table& table = plan.program.tables.at(0);
  EXPECT_TRUE(HasDirectRoutes(table));
  EXPECT_EQ(table.region_keys.size(), 40'001);  // One is for all other addresses.
  EXPECT_EQ(CheckRunnable(plan, {}), absl::OkStatus());
}

TEST_F(RoutesTest, SwitchesOfAnEarlierLevelGetNoDirectRoutesAndKeepTheirLongTables) {
  const Allocation before = Start(program::kDirectRoutesLevel - 1, {BytesByCustomer(4'000)});
  ASSERT_GE(before.program.tables.at(0).routes.size(), 4'000);
  EXPECT_FALSE(before.program.tables[0].direct_routes);

  const Allocation raised = Must(
      planner_->ChangeMembers(before, MembersAt(program::kDirectRoutesLevel, topology_, {}), 3));
  const query::Query more = BytesByCustomer(10'000);
  const Allocation after = planner_->Admit(raised, {{more.name, more}}, 4).plan;
  EXPECT_EQ(wire::Encode(after.queries.at(0).long_tables),
            wire::Encode(before.queries[0].long_tables));
  EXPECT_TRUE(HasDirectRoutes(after.queries.at(1).long_tables.at(0).tables[0]));
  EXPECT_EQ(CheckRunnable(after, {}), absl::OkStatus());
}

// Wide ones would take the metadata that the rows for zooming need.
TEST_F(RoutesTest, OnlyCachesOfNarrowPairsKeepTheLatest) {
  const auto keeps = [&](uint32_t level, const std::string& ip) {
    const query::Query query = query::CompileBody(fmt::format(
        "packets | distinct {0}.dst, {0}.src | reduce n = count() by {0}.dst | filter n > 500",
        ip));
    return Start(level, {query}).program.tables.at(0).keeps_latest_pairs.has_value();
  };
  EXPECT_TRUE(keeps(program::kPairCacheLevel, "ip"));
  EXPECT_FALSE(keeps(program::kPairCacheLevel, "ipv6"));
  EXPECT_FALSE(keeps(program::kPairCacheLevel - 1, "ip"));
}

}  // namespace
}  // namespace needlepoint::allocate
