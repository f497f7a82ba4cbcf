#include "stream/pending_results.h"

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using PendingResultsTest = Rig;

TEST_F(PendingResultsTest, NewNodesGiveTheResultsThatLostOnesOwed) {
  Publish(kFirst, {Query("a", 0), Query("b", 1)});
  Launch(2, 3);
  time_.RunUntil(Close(kFirst + 2) + kSecond);
  for (Host& host : hosts_) host.process.reset();
  time_.RunUntil(Close(kFirst + 6) + kSecond);
  for (planning::Member& lost : members_.streams) lost.terms = {{0, kFirst + 7}};
  members_.streams.resize(4, {.terms = {{kFirst + 8}}});
  Publish(kFirst + 8, {Query("a", 2), Query("b", 3)});
  hosts_.resize(4);
  Boot(2);
  Boot(3);
  for (const char* query : {"a", "b"}) ExpectExact(query, 14, 8 * kWindow);
}

TEST_F(PendingResultsTest, AQueryThatIsFarBehindHoldsUpNoOther) {
  cluster_.config.budget = 2'000;
  Publish(kFirst, {Query("behind", 0, 100'000)});
  time_.RunFor(3 * kMaxOpenWindows * kWindow);
  const Window first = kFirst + 3 * kMaxOpenWindows + 2;
  planning::PlannedQuery added = Query("added", 1);
  added.first_window = first;
  Publish(first, {Query("behind", 0, 100'000), added});
  Launch(2, 4);
  time_.RunUntil(Close(first + 3) - kSecond / 10);
  EXPECT_LT(Results("behind").size(), kMaxOpenWindows);
  ASSERT_EQ(Results("added").size(), 3);
  for (const Delivery& result : Results("added")) EXPECT_LT(result.delay, kWindow);
}

}  // namespace
}  // namespace needlepoint::stream
