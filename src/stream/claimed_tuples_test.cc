#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using ClaimedTuplesTest = Rig;

TEST_F(ClaimedTuplesTest, ASwitchCannotSpendMoreOfTheBudgetThanItWasGranted) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 3);
  protocol::Report forged{.id = 1, .sections = {{}}};
  forged.sections[0].mirrored.count = 4'000'000'000;
  while (time_.Now() < Close(kFirst + 5)) {
    Post({protocol::Role::kSwitch, 1}, 0, forged, 0);
    time_.RunFor(kSecond / 2);
  }
  ExpectExact("a", 4, kWindow);
}

TEST_F(ClaimedTuplesTest, KnownBugNorCanItWithManyUnaskedReports) {
  cluster_.config.budget = 300;
  Publish(kFirst, {Query("a", 0, 20)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1) - kSecond / 10);
  ASSERT_TRUE(Results("a").at(0).exact);
  while (time_.Now() < Close(kFirst + 5)) {
    Post({protocol::Role::kSwitch, 1}, 0, protocol::Report{.id = 1, .clock = time_.Now()}, 1);
    time_.RunFor(2 * kMillisecond);
  }
  // That switch alone may be left out.
  const Delivery result = Results("a").at(3);
  KNOWN_BUG(EXPECT_TRUE(result.exact || result.missing == 1));
}

TEST_F(ClaimedTuplesTest, AnAnswerToTheProcessBeforeARestartCountsInFull) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("a", 0, 600)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 2) - kSecond);
  Boot(0);
  time_.RunFor(kSecond);
  protocol::Report late{.id = 1, .sections = {{}}};
  late.sections[0].mirrored.count = 600;
  Post({protocol::Role::kSwitch, 1}, 0, late, 1 + late.sections[0].Tuples());
  time_.RunUntil(Close(kFirst + 4));
  EXPECT_LE(PeakIntake(0), cluster_.config.budget);
}

TEST_F(ClaimedTuplesTest, ANodeHasThePlansShareWhateverItsOwnFileSays) {
  cluster_.config.budget = 100;
  Publish(kFirst, {Query("a", 0, 500)});
  Launch(1, 3);
  members_.share = 10'000;
  Publish(kFirst + 2, {Query("a", 0, 500)});
  time_.RunUntil(Close(kFirst + 6));
  EXPECT_FALSE(Results("a").front().exact);
  EXPECT_TRUE(Results("a").back().exact);
}

}  // namespace
}  // namespace needlepoint::stream
