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

// As QUIC with a long connection ID, a tunnel's packets, and acknowledgements that differ in SACK.
TEST_F(RepeatCheckTest, PacketsThatDifferFurtherOnAreNoTwins) {
  const std::string udp = "04d2 01bb 0024 0000 {:024x} 0000000000000000 000000000000000{}";
  const std::string tcp =
      "04d2 0050 00000001 {:08x} 8010 2000 00000000 0101050a 00000001 0000000{}";
  for (const auto& [protocol, format] : {std::pair("11", udp), std::pair("06", tcp)}) {
    const auto pairs = [&](int second_end, size_t second_snap_length) {
      std::string blocks;
      for (int i = 1; i <= 8; ++i) {
        const auto frame = [&](int end) {
          return kMacs + "0800" + Ipv4(protocol, fmt::format(fmt::runtime(format), i, end));
        };
        blocks +=
            Record(1, frame(1)) + RecordAt(1'000'000, frame(second_end), "", 0, second_snap_length);
      }
      return blocks;
    };
    EXPECT_THAT(Doubled(pairs(2, 99)), testing::IsEmpty());
    EXPECT_THAT(Doubled(pairs(1, 99)), testing::ElementsAre(1));
    EXPECT_THAT(Doubled(pairs(1, 60)), testing::ElementsAre(1));
  }
}

TEST_F(RepeatCheckTest, ARouterMayChangeTheOptionsOfASyn) {
  std::string blocks;
  for (int i = 1; i <= 8; ++i) {
    for (const int mss : {1'460, 1'452}) {
      const std::string syn =
          fmt::format("04d2 0050 {:08x} 00000000 6002 2000 00000000 0204{:04x}", i, mss);
      blocks += Record(1, kMacs + "0800" + Ipv4("06", syn));
    }
  }
  EXPECT_THAT(Doubled(blocks), testing::ElementsAre(1));
}

TEST_F(RepeatCheckTest, AShortDoubledStretchOfALongCaptureIsFound) {
  const std::string clean = Repeated(2, 1'000, {0}) + Repeated(3, 1'000, {0});
  EXPECT_THAT(Doubled(Repeated(1, 49, {0, 20}) + clean), testing::IsEmpty());
  EXPECT_THAT(Doubled(Repeated(1, 50, {0, 20}) + clean + Repeated(4, 1, {0, 20})),
              testing::ElementsAre(1, 4));
}

TEST_F(RepeatCheckTest, ADoubledMirrorMayBeOfIpv6OrToAGroup) {
  std::string v6;
  std::string to_a_group;
  for (int i = 1; i <= 8; ++i) {
    const std::string udp = fmt::format("04d2 0050 000a 0000 {:04x}", i);
    for (const int hops : {64, 63}) {
      v6 +=
          Record(1, fmt::format("{} 86dd 60000000 000a 11{:02x} {:064x} {}", kMacs, hops, 1, udp));
      to_a_group += Record(1, kMacs + "0800" + Ipv4("11", udp, "c0000201 ef010101"));
    }
  }
  EXPECT_THAT(Doubled(v6), testing::ElementsAre(1));
  EXPECT_THAT(Doubled(to_a_group), testing::ElementsAre(1));
}

// `dumpcap -i any` shows what comes in both at a bridge and at its port.
TEST_F(RepeatCheckTest, IncomingFramesOfACaptureThatHidesItsPortsAreChecked) {
  std::string blocks;
  for (int i = 1; i <= 8; ++i) {
    const std::string cooked =
        Segment(i).replace(0, kMacs.size(), "0000 0001 0006 0200000000020000");
    blocks += Record(1, cooked) + Record(1, cooked);
  }
  rules_.ports = {0};
  EXPECT_THAT(Index(blocks, Interface(kCooked)).doubled, testing::ElementsAre(1));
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

TEST_F(RepeatCheckTest, WithoutDirectionsWhatPassesACorePortAndAnotherIsWithheld) {
  rules_.core_ports = {0};
  const std::string core = Interface(1) + Repeated(1, 1'500, {0});
  const std::string others = Repeated(3, 9, {0}, 1);
  EXPECT_EQ(Lacking(core + others), "........");
  const std::string both_ways = core + Repeated(1, 1'500, {20}, 1) + others;
  EXPECT_THAT(Doubled(both_ways), testing::ElementsAre(1, 3));
  EXPECT_EQ(Lacking(both_ways), ".xxx....");
  std::string directed = Interface(1);
  for (int i = 1; i <= 60; ++i) {
    directed += Record(1, Segment(i), kInbound, 1) + Record(1, Segment(i), kOutbound, 0);
  }
  EXPECT_EQ(Lacking(directed), "........");
  rules_.ports = {1};
  EXPECT_EQ(Lacking(both_ways), "........");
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
