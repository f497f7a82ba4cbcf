#include "base/known_bug.h"
#include "capture/capture_source.h"
#include "capture/test_records.h"
#include "packet/test_tunnels.h"

namespace needlepoint {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class TunnelCheckTest : public CaptureIndexTest {
 protected:
  // In one window. `frame` is given the numbers from `first` on.
  static std::string Records(int64_t second, uint32_t first, uint32_t count, const auto& frame) {
    std::string records;
    for (uint32_t i = first; i < first + count; ++i) records += Record(second, frame(i));
    return records;
  }
  static std::string Mirrored(int64_t second, uint32_t first, uint32_t count) {
    return Records(second, first, count, [](uint32_t i) { return InErspan(i); });
  }
  static std::string Ordinary(int64_t second, uint32_t count) {
    return Records(second, 1'000 * second, count, MirroredSyn);
  }

  // Those to port 80, in the first windows.
  static std::vector<uint32_t> SynsByWindow(CaptureIndex index) {
    const auto source =
        ReplayCapture(std::make_shared<CaptureIndex>(std::move(index)), 0, 0).value();
    const auto batch = std::make_unique<PacketBatch>();
    std::vector<uint32_t> counts(4);
    for (Window window = 0; window < 4; ++window) {
      while (source->Read((window + 1) * kSecond, *batch).ok() && batch->size > 0) {
        for (uint32_t i = 0; i < batch->size; ++i) {
          EXPECT_EQ(batch->packets[i].Bits(Field::kTcpDstPort), 80);
          ++counts[window];
        }
      }
    }
    return counts;
  }
};

TEST_F(TunnelCheckTest, AMirrorInATunnelThatIsNotNamedIsNeverExact) {
  EXPECT_EQ(Lacking(Mirrored(1, 0, 5) + Ordinary(2, 1) + Mirrored(4, 5, 5)), ".xxxx...");
  const CaptureIndex late = Index(Ordinary(1, 500) + Mirrored(2, 0, 100) + Ordinary(3, 100));
  EXPECT_EQ(Lacking(late), "..x.....");
  EXPECT_THAT(late.warnings, Contains(HasSubstr("--tunnel erspan")));
  rules_.tunnel = MirrorTunnel::kVxlan;
  EXPECT_EQ(Lacking(Mirrored(1, 0, 5)), ".x......");
  EXPECT_EQ(Lacking(Ordinary(1, 5) + Ordinary(3, 5)), ".xxx....");
}

TEST_F(TunnelCheckTest, TrafficThatHoldsSomeTunnelsStaysExact) {
  EXPECT_EQ(Lacking(Ordinary(1, 200) + Mirrored(1, 0, 90) + Mirrored(2, 500, 3)), "........");
  rules_.tunnel = MirrorTunnel::kNone;
  EXPECT_EQ(Lacking(Mirrored(1, 0, 200)), "........");
}

TEST_F(TunnelCheckTest, OnlyTheFramesInsideCountInAnyOrder) {
  rules_.tunnel = MirrorTunnel::kErspan;
  const std::string blocks =
      Mirrored(2, 10, 3) + Mirrored(1, 0, 9) + Mirrored(1, 13, 1) + Mirrored(2, 9, 1);
  const CaptureIndex index = Index(blocks);
  EXPECT_THAT(index.warnings, IsEmpty());
  EXPECT_EQ(Lacking(index), "........");
  EXPECT_THAT(SynsByWindow(Index(blocks + Ordinary(2, 7))), testing::ElementsAre(0, 10, 4, 0));
}

TEST_F(TunnelCheckTest, ALossDegradesEachWindowThatItMayHaveFallenIn) {
  rules_.tunnel = MirrorTunnel::kErspan;
  const CaptureIndex index = Index(Mirrored(0, 0, 5) + Mirrored(0, 7, 3) + Mirrored(1, 10, 5) +
                                   Mirrored(2, 15, 5) + Mirrored(5, 23, 5) + Mirrored(6, 28, 5));
  EXPECT_EQ(Lacking(index), "x.xxxx..");
  EXPECT_THAT(index.warnings, Contains(HasSubstr("has lost 5 frames")));
  EXPECT_EQ(
      Lacking(Mirrored(0, 90, 5) + Mirrored(1, 95, 5) + Mirrored(2, 0, 5) + Mirrored(3, 5, 5)),
      ".xx.....");
  EXPECT_EQ(Lacking(Mirrored(0, 0, 5) + RecordAt(1'000'000, InErspan(5), "", 0, 36)), ".x......");
}

TEST_F(TunnelCheckTest, KnownBugABusyTunnelThatEndsBeforeTheCaptureIsMissed) {
  rules_.tunnel = MirrorTunnel::kErspan;
  std::string blocks;
  for (uint32_t second = 0; second < 4; ++second) blocks += Mirrored(second, 100 * second, 100);
  KNOWN_BUG(EXPECT_EQ(Lacking(blocks + Ordinary(7, 1)), "....xxxx"));
}

TEST_F(TunnelCheckTest, KnownBugOneTunnelledPacketHidesNoPlainMirror) {
  rules_.tunnel = MirrorTunnel::kErspan;
  KNOWN_BUG(EXPECT_EQ(Lacking(Mirrored(1, 1, 1) + Ordinary(1, 200)), ".x......"));
}

TEST_F(TunnelCheckTest, KnownBugAFewFramesThatComeTwiceCountOnce) {
  rules_.tunnel = MirrorTunnel::kErspan;
  const std::vector<uint32_t> counts = SynsByWindow(Index(Mirrored(1, 1, 100) + Mirrored(1, 9, 2)));
  KNOWN_BUG(EXPECT_LE(counts[1], 100));
}

}  // namespace
}  // namespace needlepoint
