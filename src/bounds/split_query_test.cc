#include "bounds/split_query.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <numeric>

#include "bounds/prober.h"
#include "bounds/test_queries.h"
#include "bounds/work.h"

namespace needlepoint::bounds {
namespace {

std::optional<int64_t> Quiet(const std::string& tail, uint32_t leaf = 0, uint8_t measure = 0) {
  return QuietBound(
      SplitAtReduces("let a = packets | reduce n = count(), bytes = sum(ip.len) by ip.dst;"
                     "let b = packets | reduce m = count() by ip.dst;" +
                     tail),
      leaf, measure);
}

TEST(QuietBound, IsTheThreshold) {
  EXPECT_EQ(Quiet("a | filter n > 100"), 100);
  EXPECT_EQ(Quiet("a | filter n >= 100"), 99);
  EXPECT_EQ(Quiet("a | filter bytes > 5_000", 0, 1), 5'000);
  EXPECT_EQ(Quiet("a | filter bytes > 5_000", 0, 0), std::nullopt);
}

TEST(QuietBound, SeesThroughDifferencesAndRatios) {
  EXPECT_EQ(Quiet("a | left join b on ip.dst | filter n - m > 700"), 700);
  EXPECT_EQ(Quiet("a | left join b on ip.dst | filter n > 5 * m + 30"), 30);
  EXPECT_EQ(Quiet("a | join b on ip.dst | filter n / m > 9"), 9);
  EXPECT_EQ(Quiet("a | left join b on ip.dst | filter n - m > 700", 1), std::nullopt);
}

TEST(QuietBound, OfAShareFollowsFromTheFloorOnItsWhole) {
  EXPECT_EQ(Quiet("a | join b on ip.dst | filter 100 * m / n >= 20 and n >= 1_000", 1), 199);
  EXPECT_EQ(Quiet("a | filter n > 1_000 | left join b on ip.dst | filter m > 3 * n", 1), 3'003);
}

TEST(QuietBound, DoesNotExistWhereSmallValuesMatter) {
  EXPECT_EQ(Quiet("a | filter n < 100"), std::nullopt);
  EXPECT_EQ(Quiet("a | reduce total = sum(n) | filter total > 100"), std::nullopt);
  EXPECT_EQ(Quiet("let big = b | filter m > 100; a | anti join big on ip.dst", 1), std::nullopt);
}

TEST(FollowerBound, IsTheLargestCountThatStillGivesARow) {
  const auto bound = [](const std::string& tail, int64_t least) {
    SplitQuery query = SplitAtReduces(
        "let a = packets | reduce n = count(), bytes = sum(ip.len) by ip.dst;"
        "let other = packets | reduce m = count() by ip.dst; a | filter n > 100 |" +
        tail);
    query.leaves[0].threshold = {0, 100};
    return Prober(query).FollowerBound(0, least, 1);
  };
  EXPECT_EQ(bound("left join other on ip.dst | filter n > 5 * m", 1'000), 199);
  EXPECT_EQ(bound("left join other on ip.dst | filter n - m > 300", 1'000), 699);
  EXPECT_EQ(bound("left join other on ip.dst | filter n > 5 * m", 100), 0);
  EXPECT_EQ(bound("anti join other on ip.dst", 1'000), 0);
}

TEST(QuietBound, AllowsForAllThatALongWindowCanHold) {
  SplitQuery query = SplitAtReduces(R"(let a = packets | reduce n = count() by ip.dst;
                                       let b = packets | reduce m = count() by ip.dst;
                                       a | join b on ip.dst | filter n > 9 or m > 0x20000000000)");
  query.ceilings = Ceilings::For(3 * kSecond);
  EXPECT_EQ(QuietBound(query, 0, 0), 9);
  query.ceilings = Ceilings::For(10 * 60 * kSecond);
  EXPECT_EQ(QuietBound(query, 0, 0), std::nullopt);
}

// With `numbers`, a set of 4,000.
SplitQuery HalfOpen(const std::string& lets, const std::string& tail) {
  std::vector<int> numbers(4'000);
  std::iota(numbers.begin(), numbers.end(), 100'000);
  SplitQuery query = SplitAtReduces(
      absl::StrReplaceAll("let a = packets | reduce n = count() by port = tcp.dstport;"
                          "let b = packets | reduce m = count() by port = tcp.dstport;" +
                              lets + "a | left join b on port | filter n - m > 10 |" + tail,
                          {{"numbers", fmt::format("{{{}}}", fmt::join(numbers, ","))}}));
  query.leaves[0].threshold = {0, 10};
  return query;
}

TEST(Prober, EvaluatesALongListOnce) {
  const SplitQuery query = HalfOpen("let allow = rows(port = numbers);", "anti join allow on port");
  Prober prober(query);
  const int64_t once = prober.work();
  EXPECT_EQ(prober.QuietBound(0, 0), 10);
  EXPECT_EQ(prober.FollowerBound(0, 1'000, 1), 989);
  EXPECT_LT(prober.work(), 2 * once);
}

TEST(Prober, TakesTheLowestThresholdOfALongList) {
  const SplitQuery query =
      HalfOpen("let ports = rows(port = numbers) | map port, most = 104_020 - port;",
               "join ports on port | filter n > most");
  EXPECT_EQ(Prober(query).QuietBound(0, 0), 21);
}

TEST(Prober, StopsAtItsLimitOfWork) {
  const SplitQuery query = HalfOpen("", "filter not m in numbers");
  Prober prober(query, kMaxExtraWork / 8);
  for (int least = 100; least < 180; ++least) prober.FollowerBound(0, least, 1);
  EXPECT_GE(prober.work(), kMaxExtraWork / 8);
  EXPECT_LT(prober.work(), kMaxExtraWork / 7);
}

}  // namespace
}  // namespace needlepoint::bounds
