#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

using LeadershipTest = PlannersTest;

TEST_F(LeadershipTest, ASilentStoreIsUnreachableBeforeItsCallFails) {
  Start();
  FaultyStore& store = planners_[0]->store;
  time_.RunFor(5 * kBeat);
  EXPECT_TRUE(Node().leadership().StoreReachable());

  store.patience = 6 * kSecond;
  store.cut_off = true;
  time_.RunFor(kBeat + 1'100 * kMillisecond);
  EXPECT_FALSE(Node().leadership().StoreReachable());

  store.cut_off = false;
  time_.RunFor(store.patience + kBeat);
  EXPECT_TRUE(Node().leadership().StoreReachable());
}

}  // namespace
}  // namespace needlepoint::planner
