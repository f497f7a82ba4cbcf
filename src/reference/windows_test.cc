#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"
#include "reference/schedule.h"

namespace needlepoint::reference {
namespace {

// Window w, from 1 to 8, has w packets. Gives each result's window, and its rows' numbers.
std::string NumbersOf(const Assignment& assignment) {
  std::vector<MemoryPacket> packets;
  for (Window window = 1; window <= 8; ++window)
    packets.insert(packets.end(), window,
                   {0, window * kSecond, MakeTcp({Prefix::V4(1), Prefix::V4(2), 3, 4}, 0)});
  std::string text;
  const auto add = [&](const query::Result& result) {
    text += fmt::format(" {}:", result.window);
    for (const query::Row& row : result.rows) text += fmt::format("{},", std::get<int64_t>(row[0]));
    return absl::OkStatus();
  };
  EXPECT_TRUE(Evaluate(MemoryTraffic({{{}}, {""}}, kSecond, packets), {assignment}, {}, add).ok());
  return text;
}

Assignment OfCounts(const std::string& head, const std::string& output) {
  return {query::CompileText(
      fmt::format("query q {} {{ let x = packets | reduce n = count() | filter n > 1 pps; {} }}",
                  head, output))[0]};
}

TEST(QueryWindows, AreAlignedToUnixTimeAndNumberedByTheirLast) {
  EXPECT_EQ(NumbersOf(OfCounts("every 3s", "x")), " 2: 5:12, 8:21,");
  EXPECT_EQ(NumbersOf(OfCounts("every 4s", "previous(x)")), " 3: 7:6,");
}

TEST(QueryWindows, EarlierIncludesBothEnds) {
  EXPECT_EQ(NumbersOf(OfCounts("", "earlier(x, 3s, 2s)")),
            " 1: 2: 3: 4:2, 5:2,3, 6:3,4, 7:4,5, 8:5,6,");
  EXPECT_EQ(NumbersOf(OfCounts("every 2s", "earlier(x, 5s, 3s)")), " 1: 3: 5: 7:5,");
}

TEST(QueryWindows, EarlierReachesNoFurtherBackThanItsVersion) {
  Assignment version = OfCounts("", "earlier(x, 1h, 1s)");
  version.windows.first = 5;
  EXPECT_EQ(NumbersOf(version), " 5: 6:5, 7:5,6, 8:5,6,7,");
  EXPECT_EQ(NumbersOf(version.Within({7, 7})), " 7:5,6,");
}

// Of a query that is edited in window 6.
std::string AfterEdit(const query::Query& old, const query::Query& next) {
  return NumbersOf(Schedule({{2, "q", old}, {6, "q", next}}).back());
}

TEST(QueryWindows, AnEditKeepsThePastIfItReadsTheSameRows) {
  const auto after = [](const std::string& head, const std::string& output) {
    return AfterEdit(OfCounts("", "earlier(x, 2s, 2s)").query, OfCounts(head, output).query);
  };
  EXPECT_EQ(after("", "earlier(x, 2s, 2s) | map m = n * 10"), " 6:40, 7:50, 8:60,");
  EXPECT_EQ(after("", "earlier(x, 2s, 1s)"), " 6: 7:6, 8:6,7,");
  EXPECT_EQ(after("", "earlier(x, 2s, 2s) | map m = 1"), " 6: 7: 8:1,");
  EXPECT_EQ(after("", "let y = x | filter n < 9; earlier(y, 2s, 2s)"), " 6: 7: 8:6,");
  EXPECT_EQ(after("", "let e = earlier(x, 2s, 2s); previous(e)"), " 6: 7: 8:");
  EXPECT_EQ(after("every 2s", "earlier(x, 2s, 2s)"), " 7:");
}

TEST(QueryWindows, ThePastGoesBackThroughSeveralEditsButNotThroughARemoval) {
  const auto times = [](int factor) {
    return OfCounts("", fmt::format("earlier(x, 1h, 4s) | map m = n * {}", factor)).query;
  };
  EXPECT_EQ(NumbersOf(Schedule({{2, "q", times(1)}, {4, "q", times(2)}, {7, "q", times(10)}})[2]),
            " 7:20,30, 8:20,30,40,");
  EXPECT_EQ(NumbersOf(Schedule({{2, "q", times(1)}, {6, "q"}, {7, "q", times(10)}})[1]), " 7: 8:");
}

TEST(QueryWindows, KnownBugAnEditThatIsUndoneBeforeItTakesEffectKeepsThePast) {
  const query::Query old = OfCounts("", "earlier(x, 2s, 2s)").query;
  const query::Query other = OfCounts("", "earlier(x, 2s, 1s)").query;
  const Assignment last = Schedule({{2, "q", old}, {6, "q", other}, {6, "q", old}}).back();
  KNOWN_BUG(EXPECT_THAT(NumbersOf(last), testing::EndsWith(" 6:4, 7:5, 8:6,")));
}

TEST(QueryWindows, ThePastHasTheRowsThatTheTableGaveThen) {
  const auto with = [](const std::string& csv) {
    return query::CompileWithTable(
        "let x = packets | reduce n = count() by ip.dst | filter n > 1 | lookup t on ip.dst;"
        " earlier(x, 2s, 2s) | map m = n * weight",
        csv);
  };
  EXPECT_EQ(AfterEdit(with("prefix,weight\n0.0.0.0/8,10\n"),
                      with("prefix,owner,weight\n0.0.0.0/8,a,100\n")),
            " 6:40, 7:50, 8:600,");
}

}  // namespace
}  // namespace needlepoint::reference
