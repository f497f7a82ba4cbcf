#include "stream/share_out.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "base/dice.h"
#include "stream/succession.h"

namespace needlepoint::stream {
namespace {

using testing::ElementsAre;

std::vector<int64_t> AllowancesOf(const std::vector<Claim>& claims, int64_t capacity) {
  const Allowances allowances(claims, capacity);
  std::vector<int64_t> each;
  for (size_t i = 0; i < claims.size(); ++i) each.push_back(allowances.Of(i, capacity));
  return each;
}

std::vector<int64_t> Grants(const std::vector<Claim>& claims, const Supply& supply) {
  return ShareOut(claims, Allowances(claims, 3 * supply.available), supply);
}

TEST(Allowances, ThePoolBringsRunsToOneLevel) {
  EXPECT_THAT(AllowancesOf({{.spent = 100}, {.spent = 500}}, 1'000), ElementsAre(700, 300));
}

TEST(Allowances, ReservationsComeBeforeUsualNeedsAndBothBeforeThePool) {
  EXPECT_THAT(AllowancesOf({{.reserved = 700}, {.usual = 100}, {.usual = 900}, {}}, 1'000),
              ElementsAre(700, 100, 200, 0));
}

TEST(Allowances, UsualNeedsThatDoNotAllFitAreMetOneAtATime) {
  EXPECT_THAT(AllowancesOf({{.usual = 400}, {.usual = 400}, {.usual = 400}}, 900),
              ElementsAre(400, 400, 100));
}

TEST(Allowances, OnAnOvercommittedNodeLightRunsComeBeforeLargeReservations) {
  std::vector<Claim> claims = {{.spent = 50, .reserved = 50, .usual = 150},
                               {.reserved = 600},
                               {.reserved = 900, .hopeless = true}};
  EXPECT_THAT(AllowancesOf(claims, 1'000), ElementsAre(0, 600, 900));
  for (Claim& claim : claims) FavourLightRuns(200, claim);
  EXPECT_THAT(AllowancesOf(claims, 1'000), ElementsAre(100, 600, 300));
}

TEST(Allowances, WorkForPeersAndParkedRunsTakeNothingFromTheOthers) {
  EXPECT_THAT(AllowancesOf({{}, {.for_peer = true}, {.parked = true}}, 1'000),
              ElementsAre(1'000, 500, 500));
}

TEST(ShareOut, AHeavyRunGetsWhatLighterOnesLeave) {
  const Claim heavy{.spent = 500, .hopeless = true, .wanted = 900, .least = 10};
  const Claim ready{.usual = 300, .wanted = 100, .least = 10};
  const Claim waiting{.spent = 50, .usual = 250, .in_flight = 40, .wants_more_soon = true};
  EXPECT_THAT(Grants({heavy, ready, waiting}, {.available = 1'000}), ElementsAre(540, 100, 0));
}

TEST(ShareOut, OnlyTheHopelessYieldToTheNextWindow) {
  const Supply supply{.available = 1'000, .upcoming = 400};
  EXPECT_THAT(Grants({{.hopeless = true, .wanted = 900, .least = 10}}, supply), ElementsAre(600));
  EXPECT_THAT(Grants({{.reserved = 900, .hopeless = true, .wanted = 900, .least = 10}}, supply),
              ElementsAre(600));
  EXPECT_THAT(Grants({{.reserved = 900, .wanted = 900, .least = 10}}, supply), ElementsAre(900));
}

TEST(ShareOut, RunsThatOutgrowTheirNeedsComeAfterTheUsualAndBeforeTheHopeless) {
  const Claim hopeless{.spent = 300, .hopeless = true, .wanted = 500, .least = 10};
  const Claim outgrown{.spent = 900, .usual = 50, .wanted = 500, .least = 10};
  const Claim usual{.usual = 600, .wanted = 600, .least = 10};
  EXPECT_THAT(Grants({hopeless, outgrown, usual}, {.available = 1'000, .light = 200}),
              ElementsAre(0, 400, 600));
}

TEST(ShareOut, ARunInOvertimeGoesBeforeTheNextWindows) {
  const Claim next{.usual = 100, .wanted = 100, .least = 100};
  const Claim overdue{.spent = 900, .overdue = true, .wanted = 100, .least = 100};
  EXPECT_THAT(Grants({next, overdue}, {.available = 150, .light = 200}), ElementsAre(0, 100));
}

TEST(ShareOut, NeverGivesMoreThanIsAvailableOrWanted) {
  Dice dice(1);
  for (int trial = 0; trial < 2'000; ++trial) {
    std::vector<Claim> claims(dice.Below(6));
    for (Claim& claim : claims) {
      claim = {.spent = dice.Below(400),
               .reserved = dice.Percent(50) ? dice.Below(400) : 0,
               .usual = dice.Below(400),
               .for_peer = dice.Percent(20),
               .hopeless = dice.Percent(50),
               .overdue = dice.Percent(20),
               .wanted = 1 + dice.Below(500)};
      claim.least = 1 + dice.Below(claim.wanted);
    }
    const Supply supply{dice.Below(1'000), dice.Below(300), dice.Below(300)};
    const std::vector<int64_t> grants = Grants(claims, supply);
    EXPECT_LE(std::reduce(grants.begin(), grants.end()), supply.available);
    for (size_t i = 0; i < claims.size(); ++i) {
      EXPECT_TRUE(grants[i] == 0 ||
                  (claims[i].least <= grants[i] && grants[i] <= claims[i].wanted));
    }
  }
}

TEST(Succession, RanksEveryNodeOnceAndSpreadsANodesQueries) {
  std::set<uint32_t> first_successors;
  for (int i = 0; i < 8; ++i) {
    const Succession succession({.name = "q" + std::to_string(i), .owner = 5}, 64);
    EXPECT_EQ(succession.NodeAt(0), 5);
    for (uint32_t rank = 0; rank < 64; ++rank) {
      EXPECT_EQ(succession.RankOf(succession.NodeAt(rank)), rank);
    }
    first_successors.insert(succession.NodeAt(1));
  }
  EXPECT_GE(first_successors.size(), 6);
}

TEST(ShareOut, ASlightRoundDoesNotWaitForAnotherRunsLaterRounds) {
  std::vector<Claim> claims = {{.usual = 900, .wanted = 100, .least = 100},
                               {.usual = 950, .wanted = 200, .least = 200}};
  const auto grants = [&] {
    return ShareOut(claims, Allowances(claims, 3'000), {.available = 1'000, .light = 1'000});
  };
  EXPECT_THAT(grants(), ElementsAre(100, 0));
  claims[1].slight = true;
  EXPECT_THAT(grants(), ElementsAre(100, 200));
}

}  // namespace
}  // namespace needlepoint::stream
