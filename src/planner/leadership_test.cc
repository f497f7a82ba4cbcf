#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

using LeadershipTest = PlannersTest;

TEST_F(LeadershipTest, ASilentStoreIsUnreachableBeforeItsCallFails) {
  Start();
  FaultyStore& store = planners_[0]->store;
  time_.RunFor(5 * control::kBeat);
  EXPECT_TRUE(Node().leadership().StoreReachable());

  store.patience = 6 * kSecond;
  store.cut_off = true;
  time_.RunFor(control::kBeat + 1'100 * kMillisecond);
  EXPECT_FALSE(Node().leadership().StoreReachable());

  store.cut_off = false;
  time_.RunFor(store.patience + control::kBeat);
  EXPECT_TRUE(Node().leadership().StoreReachable());
}

TEST_F(LeadershipTest, OneLostCallDoesNotMakeTheStoreUnreachable) {
  Start();
  FaultyStore& store = planners_[0]->store;
  store.patience = 750 * kMillisecond;
  // Whichever moment the beat comes at, one of these outages takes its call.
  for (int outage = 0; outage < 20; ++outage) {
    store.cut_off = true;
    time_.RunFor(200 * kMillisecond);
    store.cut_off = false;
    for (int step = 0; step < 29; ++step) {
      time_.RunFor(100 * kMillisecond);
      ASSERT_TRUE(Node().leadership().StoreReachable());
    }
  }
}

TEST_F(LeadershipTest, ALeaderThatBeatsButHearsOfNoResultsIsReplaced) {
  Start();
  Window settled = kFirst;
  const auto settle = [&](int windows) {
    for (; windows > 0; --windows) {
      ASSERT_TRUE(database_.Apply({.then = {store::kSettled.Put(++settled)}}).ok());
      time_.RunFor(kLength);
    }
  };
  for (int window = 0; window < 20; ++window) {
    settle(1);
    ASSERT_TRUE(Node(0).leadership().Leading());
  }
  planners_[0]->store.waits_lag = 1'000 * kSecond;
  settle(4);
  EXPECT_FALSE(Node(0).leadership().Leading());
  const int next = Node(1).leadership().Leading() ? 1 : 2;
  for (int window = 0; window < 20; ++window) {
    settle(1);
    ASSERT_TRUE(Node(next).leadership().Leading());
  }
}

// Its cursor moves often enough, but ever further behind.
TEST_F(LeadershipTest, ASlowLeaderIsReplacedAndOneThatCatchesUpIsNot) {
  control::PutFirstPlan(database_, cluster_);
  Window settled = kFirst + 100;
  Window read = kFirst;
  const auto lead = [&](int seconds, int windows_in_six) {
    for (int second = 0; second < seconds; ++second) {
      settled += second % 3 == 0 ? 1 : 0;
      read += second % (6 / windows_in_six) == 0 ? 1 : 0;
      const auto beat = database_.Apply(
          {{{store::Condition::Kind::kValueEquals, {store::kLeaderKey}, 0, "0"}},
           {store::Put(store::kLeaderKey, "0"), store::kSettled.Put(settled),
            delivery::kEventLog.settled.Put(read),
            store::Put(delivery::kAlertCursorKey, delivery::Position{.low = read}.ToString())}});
      if (!beat.value().succeeded) return false;
      time_.RunFor(kSecond);
    }
    return true;
  };
  ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kLeaderKey, "0")}}).ok());
  Restart(1);
  EXPECT_TRUE(lead(60, 6));
  EXPECT_FALSE(lead(12, 1));
}

TEST_F(LeadershipTest, ALeaderWhoseBeatsStopIsNotSureOfTheLead) {
  Start();
  time_.RunFor(5 * control::kBeat);
  EXPECT_TRUE(Node().leadership().SurelyLeading());
  planners_[0]->store.cut_off = true;
  while (!Node(1).leadership().Leading() && !Node(2).leadership().Leading())
    time_.RunFor(10 * kMillisecond);
  EXPECT_TRUE(Node().leadership().Leading());
  EXPECT_FALSE(Node().leadership().SurelyLeading());
}

}  // namespace
}  // namespace needlepoint::planner
