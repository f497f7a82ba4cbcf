#include "capture/repeat_check.h"

#include "capture/test_records.h"

namespace needlepoint {
namespace {

class RepeatCheckTest : public CaptureIndexTest {
 protected:
  static std::string Segment(int number, const std::string& ends = kEnds,
                             const std::string& ttl = "40", const std::string& port = "04d2") {
    const std::string tcp =
        fmt::format("{} 0050 {:08x} 00000000 5002 2000 0000 0000", port, number);
    return kMacs + "0800" + Ipv4("06", tcp, ends, ttl);
  }

  // So many different packets in that window, each at these delays in microseconds.
  static std::string Repeated(int64_t second, int packets, const std::vector<int64_t>& delays,
                              uint32_t interface = 0) {
    std::string blocks;
    for (int i = 0; i < packets; ++i) {
      for (const int64_t delay : delays) {
        blocks += RecordAt(second * 1'000'000 + i * 100 + delay,
                           Segment(static_cast<int>(second) * 10'000 + i), "", interface);
      }
    }
    return blocks;
  }

  std::set<Window> Doubled(const std::string& blocks) { return Index(blocks).doubled; }
};

TEST_F(RepeatCheckTest, NamesEachWindowWithATwinOnceTheFileHasEnough) {
  const std::string blocks = Repeated(1, 7, {0, 20}) + Repeated(2, 9, {0});
  EXPECT_THAT(Doubled(blocks), testing::IsEmpty());
  EXPECT_THAT(Doubled(blocks + Repeated(4, 1, {0, 20})), testing::ElementsAre(1, 4));
  EXPECT_EQ(Lacking(blocks + Repeated(4, 1, {0, 20})), ".x..x...");
  EXPECT_THAT(Doubled(Repeated(1, 8, {0, 20}) + Repeated(2, 144, {0})), testing::ElementsAre(1));
  EXPECT_THAT(Doubled(Repeated(1, 8, {0, 20}) + Repeated(2, 145, {0})), testing::IsEmpty());
}

TEST_F(RepeatCheckTest, AFloodOrARetryIsNoTwin) {
  EXPECT_THAT(Doubled(Repeated(1, 8, {0, 1, 2, 1'000})), testing::ElementsAre(1));
  EXPECT_THAT(Doubled(Repeated(1, 8, {0, 1, 2, 3, 4})), testing::IsEmpty());
  EXPECT_THAT(Doubled(Repeated(1, 8, {0, 1'001})), testing::IsEmpty());
}

TEST_F(RepeatCheckTest, RoutingTranslationTagsAndPaddingHideNoTwin) {
  std::string blocks;
  for (int i = 1; i <= 8; ++i) {
    const std::string changed =
        Segment(i, kOtherEnds, "3f", "c001").insert(kMacs.size(), "8100 000a");
    blocks += Record(1, Segment(i)) + Record(1, changed + "0000");
  }
  EXPECT_THAT(Doubled(blocks), testing::ElementsAre(1));
}

TEST_F(RepeatCheckTest, PacketsWithNothingToTellThemApartAreNoTwins) {
  std::string blocks;
  for (int window_size = 1; window_size <= 20; ++window_size) {
    const std::string tcp =
        fmt::format("04d2 0050 0000000000000000 5010 {:04x} 00000000", window_size);
    const std::string frame = kMacs + "0800" + Ipv4("06", tcp);
    blocks += Record(1, frame) + Record(1, frame);
  }
  EXPECT_THAT(Doubled(blocks), testing::IsEmpty());
}

TEST_F(RepeatCheckTest, AGeneratorsOnePacketInEveryWindowIsNoMirror) {
  std::string blocks;
  for (int second = 0; second < 20; ++second) blocks += Record(second) + Record(second);
  EXPECT_THAT(Doubled(blocks), testing::IsEmpty());
}

TEST_F(RepeatCheckTest, LooksOnlyAtFramesThatCount) {
  const std::string blocks = Interface(1) + Repeated(1, 9, {0}) + Repeated(1, 8, {20}, 1);
  EXPECT_THAT(Doubled(blocks), testing::IsEmpty());
  rules_.ports.emplace();
  EXPECT_THAT(Doubled(blocks), testing::ElementsAre(1));
  rules_.counts_repeats = true;
  EXPECT_EQ(Lacking(blocks), "........");
}

TEST_F(RepeatCheckTest, JudgesEveryWindowOfALongCapture) {
  RepeatCheck check;
  const std::string plain = Hex(Segment(1));
  for (Window window = 0; window < 200; ++window) {
    for (int i = 0; i < 1'200; ++i) {
      std::string frame = plain;
      frame.replace(42, 4, Hex(fmt::format("{:08x}", window % 2 == 0 ? i / 2 : i)));
      check.Add({Link::kEthernet, frame}, window * kSecond + i, window);
    }
  }
  EXPECT_THAT(check.Finish(), testing::AllOf(testing::SizeIs(100), testing::Contains(198)));
}

}  // namespace
}  // namespace needlepoint
