// The work that an evaluation takes, counted in what it makes.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "bounds/operators.h"
#include "bounds/render.h"
#include "bounds/test_queries.h"

namespace needlepoint::bounds {
namespace {

// Hosts with from `low` to `high` packets, each with a doubt of its own.
void AddHosts(uint32_t count, int64_t low, int64_t high, Relation& hosts) {
  hosts.key = ColumnSet{0};
  for (uint32_t i = 0; i < count; ++i) {
    const auto host = static_cast<uint32_t>(hosts.rows.size());
    hosts.rows.push_back(
        {.cells = {Bound::Of(Prefix::V4(host)), Bound::Between(low, high)}, .doubts = {host}});
  }
}

Relation AnswerOfTail(const std::string& tail, Relation hosts) {
  std::vector<Relation> leaves;
  leaves.push_back(std::move(hosts));
  return Evaluate(SplitAtReduces("let a = packets | reduce n = count() by ip.dst;" + tail).steps,
                  std::move(leaves));
}

size_t CountDoubts(const Relation& relation) {
  size_t count = 0;
  for (const Row& row : relation.rows) count += row.doubts.size();
  return count;
}

TEST(Cost, TopDoesNotCopyEveryRivalsDoubtsToEveryRow) {
  Relation hosts;
  AddHosts(200, 2, 2, hosts);
  AddHosts(10'000, 1, 2, hosts);
  const Relation answer = AnswerOfTail("a | top 200 by n", std::move(hosts));
  EXPECT_LT(CountDoubts(answer), 1'100'000);

  // Each unsure row still has a rival to ask about, and no rival is forgotten.
  std::vector<bool> blamed(answer.rows.size());
  for (const Row& row : std::span(answer.rows).first(200)) {
    EXPECT_GT(row.doubts.size(), 1);
    for (const uint64_t doubt : row.doubts) blamed[doubt] = true;
  }
  EXPECT_EQ(std::ranges::count(blamed, false), 0);
}

TEST(Cost, AJoinToATotalDoesNotCopyEveryHostsDoubtsToEveryRow) {
  const auto doubts_of = [](uint32_t count) {
    Relation hosts;
    AddHosts(count, 1, 2, hosts);
    return CountDoubts(
        AnswerOfTail("let b = a | map ip.dst, n, all = 1; let c = b | reduce total = sum(n) by all;"
                     "b | join c on all",
                     std::move(hosts)));
  };
  EXPECT_LT(doubts_of(600), 3 * doubts_of(300));
}

constexpr const char* kPairs = "let b = a | map other = ip.dst, n; a | join b on n";

TEST(Cost, RowsThatOutlastAFilterHaveAllTheDoubtsOfTheirTotal) {
  Relation hosts;
  AddHosts(2'000, 1, 2, hosts);
  AddHosts(3, 1'000, 1'000, hosts);
  const Relation answer = AnswerOfTail(
      "let b = a | map ip.dst, n, all = 1; let c = b | reduce total = sum(n) by all;"
      "b | join c on all | filter n > total / 100",
      std::move(hosts));
  EXPECT_EQ(CountDoubts(answer), 3 * 2'003);
  EXPECT_FALSE(answer.omits_doubts);
}

TEST(Cost, AJoinPastItsLimitsLeavesSomethingToAskAbout) {
  Relation hosts;
  AddHosts(1'000, 1, 2, hosts);
  const Relation answer = AnswerOfTail(kPairs, std::move(hosts));
  EXPECT_TRUE(answer.too_costly);
  EXPECT_EQ(CountDoubts(answer), 1'000);
}

TEST(Cost, StepsAfterAJoinCountAgainstTheSameLimit) {
  Relation hosts;
  AddHosts(400, 1, 1, hosts);
  EXPECT_EQ(AnswerOfTail(kPairs, hosts).rows.size(), 160'000);

  std::string wide = std::string(kPairs) + " | map ip.dst, other";
  for (int i = 0; i < 40; ++i) wide += fmt::format(", c{} = n", i);
  std::string long_chain = kPairs;
  for (int i = 0; i < 40; ++i) long_chain += " | map ip.dst, other, n = n * 3 + 1";
  for (const std::string& tail : {wide, long_chain}) {
    const query::Result result = Render(
        AnswerOfTail(tail, hosts), [](const Row&) { return query::Reason::kOverflow; }, 1'000);
    EXPECT_TRUE(result.rows.empty());
    ASSERT_EQ(result.affected.size(), 1);
    EXPECT_TRUE(result.affected[0].keys.empty());
    for (const auto& [name, range] : result.affected[0].bounds) EXPECT_EQ(range, query::Range{});
  }
}

TEST(Cost, NewTextsCountByTheirLength) {
  Relation hosts;
  AddHosts(400, 1, 1, hosts);
  const std::string tail = fmt::format("{} | map note = \"{}\"", kPairs, std::string(1'000, 'X'));
  EXPECT_FALSE(AnswerOfTail(tail + " | map copy = note", hosts).too_costly);
  EXPECT_TRUE(AnswerOfTail(tail + " | map copy = lower(note)", hosts).too_costly);
}

// Tests each of so many rows, which have the same text, with 90 conditions.
Relation Search(const std::string& term, uint32_t rows, const std::string& text) {
  Relation texts{.rows = std::vector(rows, Row{.cells = {Bound::Of(text), Bound::Between(1, 1)}})};
  const std::vector<std::string> terms(90, term);
  return Evaluate(SplitAtReduces(fmt::format("packets | reduce n = count() by payload | filter {}",
                                             fmt::join(terms, " or ")))
                      .steps,
                  {texts});
}

TEST(Cost, SearchesCountByTheBytesThatTheyLookAt) {
  const Relation plain = Search("payload contains \"abc\"", 6'000, std::string(1'400, 'a'));
  EXPECT_TRUE(plain.rows.empty());

  std::string near_misses;
  for (int i = 0; i < 140; ++i) near_misses += "abababbaba";
  EXPECT_TRUE(Search("payload contains \"aabb\"", 6'000, near_misses).too_costly);
  EXPECT_TRUE(Search("lower(payload) contains \"x\"", 6'000, near_misses).too_costly);
}

TEST(Cost, SkippingAheadMissesNoText) {
  const auto spell = [](uint32_t bits) {
    std::string text;
    for (; bits > 1; bits /= 2) text += bits % 2 == 0 ? 'a' : 'b';
    return text;
  };
  for (uint32_t part = 2; part < 32; ++part) {
    const auto steps =
        SplitAtReduces(
            fmt::format("packets | reduce n = count() by payload | filter payload contains \"{}\"",
                        spell(part)))
            .steps;
    for (uint32_t text = 1; text < 512; ++text) {
      const Relation one{.rows = {{.cells = {Bound::Of(spell(text)), Bound::Between(1, 1)}}}};
      ASSERT_EQ(Evaluate(steps, {one}).rows.empty(),
                spell(text).find(spell(part)) == std::string::npos)
          << spell(part) << " in " << spell(text);
    }
  }
}

TEST(Cost, APlainQueryStaysWithinItsLeavesAllowance) {
  Relation hosts;
  AddHosts(10'000, 1, 2, hosts);
  Work work;
  Evaluate(SplitAtReduces("let a = packets | reduce n = count() by ip.dst | map ip.dst, n, all = 1;"
                          "let b = a | reduce hosts = count(), total = sum(n) by all;"
                          "a | join b on all | filter n > 20 * total / hosts | top 10 by n")
               .steps,
           {hosts}, work);
  EXPECT_EQ(work.extra(), 0);
}

TEST(Cost, AJoinOfUnknownKeysDoesNotCompareEachPrefixWithEach) {
  Relation unknown{.key = ColumnSet{0, 1}};
  for (uint32_t i = 0; i < 20 * 400; ++i) {
    unknown.rows.push_back(
        {.cells = {Bound::Of(fmt::format("s{}", i / 400)),
                   Bound::Within(Prefix::V4(i % 400 * 512).Truncated(24)), Bound::Between(1, 9)},
         .fewest = 0,
         .most = 256});
  }
  const Relation answer =
      Evaluate(SplitAtReduces("let a = packets | reduce n = count() by switch, ip.dst;"
                              "let b = packets | reduce m = count() by switch, ip.dst;"
                              "a | left join b on switch, ip.dst")
                   .steps,
               {unknown, unknown});
  EXPECT_EQ(answer.rows.size(), unknown.rows.size());
}

TEST(Cost, NamedKeysGetBoundsFromWideEntriesThatAreTooManyToCompare) {
  Relation answer{.columns = {{"host", Type::kAddress}, {"n", Type::kNumber, true}}};
  for (uint32_t i = 0; i < 3'000; ++i) {
    const Prefix host = Prefix::V4(i * 256);
    answer.rows.push_back({.cells = {Bound::Of(host), Bound::Between(1, 1)}});
    answer.rows.push_back(
        {.cells = {Bound::Within(host.Truncated(24)), Bound::Between(1, 1 + i)}, .fewest = 0});
  }
  const query::Result result = Render(
      answer, [](const Row&) { return query::Reason::kRefining; }, 10'000);
  ASSERT_EQ(result.affected.size(), 6'000);
  for (uint32_t i = 0; i < 3'000; ++i) EXPECT_GE(result.affected[i].bounds.at("n").high, 1 + i);
}

TEST(Cost, AResultHoldsNoMoreTextThanCanBeStored) {
  constexpr size_t kTextBytes = 1'000'000;
  const Bound text = Bound::Of(std::string(kTextBytes, 'x'));
  Relation answer{.columns = {{"a", Type::kNumber}, {"note", Type::kText}}};
  for (int64_t i = 0; i < 70; ++i) answer.rows.push_back({.cells = {Bound::Between(i, i), text}});
  const query::Result result = Render(
      answer, [](const Row&) { return query::Reason::kRefining; }, 1'000);
  EXPECT_EQ(result.rows.size() * kTextBytes, 64'000'000);
  ASSERT_EQ(result.affected.size(), 1);
  EXPECT_EQ(result.affected[0].reason, query::Reason::kOverflow);
}

}  // namespace
}  // namespace needlepoint::bounds
