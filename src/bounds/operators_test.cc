#include "bounds/operators.h"

#include <gtest/gtest.h>

#include <random>

#include "bounds/render.h"
#include "bounds/test_queries.h"
#include "reference/judge.h"

namespace needlepoint::bounds {
namespace {

SplitQuery Query(const std::string& tail) {
  return SplitAtReduces(
      "let a = packets | reduce n = count() by ip.dst;"
      "let b = packets | reduce m = count() by ip.dst;" +
      tail);
}

query::Result Answer(const SplitQuery& query, std::vector<Relation> leaves,
                     size_t max_rows = 1'000) {
  leaves.resize(query.leaves.size());
  return Render(
      Evaluate(query.steps, std::move(leaves)), [](const Row&) { return query::Reason::kRefining; },
      max_rows);
}

Row Host(uint32_t host, int64_t low, int64_t high, int64_t fewest = 1) {
  return {{Bound::Of(Prefix::V4(host)), Bound::Between(low, high)}, fewest, 1};
}

Row Others(int64_t high) {
  return {{Bound::Within(Prefix::V4(0).Truncated(24)), Bound::Between(1, high)}, 0, 256};
}

Relation Keyed(std::vector<Row> rows) { return {.rows = std::move(rows), .key = ColumnSet{0}}; }

TEST(Operators, BoundsThatDecideGiveAnExactResult) {
  const query::Result result =
      Answer(Query("a | left join b on ip.dst | filter n - m > 50 | map ip.dst"),
             {Keyed({Host(1, 90, 99), Others(50)}), Keyed({Others(30)})});
  EXPECT_TRUE(result.affected.empty());
  EXPECT_EQ(result.rows, std::vector<query::Row>{{Prefix::V4(1)}});
}

TEST(Operators, AmongManyEntriesAKeyThatWiderOnesBoundNeedsARowToHaveItsOwn) {
  const Relation answer = Evaluate(
      Query("a | filter n > 50").steps,
      {Keyed({Host(1, 90, 99), Host(2, 10, 80), Host(3, 10, 300), Host(256, 10, 80), Others(200)}),
       {}});
  const auto named = [&](size_t few_entries) {
    const auto why = [](const Row&) { return query::Reason::kSwitchMissing; };
    std::vector<Value> keys;
    for (const query::Affected& entry : Render(answer, why, 1'000, few_entries).affected)
      keys.push_back(std::get<Value>(entry.keys.at("ip.dst")));
    return keys;
  };
  EXPECT_EQ(named(5).size(), 5);
  EXPECT_EQ(named(4), (std::vector<Value>{Prefix::V4(1), Prefix::V4(3), Prefix::V4(256),
                                          Prefix::V4(0).Truncated(24)}));
}

TEST(Operators, AnUncertainValueIsNamedAtItsLowerBound) {
  const query::Result result =
      Answer(Query("a | filter n > 50"), {Keyed({Host(1, 90, 99), Others(50)})});
  EXPECT_EQ(result.rows, (std::vector<query::Row>{{Prefix::V4(1), int64_t{90}}}));
  ASSERT_EQ(result.affected.size(), 1);
  EXPECT_EQ(result.affected[0].bounds.at("n").high, 99);
}

TEST(Operators, AKeyThatWasFilteredOutIsNotTakenForAnotherKey) {
  const query::Result result =
      Answer(Query("let big = b | filter m > 10; a | anti join big on ip.dst"),
             {Keyed({Host(1, 7, 7)}), Keyed({Host(1, 2, 3), Others(99)})});
  EXPECT_TRUE(result.affected.empty());
  EXPECT_EQ(result.rows.size(), 1);
}

TEST(Operators, TooManyRowsDegradeTheResult) {
  const query::Result result =
      Answer(Query("a"), {Keyed({Host(1, 1, 1), Host(2, 2, 2), Host(3, 3, 3)})}, 2);
  EXPECT_EQ(result.rows.size(), 2);
  ASSERT_EQ(result.affected.size(), 1);
  EXPECT_EQ(result.affected[0].reason, query::Reason::kOverflow);
}

TEST(Operators, ACountOfMorePairsThanFitIn64BitsIsNotExact) {
  const Row many = {{Bound::Of(Prefix::V4(1)), Bound::Between(1, 1)}, 1L << 32, 1L << 32};
  const query::Result result = Answer(Query("a | join b on ip.dst | reduce pairs = count()"),
                                      {{.rows = {many}}, {.rows = {many}}});
  ASSERT_EQ(result.affected.size(), 1);
  EXPECT_EQ(result.affected[0].bounds.at("pairs"), query::Range{});
}

// Makes a true relation, and one that knows it only roughly.
std::pair<Relation, Relation> TrueAndBlurred(std::mt19937& random) {
  Relation truth = Keyed({});
  Relation blurred = Keyed({});
  int64_t hidden = 0;
  for (uint32_t host = 0; host < 8; ++host) {
    const auto roll = [&](int sides) { return static_cast<int64_t>(random() % sides); };
    const int64_t count = roll(3) == 0 ? 0 : 1 + roll(12);
    if (count > 0) truth.rows.push_back(Host(host, count, count));
    if (roll(6) == 0) {
      hidden = std::max(hidden, count);
    } else if (roll(3) == 0) {
      blurred.rows.push_back(Host(host, std::max<int64_t>(1, count - roll(3)), count + 1 + roll(3),
                                  count > 0 ? roll(2) : 0));
    } else if (count > 0) {
      blurred.rows.push_back(truth.rows.back());
    }
  }
  if (hidden > 0) blurred.rows.push_back(Others(hidden));
  return {truth, blurred};
}

class Soundness : public testing::TestWithParam<const char*> {};

TEST_P(Soundness, TheTruthLiesWithinTheBounds) {
  const SplitQuery query = Query(GetParam());
  for (uint32_t seed = 0; seed < 2'000; ++seed) {
    std::mt19937 random(seed);
    const auto [true_a, blurred_a] = TrueAndBlurred(random);
    const auto [true_b, blurred_b] = TrueAndBlurred(random);
    const query::Result truth = Answer(query, {true_a, true_b});
    ASSERT_TRUE(truth.affected.empty()) << "seed " << seed;
    ASSERT_EQ(reference::FindFault(Answer(query, {blurred_a, blurred_b}), truth), std::nullopt)
        << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Steps, Soundness,
    testing::Values(
        "a | filter n % 3 == 1 or n < 3", "a | join b on ip.dst | filter n > m",
        "a | left join b on ip.dst | map ip.dst, ratio = n / m, gap = m - n",
        "let big = b | filter m > 4; a | anti join big on ip.dst",
        "a | reduce k = count(), s = sum(9 / (n - 3)), lo = min(9 / (n - 3)) by "
        "net = prefix(ip.dst, 31)",
        "a | reduce s = sum(9 / (n / 4)), hi = max(9 / (n % 2)) by ip.dst",
        "a | reduce hosts = count() by n", "a | distinct half = n / 2", "a | map n",
        "a | reduce lo = min(n), hi = max(n), all = sum(5 - n) by net = prefix(ip.dst, 30)",
        "a | reduce hosts = count() | filter hosts > 4", "a | top 3 by n", "a | map n | top 4 by n",
        "let c = b | map other = ip.dst, n = m; a | left join c on n",
        "let c = b | reduce k = count() by n = m; a | join c on n | top 2 by k"));

TEST(Operators, AHostHasOneEntryThoughARowForOtherKeysCoversOnlyIt) {
  const Row others{{Bound::Within(Prefix::V4(1)), Bound::Between(1, 60)}, 0, 1};
  const query::Result result =
      Answer(Query("a | filter n > 50"), {Keyed({Host(1, 90, 99), others})});
  ASSERT_EQ(result.affected.size(), 1);
  EXPECT_EQ(result.affected[0].bounds.at("n"), (query::Range{90, 99}));
}

}  // namespace
}  // namespace needlepoint::bounds
