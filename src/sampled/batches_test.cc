// Arrivals at a boundary, most as Open vSwitch and pmacct made them from packets that held the
// time.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "packet/frame_writer.h"
#include "packet/make_packet.h"
#include "sampled/exporter.h"
#include "sampled/test_sflow.h"

namespace needlepoint::sampled {
namespace {

class BatchesTest : public testing::Test {
 protected:
  static constexpr Nanos kSpan = 3 * kSecond;
  static constexpr Window kSecondWindow = 1'003;
  static constexpr uint16_t kEarlyPort = 7;

  // Until 0.7 s before the boundary, 500 samples a second come in batches of so many datagrams.
  void Begin(int datagrams) {
    for (int time = -9'000; time < -700; time += 13 * datagrams) {
      for (int i = 0; i < datagrams; ++i) Send(time, 6 + sequence_ % 2, 0);
    }
  }

  // "58:1*1,6*6" is two datagrams, 58 ms after the boundary. The first has one sample, and the
  // second six. So many of them as follow the star were taken before the boundary. An "x" is lost.
  void Play(const std::string& batches) {
    for (const auto batch : absl::StrSplit(batches, ' ')) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(batch, ':');
      for (const auto datagram : absl::StrSplit(parts.second, ',')) {
        if (datagram == "x") {
          ++sequence_;
          samples_ += 6;
          continue;
        }
        Send(std::stoi(parts.first), datagram[0] - '0',
             datagram.size() > 1 ? datagram[2] - '0' : 0);
      }
    }
    ReadUntil((kSecondWindow + 1) * kSpan);
  }

