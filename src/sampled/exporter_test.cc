#include "sampled/exporter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/frame_writer.h"
#include "packet/make_packet.h"
#include "sampled/test_sflow.h"

namespace needlepoint::sampled {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr Nanos kLength = 3 * kSecond;
constexpr Window kFirstWindow = 1'000;
constexpr Nanos kTick = 10 * kMillisecond;
constexpr int64_t kPacketsInTick = 200;
constexpr int64_t kPacketsInWindow = kPacketsInTick * kLength / kTick;

// A router that samples every so many packets, so that each estimate can be known in advance. It
// sends a datagram for five samples, and whatever it has each second.
class ExporterTest : public testing::Test {
 protected:
  struct Sealed : WindowSamples {
    int64_t Unplaced() const {
      int64_t packets = static_cast<int64_t>(lost);
      for (const UndatedSample& sample : undated) packets += sample.one_in;
      return packets;
    }
    int64_t estimate = 0;
  };

  ExporterTest() { Run(2 * kLength + kLongestSampleDelay); }

  void Run(Nanos time) {
    for (const Nanos end = now_ + time; now_ < end;) {
      now_ += kTick;
      counted_ += packets_in_tick_;
      for (owed_ += stalled_ ? 0 : packets_in_tick_; owed_ >= sample_.one_in;
           owed_ -= sample_.one_in) {
        ++sample_.sequence;
        held_.push_back(FlowEntry(sample_, frame_));
        if (held_.size() == 5) Send();
      }
      if (!silent_ && (now_ + 5 * kTick) % counter_period_ == 0)
        held_.push_back(CountersEntry(1, counted_));
      if (!held_.empty() && (now_ + 5 * kTick) % kSecond == 0) Send();
      Follow();
    }
  }

  void Send() {
    const std::string bytes = Datagram(sub_agent_, ++sequence_, (now_ - booted_) / kMillisecond,
                                       std::exchange(held_, {}));
    for (int i = 0; i < copies_; ++i) exporter_.Receive(now_, bytes);
    sent_.push_back(bytes);
    if (repeats_after_ > 0 && std::ssize(sent_) > repeats_after_)
      exporter_.Receive(now_, sent_.end()[-1 - repeats_after_]);
  }

  // As a switch does.
  void Follow() {
    const Nanos until = now_ - kLongestSampleDelay;
    if (until < window_ * kLength) return;
    if (until == window_ * kLength) return exporter_.SkipTo(until);
    for (exporter_.Read(until, *batch_); batch_->size > 0; exporter_.Read(until, *batch_))
      yielded_ += batch_->size;
    if (until < (window_ + 1) * kLength) return;
    sealed_.push_back({exporter_.Describe(window_++)});
    sealed_.back().estimate = std::exchange(yielded_, 0) * sealed_.back().unit;
    exporter_.SkipTo(until);
  }

  // Each test begins 1.1 s into a window, which this ends and seals.
  const Sealed& SealNext() {
    for (const size_t before = sealed_.size(); sealed_.size() == before;) Run(kTick);
    return sealed_.back();
  }

  static void ExpectHolds(const Sealed& window, int64_t packets = kPacketsInWindow) {
    EXPECT_FALSE(window.partial);
    EXPECT_LE(window.estimate, packets);
    EXPECT_GE(window.estimate + window.Unplaced() + static_cast<int64_t>(window.missed), packets);
  }
  static void ExpectFlawless(const Sealed& window) {
    ExpectHolds(window);
    EXPECT_EQ(window.lost + window.missed, 0);
    EXPECT_LE(window.undated.size(), 20);
  }
  std::vector<std::string> Problems() const { return exporter_.reports().Recent(now_); }

  Exporter exporter_{"r1", kLength, {7}};
  const std::string frame_ = WriteFrame(MakeTcp({Prefix::V4(1), Prefix::V4(2)}, 0x02), "");
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  Nanos now_ = kFirstWindow * kLength;
  Window window_ = kFirstWindow;
  int64_t yielded_ = 0;
  std::vector<Sealed> sealed_;

