#include "store/outage.h"

#include <gtest/gtest.h>

namespace needlepoint::store {
namespace {

constexpr uint64_t kDraw = 7 * kSecond;

TEST(Outage, ManyNodesSpreadTheirTriesUntilTheFirstAnswer) {
  Outage outage(1'000, 2 * kSecond);
  EXPECT_EQ(outage.NoteFailure(kSecond, kDraw), 2 * kSecond);
  outage.NoteAnswer();
  EXPECT_FALSE(outage.IsOn(9 * kSecond));
}

TEST(Outage, AnElectionDelaysNoTryButALongerSilenceDoes) {
  Outage outage(1'000, 2 * kSecond);
  outage.NoteAnswer();
  EXPECT_EQ(outage.NoteFailure(10 * kSecond, kDraw), 0);
  EXPECT_EQ(outage.NoteFailure(11 * kSecond, kDraw), 0);
  EXPECT_EQ(outage.NoteFailure(12 * kSecond, kDraw), 2 * kSecond);
}

TEST(Outage, FewNodesNeverWait) {
  Outage outage(Outage::kHarmlessNodes, 2 * kSecond);
  EXPECT_EQ(outage.NoteFailure(100 * kSecond, kDraw), 0);
  EXPECT_FALSE(outage.IsOn(200 * kSecond));
}

}  // namespace
}  // namespace needlepoint::store
