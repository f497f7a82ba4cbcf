#include "bounds/lookup.h"

#include <gtest/gtest.h>

#include "base/must.h"
#include "query/parse_table.h"

namespace needlepoint::bounds {
namespace {

// Such as "5..9", with "?" if there may be no match.
std::string LimitsWithin(const query::Table& table, const std::string& prefix) {
  const std::vector keys = {Bound::Within(*ParsePrefix(prefix))};
  const TableMatches matches(table, keys);
  if (matches.Exist() == Truth::kFalse) return "none";
  Work work;
  const Bound limit = matches.ValueOf(1, {}, work);
  EXPECT_EQ(limit.MayBeAbsent(), matches.Exist() == Truth::kMaybe);
  return fmt::format("{}..{}{}", limit.low(), limit.high(), limit.MayBeAbsent() ? "?" : "");
}

TEST(Lookup, KeysInDoubtGetEveryRowThatTheyOverlap) {
  const char* csv =
      "prefix,most\n10.0.0.0/8,50\n10.1.0.0/16,5\n10.1.255.255/32,900\n11.0.0.0/8,1\n::/0,7\n";
  const query::TableRef table = Must(query::ParseTable("t.csv", csv, {"prefix"})).table;
  EXPECT_EQ(LimitsWithin(*table, "0.0.0.0/0"), "1..900?");
  EXPECT_EQ(LimitsWithin(*table, "10.0.0.0/8"), "5..900");
  EXPECT_EQ(LimitsWithin(*table, "10.1.128.0/17"), "5..900");
  EXPECT_EQ(LimitsWithin(*table, "10.1.0.0/17"), "5..5");
  EXPECT_EQ(LimitsWithin(*table, "10.2.0.0/16"), "50..50");
  EXPECT_EQ(LimitsWithin(*table, "12.0.0.0/8"), "none");
  EXPECT_EQ(LimitsWithin(*table, "a00::/8"), "7..7");
}

TEST(Lookup, ALargeTableLeavesOutNoRowAtTheEdgeOfABlock) {
  std::string csv = "prefix,most\n9.0.0.0/8,-1\n";
  for (int i = 0; i < 4096; ++i) csv += fmt::format("10.{}.{}.0/24,{}\n", i / 256, i % 256, i);
  const query::TableRef table = Must(query::ParseTable("t.csv", csv, {"prefix"})).table;
  EXPECT_EQ(LimitsWithin(*table, "10.4.0.0/14"), "1024..2047?");
  EXPECT_EQ(LimitsWithin(*table, "10.0.0.0/8"), "0..4095?");
}

}  // namespace
}  // namespace needlepoint::bounds
