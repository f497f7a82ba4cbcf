#include "allocate/spill_quotas.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace needlepoint::allocate {
namespace {

using program::Region;
using program::Table;
using testing::ElementsAre;

program::Program Lay(const std::vector<std::vector<SpillClaim>>& claims, int64_t budget) {
  program::Program program;
  for (const auto& regions : claims)
    program.tables.push_back({.regions = std::vector<Region>(regions.size())});
  DivideSpills(claims, budget, program);
  return program;
}

auto Pool(uint32_t size) { return testing::Field(&Table::spill_pool, size); }
auto Rank(uint8_t rank) { return testing::Field(&Region::pool_rank, rank); }

// Of tables that keep their whole pools.
std::vector<Table> Divide(std::vector<std::vector<SpillClaim>> claims, int64_t budget) {
  for (auto& of_table : claims) of_table[0].unpaced = true;
  return Lay(claims, budget).tables;
}

TEST(DivideSpills, MeetsNeedsAndSharesTheRestFairly) {
  const auto tables = Divide({{{100, 5'000, 5'000}}, {{0, 50, 50}}, {{0, 5'000, 5'000}}}, 1'050);
  EXPECT_THAT(tables, ElementsAre(Pool(450), Pool(50), Pool(450)));
  EXPECT_EQ(tables[0].regions[0].spill_quota, 100);
}

TEST(DivideSpills, RegionsShareTheRoomForTheirPeaks) {
  const auto tables = Divide({std::vector<SpillClaim>(20, {0, 100, 1'100})}, 4'000);
  EXPECT_THAT(tables, ElementsAre(Pool(20 * 100 + 2 * 1'000)));
  EXPECT_EQ(tables[0].regions[0].pool_draw, 2'200);
}

TEST(DivideSpills, WhatNobodyClaimsEnlargesThePoolsAFewTimes) {
  EXPECT_THAT(Divide({{{0, 100, 100}}, {{0, 300, 300}}}, 802), ElementsAre(Pool(200), Pool(600)));
  EXPECT_THAT(Divide({{{0, 100, 100}}}, 1'000'000), ElementsAre(Pool(1'600)));
}

TEST(DivideSpills, TablesShareOnePoolInWhichHalfTheWorthRanksLikeTwiceTheSpills) {
  const program::Program program =
      Lay({{{0, 9'000, 9'000, 1}, {0, 40, 40, 0.5}}, {{0, 5'000, 5'000, 2}}}, 10'000);
  EXPECT_THAT(program.tables, testing::Each(Pool(0)));
  EXPECT_GT(program.spill_pool, 9'500);
  EXPECT_THAT(program.tables[0].regions,
              ElementsAre(Rank(9), Rank(9 + program::kRanksPerDoubling)));
  EXPECT_THAT(program.tables[1].regions, ElementsAre(Rank(9 - program::kRanksPerDoubling)));
}

TEST(DivideSpills, ARegionThatSharesThePoolHasAQuotaForTheMomentWhenAFloodBegins) {
  EXPECT_EQ(Lay({{{0, 12'800, 12'800}}}, 10'000).tables[0].regions[0].spill_quota, 116);
}

TEST(DivideSpills, OnASwitchWithFewSpillsEachTableKeepsItsOwn) {
  const program::Program program = Lay({2, {{0, 900, 900}}}, 300);
  EXPECT_THAT(program.tables, testing::Each(Pool(150)));
  EXPECT_EQ(program.spill_pool, 0);
}

TEST(DivideSpills, ASteadyClaimGetsAQuotaAsFarAsThereIsRoom) {
  const auto tables = Divide({{{.peak = 900, .steady = 900}, {.peak = 90, .steady = 60}}}, 3'200);
  EXPECT_THAT(tables[0].regions, ElementsAre(testing::Field(&Region::spill_quota, 0),
                                             testing::Field(&Region::spill_quota, 60)));
}

TEST(DivideSpills, ATableWhoseUsualSpillsAreUnknownPutsNoneWhereAFloodCouldTakeThem) {
  const program::Program program = Lay({10, {{.peak = 900, .unpaced = true}}}, 3'000);
  EXPECT_THAT(program.tables, testing::Each(Pool(300)));
  EXPECT_EQ(program.spill_pool, 0);
}

TEST(DivideSpills, ALateClaimGetsOnlyWhatIsUnclaimed) {
  const SpillClaim late{.usual = 500, .peak = 500, .late = true};
  EXPECT_THAT(Divide({{late}, {{0, 900, 900}}}, 1'000), ElementsAre(Pool(100), Pool(900)));
  EXPECT_THAT(Divide({{late}, {{0, 5'000, 5'000}}}, 1'000), ElementsAre(Pool(0), Pool(1'000)));
}

TEST(DivideSpills, GuessesAtASmallNetworksPeaksLeaveALateClaimSomeSpills) {
  const SpillClaim guess{.usual = 100, .peak = 65'536, .unpaced = true};
  SpillClaim late = guess;
  late.late = true;
  const auto tables = Lay({{late}, {guess, late}, {guess}}, 64'200).tables;
  EXPECT_EQ(tables[0].regions[0].spill_quota, 2'000);
  EXPECT_EQ(tables[1].regions[1].spill_quota, 2'000);
  EXPECT_THAT(tables, ElementsAre(Pool(0), Pool(30'100), Pool(30'100)));
}

TEST(LimitMirrors, GuessedPeaksLeaveASmallMirrorItsUsualSpills) {
  const SpillClaim guess{.usual = 100, .peak = 65'536, .unpaced = true};
  std::vector<std::vector<SpillClaim>> claims = {
      {guess}, {guess}, {{.need = 32, .usual = 400, .peak = 400}}};
  program::Program program;
  program.tables.resize(3);
  program.tables[1].kind = program.tables[2].kind = program::TableKind::kMirror;
  ASSERT_TRUE(LimitMirrors(claims, 1'000'000'000, 64'000, program).ok());
  EXPECT_GE(claims[2][0].peak, 400);
}

TEST(LimitMirrors, NeedsOverAQuarterOfTheSpillsLeaveASmallMirrorItsPool) {
  std::vector<std::vector<SpillClaim>> claims = {{{.peak = 65'536}},
                                                 {{.need = 20'000, .peak = 65'536}},
                                                 {{.need = 32, .usual = 400, .peak = 400}}};
  program::Program program;
  program.tables.resize(3);
  program.tables[1].kind = program.tables[2].kind = program::TableKind::kMirror;
  ASSERT_TRUE(LimitMirrors(claims, 1'000'000'000, 64'000, program).ok());
  EXPECT_EQ(claims[1][0].peak, 20'000);
  EXPECT_EQ(claims[2][0].peak, 400);
}

TEST(DivideSpills, LeavesNeedsOverTheBudgetForTheCheckerToRefuse) {
  const auto tables = Divide({{{80, 90, 90}, {80, 90, 90}}}, 100);
  EXPECT_THAT(tables[0].regions, testing::Each(testing::Field(&Region::spill_quota, 80)));
  EXPECT_THAT(tables, ElementsAre(Pool(0)));
}

}  // namespace
}  // namespace needlepoint::allocate
