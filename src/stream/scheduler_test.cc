#include "stream/scheduler.h"

#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using testing::ElementsAre;

constexpr int64_t kCapacity = 3'000;
constexpr int64_t kVictims = 8;
constexpr int64_t kNoRows = 0;
constexpr Supply kSupply{.available = 1'000, .part_size = 250};

// A whole result that is of use only if it finishes.
Claim Ready(int64_t need, int64_t reserved = 0) {
  return {.need = need, .reserved = reserved, .capacity = kCapacity, .round = need, .least = 10};
}

Claim BetweenRounds(Claim claim) {
  claim.round = claim.least = 0;
  return claim;
}

// With its margin, it holds 100 tuples.
constexpr Claim kNextWindow{.need = 80, .usual = 80, .capacity = kCapacity, .price = 0};

Claim Flooded(int64_t rows = kVictims, int64_t reserved = 0) {
  Claim claim = Ready(90'000, reserved);
  claim.may_name = true;
  claim.rows = rows;
  return claim;
}

template <typename T>
Claim With(Claim claim, T Claim::*field, std::type_identity_t<T> value) {
  claim.*field = value;
  return claim;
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

TEST(Schedule, ARunThatCannotFinishDoesNotStart) {
  EXPECT_THAT(Each(&Ration::grant, {Ready(600), Ready(9'000)}), ElementsAre(600, 0));
}

// Of 900 tuples, as in the last window.
Claim Steady() { return With(Ready(900), &Claim::usual, 900); }

// A round that waits for credit gets it by its run's rank, however small the step that earned that.
TEST(Schedule, ASteadyResultOfOneSecondIsAskedForBeforeAReservationThatOnlyNamesKeys) {
  Claim flooded = With(Flooded(kVictims, 100), &Claim::waiting, 1'000);
  flooded.round = flooded.least = 0;
  EXPECT_THAT(Each(&Ration::rank, {flooded, Steady()}), ElementsAre(2, 1));
  EXPECT_EQ(Each(&Ration::grant, {flooded, Steady()})[1], 900);
}

TEST(Schedule, ASteadyResultOfOneSecondIsAskedForBeforeAReservationThatReadsForOthers) {
  Claim sharer = With(Ready(500, 500), &Claim::price, 14'000);
  EXPECT_THAT(Each(&Ration::rank, {sharer, Steady()}), ElementsAre(1, 2));
  sharer.shares = true;
  EXPECT_THAT(Each(&Ration::rank, {sharer, Steady()}), ElementsAre(2, 1));
}

TEST(Schedule, AnInspectionIsAskedForBeforeCheaperResults) {
  std::vector claims(20, Ready(100));
  claims.push_back(With(Ready(600, 600), &Claim::inspects, true));
  EXPECT_EQ(Each(&Ration::rank, claims).back(), 1);
  EXPECT_EQ(Each(&Ration::grant, claims).back(), 600);
}

// Those may take far more than their prices, and its time would then run out.
TEST(Schedule, ALightReservationIsAskedForBeforeCheaperResultsThatHaveNone) {
  std::vector claims(20, Ready(100));
  claims.push_back(Ready(400, 400));
  EXPECT_EQ(Each(&Ration::grant, claims).back(), 400);
}

TEST(Schedule, AReservationGoesBeforeAnyNumberOfLightResults) {
  std::vector claims(10, Ready(400));
  claims.push_back(Ready(2'000, 2'000));
  EXPECT_TRUE(Each(&Ration::finishes, claims).back());
  EXPECT_EQ(Each(&Ration::grant, claims).back(), kSupply.available);
  EXPECT_EQ(Each(&Ration::allowance, claims).back(), 2'000);
  EXPECT_EQ(std::ranges::count(Each(&Ration::allowance, claims), 0), 8);
  EXPECT_EQ(Each(&Ration::rank, claims).back(), 1);
}

TEST(Schedule, AReservationAsksFirstIfNoLightResultFitsBesideIt) {
  std::vector claims(10, Ready(400));
  claims.push_back(Ready(2'700, 2'700));
  EXPECT_EQ(Each(&Ration::grant, claims).back(), kSupply.available);
}

TEST(Schedule, AReservationGoesBeforeUsualNeedsAndThoseBeforeNaming) {
  const Claim usual = With(Ready(2'000), &Claim::usual, 2'000);
  EXPECT_THAT(Each(&Ration::finishes, {usual, Ready(2'500, 2'500)}), ElementsAre(false, true));
  EXPECT_THAT(Each(&Ration::allowance, {Flooded(), usual}), ElementsAre(1'000, 2'000));
}

TEST(Schedule, ReservationsThatFinishNothingLeaveRoomForWholeResults) {
  const Claim flooded = Flooded(kVictims, 2'000);
  const std::vector claims = {flooded, flooded, With(Ready(1'500), &Claim::usual, 1'500)};
  EXPECT_THAT(Each(&Ration::allowance, claims), ElementsAre(750, 750, 1'500));
}

TEST(Schedule, AResultWithRowsGoesBeforeACheaperEmptyOne) {
  EXPECT_THAT(Each(&Ration::finishes, {Ready(1'000), With(Ready(2'500), &Claim::worth, 8)}),
              ElementsAre(false, true));
}

TEST(Schedule, ARunThatIsNearlyOverGoesBeforeACheaperResult) {
  const Claim begun{.need = 1'600, .spent = 5'000, .capacity = kCapacity};
  EXPECT_THAT(Each(&Ration::finishes, {Ready(2'000), begun}), ElementsAre(false, true));
}

TEST(Schedule, NamingGoesAfterALightResultAndBeforeADearOne) {
  EXPECT_THAT(
      Each(&Ration::allowance, {Ready(2'500), Flooded(), With(Ready(500), &Claim::worth, 8)}),
      ElementsAre(0, 2'500, 500));
}

TEST(Schedule, ARunThatNamesLittleGetsOnlyWhatIsLeft) {
  EXPECT_THAT(Each(&Ration::allowance, {Flooded(kNoRows), Ready(2'500)}), ElementsAre(500, 2'500));
  EXPECT_THAT(Each(&Ration::grant, {Flooded(kNoRows), Ready(300), kNextWindow}),
              ElementsAre(600, 300, 0));
}

TEST(Schedule, FloodedRunsGetWholeStepsInTheirTurns) {
  std::vector<Claim> claims;
  for (const uint32_t turn : {7, 0, 6, 1, 5, 2, 4, 3})
    claims.push_back(With(Flooded(), &Claim::turn, turn));
  EXPECT_THAT(Each(&Ration::allowance, claims), ElementsAre(0, 500, 0, 500, 500, 500, 500, 500));
}

TEST(Schedule, ARunThatSeemsTooDearAsksOnceThoughOthersWouldTakeAll) {
  const Claim heavy = With(Ready(2'900), &Claim::usual, 2'900);
  const Claim guessed = Flooded(kNoRows);
  EXPECT_EQ(Each(&Ration::grant, {heavy, With(guessed, &Claim::looks, true)})[1], guessed.least);
  EXPECT_EQ(Each(&Ration::grant, {heavy, guessed})[1], 0);
}

TEST(Schedule, ARunAsksOnceEvenIfLightResultsHaveBookedAllThatTheNodeCanTake) {
  std::vector claims(3, BetweenRounds(Ready(1'000)));
  claims.push_back(With(Flooded(kNoRows, 50), &Claim::looks, true));
  EXPECT_GE(Each(&Ration::grant, claims).back(), claims.back().least);
}

TEST(Schedule, TheNextWindowsRunsLeaveAnEarlierOneItsLastTuples) {
  const Claim earlier = With(Ready(800), &Claim::capacity, 1'000);
  EXPECT_THAT(Each(&Ration::finishes, {Ready(700), earlier}), ElementsAre(true, true));
  EXPECT_THAT(Each(&Ration::finishes, {Ready(700), Ready(780), Ready(790), earlier}),
              ElementsAre(true, true, true, false));
}

TEST(Schedule, AnExtraRunGetsOnlyWhatNamingLeaves) {
  EXPECT_THAT(
      Each(&Ration::grant, {With(Ready(200), &Claim::is_extra, true), Flooded(), kNextWindow}),
      ElementsAre(0, 900, 0));
}

TEST(Schedule, ALateRunGetsOnlyWhatTheOthersWouldLeaveDespiteItsReservation) {
  const Claim late = With(Ready(200, 200), &Claim::late, true);
  EXPECT_THAT(Each(&Ration::grant, {late, Ready(300)}), ElementsAre(200, 300));
  const Claim hit = Flooded(kNoRows, 100);
  EXPECT_THAT(Each(&Ration::grant, {late, hit}), ElementsAre(0, Each(&Ration::grant, {hit})[0]));
  EXPECT_THAT(Each(&Ration::grant, {late, BetweenRounds(hit)}), ElementsAre(0, 0));
}

TEST(Schedule, ASmallRunLeavesWhatAReservedOneStillNeeds) {
  EXPECT_THAT(Each(&Ration::grant, {Ready(200), BetweenRounds(Ready(700, 700))}),
              ElementsAre(125, 0));
}

TEST(Schedule, ALightRunsSmallRestPassesAReservedOneOnlyWhileAllCanFinish) {
  const Supply supply = {.available = 1'000, .part_size = 250, .small_round = 30};
  const auto grant = [&](Claim light, int64_t other) {
    const std::array claims = {light, BetweenRounds(Ready(1'200, 1'200)), Ready(other)};
    return Schedule(claims, supply)[0].grant;
  };
  EXPECT_EQ(grant(With(Ready(30), &Claim::spent, 100), 900), 30);
  EXPECT_EQ(grant(With(Ready(30), &Claim::spent, 100), 9'000), 0);
  EXPECT_EQ(grant(With(Ready(31), &Claim::spent, 100), 900), 0);
  EXPECT_EQ(grant(Ready(30), 900), 0);
}

TEST(Schedule, RoomIsHeldForALighterRunsLaterRounds) {
  const Claim waiting = With(BetweenRounds(Ready(200)), &Claim::in_flight, 50);
  EXPECT_THAT(Each(&Ration::grant, {Ready(2'000), waiting}), ElementsAre(800, 0));
}

TEST(Schedule, OtherRunsLeaveAllThatAnAssuredOneStillNeeds) {
  EXPECT_THAT(Each(&Ration::grant, {Ready(2'000), BetweenRounds(Ready(700))}), ElementsAre(750, 0));
  EXPECT_THAT(Each(&Ration::grant, {Ready(2'000), BetweenRounds(Ready(700, 700))}),
              ElementsAre(125, 0));
}

TEST(Schedule, SmallRoundsDoNotPassASampleThatWaitsForRoom) {
  const Claim sampling = With(Flooded(), &Claim::least, 400);
  const Claim light = With(Ready(600), &Claim::worth, 8);
  EXPECT_THAT(
      Each(&Ration::grant, {light, sampling, With(Flooded(), &Claim::turn, 1), kNextWindow}),
      ElementsAre(600, 0, 0, 0));
}

TEST(Schedule, TuplesForNamingGoWhereMostRowsAreExpected) {
  const Claim fruitful = With(Flooded(1'000), &Claim::turn, 1);
  EXPECT_THAT(Each(&Ration::allowance, {Flooded(), fruitful}), ElementsAre(0, kCapacity));
}

TEST(Schedule, NoNumberOfRowsOutbidsALightResult) {
  const std::vector claims = {Flooded(1'000'000), Ready(500)};
  EXPECT_THAT(Each(&Ration::allowance, claims), ElementsAre(2'500, 500));
  EXPECT_THAT(Each(&Ration::rank, claims), ElementsAre(2, 1));
}

TEST(Schedule, AResultOfManyRowsIsFinishedBeforeOthersNameAFew) {
  const Claim large = With(Ready(2'900), &Claim::rows, 1'000);
  EXPECT_THAT(Each(&Ration::finishes, {Flooded(), large}), ElementsAre(false, true));
}

TEST(Schedule, ARunWhoseAnswersCanWaitAsksAtOnceButLeavesTheRoomToOthers) {
  const std::vector claims = {With(Ready(1'500), &Claim::queues, true),
                              BetweenRounds(Ready(800, 800))};
  EXPECT_EQ(Each(&Ration::grant, claims)[0], 1'500);
  EXPECT_EQ(Each(&Ration::leave_free, claims)[0], kSupply.available);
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

TEST_F(CrowdedNodes, AQueryRecoversThoughLightResultsFillEveryNode) {
  EXPECT_EQ(ExactAfterASpikeBeside(120), 6);
}

TEST_F(ScheduledNode, OneDearWindowDoesNotDivideTheNext) {
  cluster_.config.budget = 8'000;
  plan::PlannedQuery query = Divisible("spike", 0);
  for (const Window window : {0, 3, 4}) {
    query.split.leaves[0].view = window == 3 ? 12'800 : 3;
    Publish(kFirst + window, {query});
  }
  Launch(8, 4);
  time_.RunUntil(Close(kFirst + 3) + 2 * kSecond);
  for (Host& host : hosts_) host.offers = 0;
  time_.RunUntil(Close(kFirst + 6));
  EXPECT_FALSE(Results("spike").at(3).exact);
  EXPECT_TRUE(Results("spike").at(4).exact);
  for (const Host& host : hosts_) EXPECT_EQ(host.offers, 0);
}

class FloodedNewcomers : public Rig {
 protected:
  // Of a running query that takes a fifth of the budget. The newcomers come after six windows.
  void ExpectExactBeside(uint32_t newcomers, uint64_t appetite = 12'800) {
    cluster_.config.budget = 8'000;
    std::vector<plan::PlannedQuery> queries = {Divisible("running", 0)};
    Publish(kFirst, queries);
    for (uint32_t i = 0; i < newcomers; ++i)
      queries.emplace_back(Divisible(fmt::format("new_{}", i), i % 8)).split.leaves[0].view =
          appetite;
    Publish(kFirst + 6, queries);
    Launch(8, 4);
    ExpectExact("running", 10, 2 * kWindow);
  }
};

TEST_F(FloodedNewcomers, ADearResultIsExactWithoutThem) { ExpectExactBeside(0); }

TEST_F(FloodedNewcomers, ADearResultStaysExactBesideFour) { ExpectExactBeside(4); }

TEST_F(FloodedNewcomers, KnownBugADearResultStaysExactBesideABurstOfLightOnes) {
  KNOWN_BUG(ExpectExactBeside(64, 96));
}

// Room is kept for placing parts, for surprises and for the next window's light results.
TEST_F(ScheduledNode, AThrottledQueryLeavesLittleOfTheBudgetIdle) {
  constexpr int kWindows = 8;
  cluster_.config.budget = 2'000;
  Publish(kFirst, {Query("light", 0, 30), Query("glutton", 0, 100'000)});
  Launch(1, 10);
  time_.RunUntil(Close(kFirst + kWindows));
  int64_t taken = 0;
  for (const auto& [time, tuples] : hosts_[0].intake) taken += tuples;
  EXPECT_GE(taken, cluster_.config.budget * kWindows * kWindow / kSecond * 85 / 100);
}

// The tuples at each switch of a result that takes nearly all of every other window.
class BesideADearResult : public ScheduledNode, public testing::WithParamInterface<int> {};

TEST_P(BesideADearResult, ALightOneHasItsFirstSecond) {
  cluster_.config.budget = 2'000;
  for (int i = 0; i < 8; ++i)
    Publish(kFirst + i, {Query("light", 0, 45), Query("dear", 0, i % 2 == 1 ? GetParam() : 3)});
  Launch(1, 10);
  time_.RunUntil(Close(kFirst + 9));
  for (int i = 1; i < 8; ++i) {
    EXPECT_TRUE(Results("dear").at(i).exact || GetParam() > 485) << i;  // Or both do not fit.
    EXPECT_LE(Results("light").at(i).delay, 300 * kMillisecond) << i;
  }
}

INSTANTIATE_TEST_SUITE_P(Appetites, BesideADearResult, testing::Values(440, 485, 515, 530));

TEST_F(ScheduledNode, LateResultsLeaveMostOfTheShareFreeAtEachClose) {
  constexpr int64_t kShare = 2'000;
  cluster_.config.budget = kShare;
  std::vector<plan::PlannedQuery> queries;
  for (int i = 0; i < 20; ++i)
    queries.emplace_back(Query(fmt::format("q{}", i), 0, 90)).late = true;
  Publish(kFirst, queries);
  Launch(1, 4);
  time_.RunUntil(Close(kFirst + 5));
  const auto taken_in_last = [&](Nanos span) {
    int64_t taken = 0;
    for (const auto& [time, tuples] : hosts_[0].intake)
      taken += time > time_.Now() - span ? tuples : 0;
    return taken;
  };
  EXPECT_LT(taken_in_last(kSecond), kShare * 2 / 5);
  EXPECT_GT(taken_in_last(kWindow), kShare * 3 / 2);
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