  FlowSample sample_{.source_index = 1, .one_in = 100, .input = 1, .output = 2};
  int64_t packets_in_tick_ = kPacketsInTick;
  Nanos counter_period_ = kSecond;
  Nanos booted_ = now_ - 100 * kSecond;
  uint32_t sub_agent_ = 0;
  uint32_t sequence_ = ~0U - 300;  // It wraps around, like the next.
  uint32_t counted_ = ~0U - 150'000;
  int64_t owed_ = 0;
  std::vector<std::string> held_;
  int copies_ = 1;  // Of each datagram that arrive.
  std::vector<std::string> sent_;
  ptrdiff_t repeats_after_ = 0;  // Each comes again so many datagrams later.
  bool stalled_ = false;
  bool silent_ = false;
};

TEST_F(ExporterTest, HasWholeAndCheckedWindowsFromTheFirstThatItHeardBegin) {
  EXPECT_TRUE(sealed_.at(0).partial);
  ExpectFlawless(sealed_.at(1));
  ExpectFlawless(SealNext());
  EXPECT_TRUE(sealed_.back().checked);
  EXPECT_EQ(sealed_.back().one_in, 100);
  EXPECT_THAT(Problems(), testing::IsEmpty());
}

TEST_F(ExporterTest, CountsLostDatagramsOnceAndOnlyInTheirWindow) {
  copies_ = 0;
  Run(500 * kMillisecond);
  copies_ = 1;
  ExpectHolds(SealNext());
  EXPECT_THAT(sealed_.back().lost, testing::AllOf(testing::Ge(10'000), testing::Le(12'500)));
  EXPECT_EQ(sealed_.back().missed, 0);
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, AllowsInBothWindowsForALossAtTheirBoundary) {
  Run(1'700 * kMillisecond);
  copies_ = 0;
  Run(500 * kMillisecond);
  copies_ = 1;
  ExpectHolds(SealNext());
  ExpectHolds(SealNext());
}

TEST_F(ExporterTest, AllowsForSamplesThatTheRouterSaysItLost) {
  sample_.sequence += 30;
  sample_.drops += 20;
  EXPECT_EQ(SealNext().lost, 50 * 100);
}

TEST_F(ExporterTest, CountsNoDatagramTwice) {
  copies_ = 2;
  ExpectHolds(SealNext());
}

TEST_F(ExporterTest, TakesALateRepeatForNoNewStartEvenAcrossOne) {
  for (const ptrdiff_t later : {3, 100, 250}) {
    repeats_after_ = later;
    ExpectFlawless(SealNext());
  }
  booted_ = now_;
  sequence_ = sample_.sequence = counted_ = 0;
  for (int window = 0; window < 4; ++window) EXPECT_LE(SealNext().estimate, kPacketsInWindow);
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, FollowsAnAgentThatStartsAnewWithAnotherUptime) {
  booted_ += 50 * kSecond;
  sequence_ = sample_.sequence = 0;
  for (int window = 0; window < 4; ++window) EXPECT_TRUE(SealNext().partial);
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, FollowsAChangeOfRateEitherWay) {
  for (const uint32_t one_in : {400, 50, 70}) {
    const uint32_t before = std::exchange(sample_.one_in, one_in);
    const Sealed& changing = SealNext();
    EXPECT_FALSE(changing.partial);
    EXPECT_GE(changing.one_in, std::max(before, one_in));
    EXPECT_NEAR(changing.estimate, kPacketsInWindow, 0.15 * kPacketsInWindow);
    const Sealed& changed = SealNext();
    EXPECT_EQ(std::pair(changed.one_in, changed.unit), std::pair(one_in, one_in));
  }
}

TEST_F(ExporterTest, TakesItsUnitFromAWindowsFirstSample) {
  exporter_ = Exporter("r1", kLength, {});
  EXPECT_EQ(SealNext().unit, 100);
}

TEST_F(ExporterTest, GivesSamplesOfAnotherRateTheirWeight) {
  const FlowSample other{.source_index = 5, .one_in = 5'000, .input = 5};
  exporter_.Receive(now_, Datagram(1, 1, 0, {CountersEntry(5, 0)}));
  exporter_.Receive(now_, Datagram(1, 2, 0, {FlowEntry(other, frame_, true)}));
  ExpectHolds(SealNext(), kPacketsInWindow + 5'000);
  EXPECT_GT(sealed_.back().estimate, kPacketsInWindow);
  EXPECT_EQ(std::pair(sealed_.back().unit, sealed_.back().one_in), std::pair(100U, 5'000U));
  EXPECT_FALSE(sealed_.back().checked);
}

TEST_F(ExporterTest, TakesARestartForAnUnknownLoss) {
  booted_ = now_;
  sequence_ = sample_.sequence = counted_ = 0;
  EXPECT_TRUE(SealNext().partial);
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, SeesAStallThatLeavesNoGapInTheCounters) {
  stalled_ = true;
  Run(900 * kMillisecond);
  stalled_ = false;
  ExpectHolds(SealNext());
  EXPECT_GE(sealed_.back().missed, 18'000);
  EXPECT_FALSE(sealed_.back().checked);
  EXPECT_THAT(Problems(), Contains(HasSubstr("Port 1 of switch r1 counted 20000 packets")));
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, WidensTheFollowingWindowsUntilLateCountersAgreeAgain) {
  counter_period_ = 15 * kSecond;
  for (int i = 0; i < 2; ++i) {
    stalled_ = true;
    Run(kSecond);
    stalled_ = false;
    Run(2 * kSecond);
    EXPECT_EQ(std::pair(sealed_.back().checked, sealed_.back().missed),
              std::pair(false, uint64_t{0}));
  }
  for (int i = 0; i < 5; ++i) EXPECT_GE(SealNext().missed, 40'000) << i;
  EXPECT_THAT(Problems(), Contains(HasSubstr("may be too low")));
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, DoesNotDateTheBacklogOfAPause) {
  Run(1'500 * kMillisecond);
  stalled_ = silent_ = true;
  Run(1'400 * kMillisecond);
  stalled_ = silent_ = false;
  owed_ += 140 * kPacketsInTick;
  EXPECT_TRUE(SealNext().partial);
  EXPECT_TRUE(SealNext().partial);
  EXPECT_LE(sealed_.back().estimate, kPacketsInWindow * 2 / 3);
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, LacksEveryWindowOfASilentRouterOrLineCard) {
  for (const bool others_go_on : {false, true}) {
    Run(kLength);
    copies_ = 0;
    for (uint32_t i = 1; i <= 60; ++i) {
      if (others_go_on) exporter_.Receive(now_, Datagram(1, i, i * 100, {CountersEntry(5, 0)}));
      Run(100 * kMillisecond);
    }
    EXPECT_TRUE(sealed_.back().partial && sealed_.end()[-2].partial);
    copies_ = 1;
    for (uint32_t i = 61; i <= 90; ++i) {
      if (others_go_on) exporter_.Receive(now_, Datagram(1, i, i * 100, {CountersEntry(5, 0)}));
      Run(100 * kMillisecond);
    }
    ExpectHolds(sealed_.back());
  }
}

TEST_F(ExporterTest, CountsNoSampleInAWindowThatMayNotBeItsOwn) {
  Run(1'880 * kMillisecond);
  ASSERT_FALSE(held_.empty());
  packets_in_tick_ = 0;
  ExpectHolds(SealNext(), kPacketsInWindow - 2 * kPacketsInTick);
  ExpectHolds(SealNext(), 0);
}

TEST_F(ExporterTest, DatesNeitherABatchThatSpansABoundaryNorWhatItLeftOver) {
  Run(1'700 * kMillisecond);
  stalled_ = silent_ = true;
  Run(200 * kMillisecond);
  packets_in_tick_ = 0;
  Run(30 * kMillisecond);
  stalled_ = false;
  owed_ += 20 * kPacketsInTick;
  sample_.one_in = 95;  // So that some are left over.
  Run(200 * kMillisecond);
  ASSERT_FALSE(held_.empty());
  silent_ = false;
  SealNext();
  ExpectHolds(SealNext(), 0);
}

TEST_F(ExporterTest, LeavesOutEgressAndCorePorts) {
  for (const FlowSample& sample :
       {FlowSample{.source_index = 2, .one_in = 100, .input = 1, .output = 2},
        FlowSample{.source_index = 7, .one_in = 100, .input = 7}})
    held_.insert(held_.end(), 20, FlowEntry(sample, frame_));
  ExpectFlawless(SealNext());
}

TEST_F(ExporterTest, IsNotWholeIfItsRouterSamplesOnlyEgress) {
  exporter_ = Exporter("r1", kLength, {});
  sample_.source_index = sample_.output;
  Run(3 * kLength);
  EXPECT_TRUE(sealed_.back().partial);
  EXPECT_THAT(Problems(), Contains(HasSubstr("only of packets that leave")));
}

TEST_F(ExporterTest, CountsBadDatagramsAndForgetsThemInAMinute) {
  for (int i = 0; i < 3; ++i) exporter_.Receive(now_, Words({0x000a0010, 0, 0, 0}));
  ExpectFlawless(SealNext());
  EXPECT_THAT(Problems(), Contains(HasSubstr("dropped 3 datagrams. The last was IPFIX")));
  now_ += 60 * kSecond;
  EXPECT_THAT(Problems(), testing::IsEmpty());
}

}  // namespace
}  // namespace needlepoint::sampled
