#include "stream/replay_host.h"

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class ReplayTest : public Rig {
 protected:
  ReplayTest() {
    cluster_.unpaced = true;
    cluster_.timeline.stretches = {{kFirst, kFirst + 1}};
  }
};

TEST_F(ReplayTest, EachRoundTripIsChargedHoweverLongItReallyTakes) {
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 3);
  switches_[1].slowness = 70 * kSecond;
  Replay();
  ASSERT_EQ(Results("a").size(), 2);
  for (const Delivery& result : Results("a")) {
    EXPECT_TRUE(result.exact);
    EXPECT_EQ(result.delay, 5 * kOneWay);  // Three rounds, of which the first waits for the close.
  }
}

TEST_F(ReplayTest, QueriesThatMoveToAnotherNodeInEveryWindowAreAllCommitted) {
  constexpr int kWindows = 150;
  cluster_.timeline.stretches = {{kFirst, kFirst + kWindows - 1}};
  for (int i = 0; i < kWindows; ++i)
    Publish(kFirst + i, {Query("a", i % 8), Query("b", i / 3 % 8)});
  Launch(8, 1);
  Replay();
  EXPECT_EQ(Results("a").size(), kWindows);
  EXPECT_EQ(Results("b").size(), kWindows);
}

// A window takes a commit, an audit and the settled mark. Each node also reads cursors once.
TEST_F(ReplayTest, ALightWindowTakesTwoWritesAndOneReadingANode) {
  constexpr int kWindows = 200;
  constexpr int kNodes = 4;
  cluster_.timeline.stretches = {{kFirst, kFirst + kWindows - 1}};
  Publish(kFirst, {Query("a", 0, 0)});
  Launch(kNodes, 1);
  const store::Revision plans = database_.revision();
  Replay();
  EXPECT_EQ(Results("a").size(), kWindows);
  EXPECT_LE(database_.revision() - plans, 2 * kWindows);
  int transactions = 0;
  for (const Host& host : hosts_) transactions += host.process->store->transactions();
  EXPECT_LE(transactions, (3 + kNodes) * kWindows);
}

TEST_F(ReplayTest, PeersRunPartsAndReportTheTuples) {
  cluster_.config.budget = 8'000;
  Publish(kFirst, {Divisible("wide", 0)});
  Launch(8, 4);
  Replay();
  EXPECT_TRUE(Results("wide").at(0).exact && Results("wide").at(1).exact);
  EXPECT_GE(reported_tuples_, 2 * 4 * 1'280);
  EXPECT_LE(reported_peak_, 1'000);
}

TEST_F(ReplayTest, ReportsTooLargeToSendAreAskedForInPieces) {
  largest_report_ = 8'000;
  Publish(kFirst, {Query("a", 0, 100'000), Query("b", 0, 100'000)});
  Launch(1, 1);
  Replay();
  EXPECT_TRUE(Results("a").at(0).exact && Results("b").at(0).exact);
}

TEST_F(ReplayTest, RunsObeyTheBudgetAndCrossGaps) {
  cluster_.config.budget = 1'000;
  cluster_.timeline.stretches = {{kFirst, kFirst + 1}, {9'000'000, 9'000'001}};
  Publish(kFirst, {Query("fits", 0, 150), Query("glutton", 0, 100'000)});
  Launch(1, 5);
  switches_[2].deaf_until = time_.Now() + 20 * kSecond;
  Replay();
  EXPECT_LE(reported_peak_, 1'000);
  EXPECT_LE(reported_tuples_, 4 * 3 * 1'000);
  ASSERT_EQ(Results("fits").size(), 4);
  for (const Delivery& result : Results("fits")) EXPECT_TRUE(result.exact);
  EXPECT_FALSE(Results("glutton").back().exact);
}

TEST_F(ReplayTest, ANodeThatIsHeldUpSaysByWhat) {
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 1);
  hosts_[1].store_down = true;
  conductor_->RunUntil(kNever);
  time_.RunFor(10 * kSecond);
  conductor_->Remind();
  time_.RunFor(kSecond);
  EXPECT_EQ(conductor_->waits(), (std::map<uint32_t, std::string>{{1, "the store (no leader)"}}));
  hosts_[1].store_down = false;
  Replay();
  EXPECT_EQ(Results("a").size(), 2);
}

}  // namespace
}  // namespace needlepoint::stream
