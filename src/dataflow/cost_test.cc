// The work that an evaluation takes, counted in what it makes.
#include <gtest/gtest.h>

#include "dataflow/operators.h"
#include "dataflow/render.h"
#include "dataflow/test_queries.h"

namespace needlepoint::dataflow {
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

Relation Answer(const std::string& tail, Relation hosts) {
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
  const query::Step top =
      SplitAtReduces("packets | reduce n = count() by ip.dst | top 200 by n").steps.back();
  Relation hosts{.columns = top.columns};
  AddHosts(200, 2, 2, hosts);
  AddHosts(10'000, 1, 2, hosts);
  const Relation answer = Top(top, std::move(hosts));
  EXPECT_LT(CountDoubts(answer), 1'100'000);

  // Each unsure row still has a rival to ask about, and no rival is forgotten.
  std::vector<bool> blamed(answer.rows.size());
  for (const Row& row : std::span(answer.rows).first(200)) {
    EXPECT_GT(row.doubts.size(), 1);
    for (const uint64_t doubt : row.doubts) blamed[doubt] = true;
  }
  EXPECT_EQ(std::ranges::count(blamed, false), 0);
}

TEST(Cost, KnownBugAJoinToATotalDoesNotCopyEveryHostsDoubtsToEveryRow) {
  const auto doubts_of = [](uint32_t count) {
    Relation hosts;
    AddHosts(count, 1, 2, hosts);
    return CountDoubts(
        Answer("let b = a | map ip.dst, n, all = 1; let c = b | reduce total = sum(n) by all;"
               "b | join c on all",
               std::move(hosts)));
  };
  EXPECT_LT(doubts_of(600), 3 * doubts_of(300));
}

constexpr const char* kPairs = "let b = a | map other = ip.dst, n; a | join b on n";

TEST(Cost, KnownBugAJoinPastItsLimitsLeavesSomethingToAskAbout) {
  Relation hosts;
  AddHosts(710, 1, 2, hosts);
  EXPECT_GT(CountDoubts(Answer(kPairs, std::move(hosts))), 0);
}

TEST(Cost, KnownBugStepsAfterAJoinMakeNoMoreCellsThanTheLargestSuchJoin) {
  Relation hosts;
  AddHosts(200, 1, 1, hosts);
  std::string tail = std::string(kPairs) + " | map ip.dst, other";
  for (int i = 0; i < 40; ++i) tail += fmt::format(", c{} = n", i);
  const Relation answer = Answer(tail, std::move(hosts));
  EXPECT_LE(answer.rows.size() * answer.columns.size(), 500'000 * 3);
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
}  // namespace needlepoint::dataflow
