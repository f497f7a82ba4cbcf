#include "split/warnings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "split/test_inputs.h"

namespace needlepoint::split {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> Warnings(const std::string& steps) {
  return WarningsFor(CompileBody("packets | " + steps));
}

TEST(Warnings, PointOutAQueryThatCanNeverGiveARow) {
  for (const char* steps :
       {"filter tcp.flags.syn | reduce n = count() by udp.dstport", "filter ip.ttl > 300",
        "filter tcp.dstport == 80 and tcp.dstport == 443",
        "filter tcp.flags & 0x12 == 0x04 | map net.dst", "filter ip.dst in 2001:db8::/32",
        "filter ip.proto == 17 and tcp.len > 0", "filter ip.ttl & 0xf0 == 1",
        "filter ip.dst in 10.0.0.0/8 | reduce n = count() by ipv6.src",
        "filter tcp.len > 0 and dns.qry.type == 1", "reduce n = count() by ip.dst | filter n == 0",
        "reduce n = count() by ip.dst | filter n > 10 | filter n < 5"}) {
    EXPECT_THAT(Warnings(steps), Contains(HasSubstr("never give a row"))) << steps;
  }
}

TEST(Warnings, PointOutATextThatNoRowOfATableHas) {
  const auto warnings = [](const std::string& steps) {
    return WarningsFor(query::CompileWithTable(
        "packets | reduce n = count() by net.dst | lookup t on net.dst | " + steps,
        "prefix,Status\n10.0.0.0/8,Active\n::/0,Reserved\n"));
  };
  for (const char* steps :
       {R"(filter Status == "active")", R"(filter n > 5 and "active" == Status)",
        R"(filter Status != "active")", R"(filter Status in {"Reserved", "ACTIVE"})",
        R"(map s = Status, n | filter s == "active")"}) {
    EXPECT_THAT(warnings(steps), Contains(HasSubstr(R"(one has "Active")"))) << steps;
  }
  for (const char* steps : {R"(filter Status == "Aktiv")", R"(filter Status in {"a", "b"})",
                            R"(filter Status contains "act")", R"(filter lower(Status) == "on")"}) {
    EXPECT_THAT(warnings(steps), Contains(HasSubstr("holds for no row"))) << steps;
  }
  for (const char* steps :
       {R"(filter Status == "Active")", R"(filter lower(Status) == "active")",
        R"(filter Status != "Gone")", R"(filter Status in {"Active", "Gone"})",
        R"(filter Status contains "serve")", R"(map Status = "x", n | filter Status == "x")"}) {
    EXPECT_THAT(warnings(steps), IsEmpty()) << steps;
  }
}

// Linux's interface numbers do go past 65,535.
TEST(Warnings, ALargeInterfaceNumberIsNotRuledOut) {
  EXPECT_TRUE(Warnings("filter in_port == 70000").empty());
}

TEST(Warnings, PointOutAnAlertThatCannotFireAtZeroTraffic) {
  for (const char* steps :
       {"reduce n = count() | filter n < 100",
        "reduce b = sum(frame.len) by switch | map switch, bits = 8 * b | filter not bits > 99"}) {
    EXPECT_THAT(Warnings(steps), ElementsAre(HasSubstr("traffic stops"))) << steps;
  }
}

TEST(Warnings, PointOutTestsThatMissWhatTheyName) {
  EXPECT_THAT(Warnings("filter ip.dst in {10.0.0.0/8, 2001:db8::/32}"),
              ElementsAre(HasSubstr("`ip.dst` is never in 2001:db8::/32. `net.dst`")));
  EXPECT_THAT(Warnings("filter suffix(dns.qry.name, 2) in {\"example.com\"}"),
              ElementsAre(HasSubstr("lower(dns.qry.name)")));
  EXPECT_THAT(Warnings("filter lower(dns.qry.name) in {\"example.com.\"}"),
              ElementsAre(HasSubstr("final dot")));
  EXPECT_THAT(Warnings("filter lower(dns.qry.name) contains \"www.\""), IsEmpty());
  EXPECT_THAT(Warnings("filter lower(dns.qry.name) == \"Example.com\""),
              ElementsAre(HasSubstr("capitals")));
  EXPECT_THAT(WarningsFor(CompileText("query q [alerts = \"no\"] { packets }")[0]),
              ElementsAre(HasSubstr("raises alerts")));
}

TEST(Warnings, PointOutKeysOfATableThatNothingMatches) {
  const auto warnings = [](const std::string& steps, const std::string& rows) {
    const query::SourceFile file{
        "a.npq", R"(table t from "t.csv" by key; query q { packets | )" + steps + "}"};
    return WarningsFor(Must(query::Compile({WithTable(file, "t.csv", "key\n" + rows)}))[0]);
  };
  for (const char* steps : {"filter ip.dst in t", "map host = ip.dst | lookup t on host"}) {
    EXPECT_THAT(warnings(steps, "10.0.0.0/8\n2001:db8::/32"),
                ElementsAre(HasSubstr("`ip.dst` is never in 2001:db8::/32")));
  }
  EXPECT_THAT(warnings("filter ip.dst in t or ipv6.dst in t", "10.0.0.0/8\n::/0"), IsEmpty());
  EXPECT_THAT(warnings("map net = prefix(ip.dst, 24) | lookup t on net", "10.0.0.0/8\n9.0.0.0/28"),
              ElementsAre(HasSubstr("`prefix(ip.dst, 24)` is never in 9.0.0.0/28")));
  EXPECT_THAT(warnings("filter lower(dns.qry.name) in t", "a.org\nExample.com"),
              ElementsAre(HasSubstr("capitals")));
  EXPECT_THAT(warnings("map name = lower(dns.qry.name) | lookup t on name", "example.com."),
              ElementsAre(HasSubstr("final dot")));
  EXPECT_THAT(warnings("filter dns.qry.name in t", "example.com"),
              ElementsAre(HasSubstr("depends on case")));
}

TEST(Warnings, LeaveSoundQueriesAlone) {
  for (const char* steps :
       {"filter switch == \"a\" and site != \"a\" | reduce n = count()",
        "filter switch contains \"a\" and switch contains \"b\"",
        "reduce n = count(), b = sum(ip.len) by ip.dst | filter n > 99 and b / n < 100",
        "reduce t = min(ip.ttl) by ip.dst | filter t < 5",
        "filter lower(dns.qry.name) contains \"example\""}) {
    EXPECT_THAT(Warnings(steps), IsEmpty()) << steps;
  }
  std::vector<query::SourceFile> stock = query::StockSources();
  stock.push_back({"own", "query q = silent_port(\"edge\", {1, 2});"});
  for (const query::Query& query : Must(query::Compile(stock))) {
    EXPECT_THAT(WarningsFor(query), IsEmpty()) << query.name;
  }
}

}  // namespace
}  // namespace needlepoint::split
