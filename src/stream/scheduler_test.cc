#include "stream/scheduler.h"

#include <gmock/gmock.h>

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using testing::ElementsAre;

constexpr int64_t kCapacity = 3'000;
constexpr Supply kSupply{.available = 1'000, .kept = 100, .most_held = 250};

Claim Ready(int64_t need, int64_t reserved = 0) {
  return {need, need, reserved, kCapacity, need, 10};
}

template <typename T>
std::vector<T> Each(T Ration::*field, const std::vector<Claim>& claims) {
  std::vector<T> values;
  for (const Ration& ration : Schedule(claims, kSupply)) values.push_back(ration.*field);
  return values;
}

TEST(Schedule, TheCheapestWholeResultsAreFinished) {
  EXPECT_THAT(Each(&Ration::finishes, {Ready(2'000), Ready(900), Ready(1'500), Ready(100)}),
              ElementsAre(false, true, true, true));
}

TEST(Schedule, AReservationGoesBeforeCheaperResults) {
  EXPECT_THAT(Each(&Ration::finishes, {Ready(2'000, 2'000), Ready(900), Ready(1'500)}),
              ElementsAre(true, true, false));
}

TEST(Schedule, ReservationsThatFinishNothingLeaveRoomForWholeResults) {
  const std::vector claims = {Ready(90'000, 2'000), Ready(90'000, 2'000), Ready(1'400)};
  EXPECT_THAT(Each(&Ration::finishes, claims), ElementsAre(false, false, true));
  EXPECT_THAT(Each(&Ration::allowance, claims), ElementsAre(800, 800, 1'502));
}

TEST(Schedule, ARunThatSeemsTooDearAsksOnceBeforeAHeavyOneTakesAll) {
  Claim heavy = Ready(2'900);
  heavy.usual = heavy.need;
  heavy.begun = true;
  Claim guessed = Ready(2'000, 50);
  EXPECT_GE(Each(&Ration::grant, {heavy, guessed})[1], guessed.least);
  guessed.begun = true;
  EXPECT_EQ(Each(&Ration::grant, {heavy, guessed})[1], 0);
}

TEST(Schedule, ARunAsksOnceEvenIfLightResultsHaveBookedAllThatTheNodeCanTake) {
  std::vector claims(3, Ready(1'000));
  for (Claim& claim : claims) claim.round = claim.least = 0;
  claims.push_back(Ready(90'000, 50));
  EXPECT_EQ(Each(&Ration::grant, claims).back(), claims.back().least);
}

TEST(Schedule, TheNextWindowsRunsLeaveAnEarlierOneItsLastTuples) {
  Claim earlier = Ready(800);
  earlier.capacity = 1'000;
  EXPECT_THAT(Each(&Ration::finishes, {Ready(700), earlier}), ElementsAre(true, true));
  EXPECT_THAT(Each(&Ration::finishes, {Ready(700), Ready(780), Ready(790), earlier}),
              ElementsAre(true, true, true, false));
}

TEST(Schedule, AReservationGoesBeforeAnyNumberOfLightResults) {
  std::vector claims(10, Ready(400));
  claims.push_back(Ready(2'000, 2'000));
  EXPECT_TRUE(Each(&Ration::finishes, claims).back());
  EXPECT_EQ(Each(&Ration::grant, claims).back(), kSupply.available);
}

Claim Unreserved(int64_t need, int64_t handicap) {
  Claim claim = Ready(need);
  claim.opening = need;
  claim.handicap = handicap;
  claim.all_or_nothing = true;
  return claim;
}

TEST(Schedule, ARunWithAHandicapGetsOnlyWhatNamingLeaves) {
  Claim hit = Ready(90'000, 100);
  hit.naming = 2'900;
  EXPECT_THAT(Each(&Ration::grant, {Unreserved(200, 1), hit}), ElementsAre(0, 900));
}

TEST(Schedule, ALateRunGetsOnlyWhatTheOthersWouldLeaveDespiteItsReservation) {
  Claim late = Ready(200, 200);
  late.late = true;
  EXPECT_THAT(Each(&Ration::grant, {late, Ready(300)}), ElementsAre(200, 300));
  Claim hit = Ready(90'000, 100);
  EXPECT_THAT(Each(&Ration::grant, {late, hit}), ElementsAre(0, Each(&Ration::grant, {hit})[0]));
  hit.round = hit.least = 0;  // Between two rounds.
  EXPECT_THAT(Each(&Ration::grant, {late, hit}), ElementsAre(0, 0));
}

TEST(Schedule, AResultWithRowsGoesBeforeACheaperEmptyOne) {
  EXPECT_THAT(Each(&Ration::finishes, {Unreserved(1'000, 8), Unreserved(2'500, 1)}),
              ElementsAre(false, true));
}

TEST(Schedule, ARunThatCanWaitBeginsOnlyWithRoomForAllOfIt) {
  EXPECT_THAT(Each(&Ration::grant, {Unreserved(600, 1), Unreserved(700, 1), Unreserved(9'000, 1)}),
              ElementsAre(600, 0, 0));
}

TEST(Schedule, AFruitlessRunLeavesAllThatAnEarlierOneStillNeeds) {
  Claim waiting = Ready(700);
  waiting.round = waiting.least = 0;
  Claim dear = Ready(2'000);
  EXPECT_THAT(Each(&Ration::grant, {dear, waiting}), ElementsAre(750, 0));
  dear.fruitless = true;
  EXPECT_THAT(Each(&Ration::grant, {dear, waiting}), ElementsAre(300, 0));
}

TEST(Schedule, RoomIsHeldForALighterRunsLaterRounds) {
  Claim waiting = Ready(200);
  waiting.round = waiting.least = 0;
  waiting.in_flight = 50;
  EXPECT_THAT(Each(&Ration::grant, {Ready(2'000), waiting}), ElementsAre(850, 0));
}

TEST(Schedule, ARunThatCannotFinishGetsOnlyWhatIsLeft) {
  EXPECT_THAT(Each(&Ration::grant, {Ready(90'000), Ready(300)}), ElementsAre(600, 300));
}

// Its result is far too dear, and its next round is a sample that is of use only whole.
Claim Sampling(int64_t had) {
  Claim claim = Ready(90'000);
  claim.least = 200;
  claim.had = had;
  claim.begun = claim.fruitless = true;
  return claim;
}

TEST(Schedule, AFairPartGoesAfterLightResultsAndBeforeTheRestOfAHeavyOne) {
  Claim heavy = Ready(2'000);
  heavy.begun = true;
  Claim owed = Sampling(50);
  owed.fair_part = 100;
  EXPECT_THAT(Each(&Ration::grant, {heavy, owed, Ready(700)}), ElementsAre(100, 200, 700));
}

TEST(Schedule, FruitlessRunsTakeTurnsAndSmallRoundsDoNotPassALargeOne) {
  Claim cheaper = Sampling(900);
  cheaper.price /= 2;
  cheaper.least = 10;
  EXPECT_THAT(Each(&Ration::grant, {cheaper, Sampling(50)}), ElementsAre(0, 900));
  EXPECT_THAT(Each(&Ration::grant, {cheaper, Sampling(50), Ready(750)}), ElementsAre(0, 0, 750));
}

TEST(Schedule, ARunThatSeemsToPassItsReservationGoesBeforeFairParts) {
  Claim bystander = Ready(1'500, 900);
  bystander.begun = true;
  bystander.round = 300;
  Claim flooded = Sampling(0);
  flooded.fair_part = 1'000;
  std::vector claims(8, flooded);
  claims.push_back(bystander);
  EXPECT_TRUE(Each(&Ration::assured, claims).back());
  EXPECT_EQ(Each(&Ration::grant, claims).back(), 300);
}

using ScheduledNode = Rig;

class CrowdedNodes : public Rig {
 protected:
  // Of its last six results, after a query was far too dear for two windows.
  int64_t ExactAfterASpikeBeside(uint64_t others_appetite) {
    cluster_.config.budget = 4'000;
    std::vector<plan::PlannedQuery> queries = {Divisible("spike", 0)};
    queries[0].split.leaves[0].view = 12'800;
    for (int i = 0; i < 16; ++i)
      queries.push_back(Query(fmt::format("busy_{}", i), i % 4, others_appetite));
    Publish(kFirst, queries);
    queries[0].split.leaves[0].view = 64;
    Publish(kFirst + 2, queries);
    Launch(4, 4);
    time_.RunUntil(Close(kFirst + 12));
    return std::ranges::count_if(Results("spike"), [](const Delivery& result) {
      return result.window >= kFirst + 6 && result.exact;
    });
  }
};

TEST_F(CrowdedNodes, GuessesAtItsPartsDoNotKeepALightQueryAmongTheDear) {
  EXPECT_EQ(ExactAfterASpikeBeside(160), 6);
}

// Probably as a fair part comes after the light results.
TEST_F(CrowdedNodes, KnownBugAQueryRecoversThoughLightResultsFillEveryNode) {
  EXPECT_EQ(ExactAfterASpikeBeside(120), 6);
}

class FloodedNewcomers : public Rig {
 protected:
  // Of a running query that takes a fifth of the budget. The newcomers come after six windows.
  void ExpectExactBeside(uint32_t newcomers) {
    cluster_.config.budget = 8'000;
    std::vector<plan::PlannedQuery> queries = {Divisible("running", 0)};
    Publish(kFirst, queries);
    for (uint32_t i = 0; i < newcomers; ++i)
      queries.emplace_back(Divisible(fmt::format("new_{}", i), i)).split.leaves[0].view = 12'800;
    Publish(kFirst + 6, queries);
    Launch(8, 4);
    ExpectExact("running", 10, 2 * kWindow);
  }
};

TEST_F(FloodedNewcomers, ADearResultIsExactWithoutThem) { ExpectExactBeside(0); }

// Their first rounds and fair parts go before it, and their load turns its parts away.
TEST_F(FloodedNewcomers, KnownBugADearResultStaysExactBesideFour) { ExpectExactBeside(4); }

// Room is kept for placing parts, for surprises and for the next window's light results.
TEST_F(ScheduledNode, KnownBugAThrottledQueryLeavesLittleOfTheBudgetIdle) {
  constexpr int kWindows = 8;
  cluster_.config.budget = 2'000;
  Publish(kFirst, {Query("light", 0, 30), Query("glutton", 0, 100'000)});
  Launch(1, 10);
  time_.RunUntil(Close(kFirst + kWindows));
  int64_t taken = 0;
  for (const auto& [time, tuples] : hosts_[0].intake) taken += tuples;
  EXPECT_GE(taken, cluster_.config.budget * kWindows * kWindow / kSecond * 85 / 100);
}

TEST_F(ScheduledNode, LightResultsThatCrowdOneWindowGetMoreTime) {
  cluster_.config.budget = 2'000;
  std::vector<plan::PlannedQuery> queries(6);
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = Query(fmt::format("q{}", i), 0);
  Publish(kFirst, queries);
  std::vector<plan::PlannedQuery> dearer = queries;
  for (plan::PlannedQuery& query : dearer) query.split.leaves[0].view = 100;
  Publish(kFirst + 2, dearer);
  Publish(kFirst + 3, queries);
  Launch(1, 10);
  for (const auto& query : queries) ExpectExact(query.name, 5, 4 * kSecond);
}

}  // namespace
}  // namespace needlepoint::stream
