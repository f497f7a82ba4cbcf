#include "reference/customers.h"

#include <gtest/gtest.h>

#include "query/test_queries.h"

namespace needlepoint::reference {
namespace {

TEST(Customers, AreAffectedIfAnEntryMayCoverOneOfTheirAddresses) {
  const auto customers = Customers::Of(query::CompileWithTable(
      "packets | reduce n = count() by net.dst | lookup t on net.dst | filter n > most"
      " | map net.dst, customer, n",
      "prefix,customer,most\n10.0.0.0/8,outer,5\n10.1.0.0/16,inner,5\n11.0.0.0/8,inner,5\n"
      "2001:db8::/32,six,5\n"));
  ASSERT_TRUE(customers);
  EXPECT_EQ(customers->size(), 3);
  const auto affected_in = [&](const std::vector<const char*>& prefixes) {
    query::Result result;
    for (const char* prefix : prefixes)
      result.affected.push_back({.keys = {{"net.dst", Value(*ParsePrefix(prefix))}}});
    return customers->CountAffected(result);
  };
  EXPECT_EQ(affected_in({}), 0);
  EXPECT_EQ(affected_in({"12.0.0.0/8"}), 0);
  EXPECT_EQ(affected_in({"10.1.2.3", "11.0.0.1"}), 1);
  EXPECT_EQ(affected_in({"10.0.0.0/15"}), 2);
  EXPECT_EQ(affected_in({"0.0.0.0/0"}), 2);
  EXPECT_EQ(affected_in({"10.2.0.0/16", "::/0"}), 2);
  EXPECT_EQ(customers->CountAffected({.affected = {{.keys = {{"customer", Value("six")}}}}}), 1);
  EXPECT_EQ(customers->CountAffected({.affected = {{}}}), 3);
}

TEST(Customers, ARowsSizeIsItsValueOverTheLimitOfItsLongestPrefix) {
  const auto multiple = [](const std::string& output, const query::Row& row) {
    const query::Query query = query::CompileWithTable(
        "packets | reduce n = count() by net.dst | lookup t on net.dst | filter n > most | map " +
            output,
        "prefix,customer,most\n10.0.0.0/8,outer,50\n10.1.0.0/16,inner,10\n");
    const std::optional<Customers> customers = Customers::Of(query);
    return customers ? customers->MultipleOf(row, query.steps.back().columns) : -1;
  };
  EXPECT_EQ(multiple("net.dst, n", {*ParsePrefix("10.0.0.1"), int64_t{75}}), 1.5);
  EXPECT_EQ(multiple("net.dst, n", {*ParsePrefix("10.1.0.1"), int64_t{75}}), 7.5);
  EXPECT_EQ(multiple("net.dst", {*ParsePrefix("10.1.0.1")}), std::nullopt);
}

TEST(Customers, AQueryWithoutTheirTableHasNone) {
  EXPECT_FALSE(Customers::Of(query::CompileBody("packets | reduce n = count() by net.dst")));
}

}  // namespace
}  // namespace needlepoint::reference