  void Send(int milliseconds, uint32_t samples, uint32_t early) {
    const Nanos now = kSecondWindow * kSpan + milliseconds * kMillisecond;
    ReadUntil(now - kLongestSampleDelay);
    std::vector<std::string> entries;
    for (uint32_t i = 0; i < samples; ++i) {
      const Flow flow{Prefix::V4(1), Prefix::V4(2), i < early ? kEarlyPort : uint16_t{8}};
      entries.push_back(FlowEntry({.sequence = ++samples_, .one_in = 10, .input = 1},
                                  WriteFrame(MakeTcp(flow, 0x02), "")));
    }
    exporter_.Receive(now, Datagram(0, ++sequence_, now / kSecond * 1'000, entries));
  }

  void ReadUntil(Nanos time) {
    for (; (window_ + 1) * kSpan <= time; ++window_) {
      const Nanos end = (window_ + 1) * kSpan;
      for (exporter_.Read(end, *batch_); batch_->size > 0; exporter_.Read(end, *batch_)) {
        for (uint32_t i = 0; i < batch_->size && window_ == kSecondWindow; ++i)
          ++(batch_->packets[i].Bits(Field::kTcpSrcPort) == kEarlyPort ? moved_ : counted_);
      }
      const WindowSamples sealed = exporter_.Describe(window_);
      if (window_ + 1 == kSecondWindow) lost_before_ = sealed.lost;
      exporter_.SkipTo(end);
    }
  }

  Exporter exporter_{"r1", kSpan, {}};
  const std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
  Window window_ = kSecondWindow - 3;
  uint32_t sequence_ = 0;
  uint32_t samples_ = 0;
  int moved_ = 0;
  int counted_ = 0;  // After the boundary, and rightly.
  uint64_t lost_before_ = 0;
};

TEST_F(BatchesTest, MovesNoSampleThatIsLeftOverForASecondDatagram) {
  Begin(5);
  Play(
      "-674:7,6,6,6,6 -601:6 -596:6,6,6,6,6,6 -532:6,7,6,6,7,6 -477:6,6,6,7,6,6 -407:6,7,6,6,6 "
      "-337:6,7,7,6,6,6 -255:6,7,7,6,6 -184:6,7,6,6,6,6 -121:6,6,7,7,7,6 58:1*1,6*6 "
      "162:7*7,7*1,6,6,6,6 233:7,6,6,6,7,6 294:7,6,7,7,6,6 352:6,6,6,6,6 423:7,6,6,6,6,7 "
      "490:7,7,6,6,7 544:7,6,6,6,6,6 605:7,6,6,7,7 673:6,6,7,7,7 738:7,6,7,6,6 798:6,6,6,6,6 "
      "871:7,7,7,7,7 937:7,6,6,6 1002:7,7,7,6,6,6,2 1058:6,7,6,6");
  EXPECT_EQ(moved_, 0);
  EXPECT_GE(counted_, 480);
}

TEST_F(BatchesTest, MovesNoSampleThatAStarvedAgentHoldsForOverASecond) {
  Begin(5);
  Play("-546:6,6 -541:7 461:5*5,6*6,6*6,7*7,6*6,6*6 1197:5*5,6,7,7,6 1481:7,7,6,6,7,7");
  EXPECT_EQ(moved_, 0);
  EXPECT_GE(counted_, 40);
}

TEST_F(BatchesTest, MovesNoSampleOfAnAgentThatFaltersAndThenStalls) {
  Begin(1);
  Play(
      "-641:5 -625:6 -547:7 -500:6 -453:7 -350:6 -259:7 -117:7 1171:2*2,7 1191:6 1202:6 1208:6 "
      "1226:7 1267:7 1287:6 1307:6 1324:6 1358:5,0 1383:6 1389:7 1429:6,6 1435:6");
  EXPECT_EQ(moved_, 0);
  EXPECT_GE(counted_, 25);
}

TEST_F(BatchesTest, MovesNoSampleOfABatchThatIsCutInTwo) {
  Begin(5);
  Play(
      "-657:6,6,6,7,7 -624:6,6 -560:7,6,6,7,7,7 -495:7,6,6 -487:6,7 -417:6,6,6,6,6,6 "
      "-355:6,6,7,6,6,7 -282:7,6,6,6 -205:5,6,6,6,6 -199:6,6 -144:6 -137:6,6,6,6 -49:6,6,6,6,6 "
      "-37:6,7 6:6*6,7*7,6*6 16:7*7,6*6,6*6 67:6*3,6,6,7,7 134:6,6,6,6,6,7 208:6,6,6,7,7,6 "
      "275:7,7,7,6,6 334:6,7,6,6,7,6 372:7,6,6 436:6,6,7,6,6 503:6,7,6,6,6 576:6,6,7,6,6,6 "
      "643:6,6,7,6,6 903:6,6,7,6,6,7 990:7,6,6,6,7 1049:6,7,6 1069:6,6");
  EXPECT_EQ(moved_, 0);
  EXPECT_GE(counted_, 360);
}

TEST_F(BatchesTest, MovesNoSampleOfALongStallsBacklog) {
  Begin(1);
  Play("1500:7*7,7*7 1600:7*7,7*7 1700:7*7,7*7 1800:7*7,7*7 1900:7*7,7 2700:7 2710:7 2720:7");
  EXPECT_EQ(moved_, 0);
  EXPECT_GE(counted_, 7);
}

TEST_F(BatchesTest, AllowsInBothWindowsForALostDatagramOfLeftOvers) {
  Begin(5);
  Play("-121:6,6,7,7,7,6 58:1*1,6*6 162:x,7*1,6,6,6,6 233:7,6,6,6,7,6");
  EXPECT_EQ(moved_, 0);
  EXPECT_GE(lost_before_, 60);
}

TEST_F(BatchesTest, TrustsAnIdleAgentToSendWithinASecond) {
  Play("-8500:1 -5000:1 -500:1 500:1*1 1500:2 2500:2");
  EXPECT_EQ(moved_, 0);
  EXPECT_EQ(counted_, 4);
}

}  // namespace
}  // namespace needlepoint::sampled
