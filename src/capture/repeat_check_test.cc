#include "capture/repeat_check.h"

#include "base/known_bug.h"
#include "capture/captures.h"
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

  // Shows `check_` a SYN with that sequence number and identification.
  void Show(Nanos time, uint32_t number, char ttl = 64, uint32_t source = 1) {
    static const std::string kPlain = Hex(Segment(1));
    std::string numbers;
    AppendBig(numbers, uint64_t{number} << 32 | source, 8);
    std::string frame = kPlain;
    frame.replace(18, 2, numbers, 2, 2).replace(26, 4, numbers, 4, 4).replace(38, 4, numbers, 0, 4);
    frame[22] = ttl;
    check_.Add(*IpView::Of({Link::kEthernet, frame}), 0, time, time / kSecond);
  }

  // One of a flow of equal datagrams.
  static std::string Datagram(int64_t micros, uint64_t identification, int ttl) {
    return RecordAt(
        micros,
        fmt::format("{} 0800 4500 001e {:04x} 0000 {:02x}11 0000 {} 04d2 0009 000a 0000 5858",
                    kMacs, identification, ttl, kEnds));
  }

  // Why captures are refused that both have a flood whose 100 identifications wrap so often.
  std::string RefusalOfWrappingFlood(int64_t micros_per_wrap) {
    std::string a;
    std::string b;
    for (int i = 0; i < 1'000; ++i) {
      a += Datagram(i * micros_per_wrap / 100, 2 + i % 100, 64);
      b += Datagram(i * micros_per_wrap / 100 + 4'000, 2 + i % 100, 63);
    }
    return Refusal(a, b);
  }

  // Why the captures of two switches are refused.
  std::string Refusal(const std::string& a, const std::string& b) {
    Save("a.pcapng", kBigSection + Interface(1) + a);
    Save("b.pcapng", kBigSection + Interface(1) + Interface(1) + b);
    return std::string(OpenCaptures(folder_, config_).status().message());
  }

  static int CountDoubtful(const CaptureIndex& index) {
    int count = 0;
    for (const uint64_t word : index.doubtful.words) count += std::popcount(word);
    return count;
  }

  std::set<Window> Doubled(const std::string& blocks) { return Index(blocks).doubled; }

  RepeatCheck check_;
  Config config_ = {.window_length = kSecond};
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

TEST_F(RepeatCheckTest, ADatagramForTwoReceiversIsNoTwinUnlessARouterLiesBetween) {
  const auto stream = [](const std::string& second_ttl) {
    std::string blocks;
    for (int i = 1; i <= 100; ++i) {
      const std::string udp = fmt::format("04d2 138c 000a 0000 {:04x}", i);
      blocks += Record(1, kMacs + "0800" + Ipv4("11", udp, kEnds, "40"));
      blocks += Record(1, kMacs + "0800" + Ipv4("11", udp, kOtherEnds, second_ttl));
    }
    return blocks;
  };
  EXPECT_THAT(Doubled(stream("40")), testing::IsEmpty());
  EXPECT_THAT(Doubled(stream("3f")), testing::ElementsAre(1));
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
  EXPECT_TRUE(Index(both_ways).counts_nothing);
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
      check.Add(*IpView::Of({Link::kEthernet, frame}), 0, window * kSecond + i, window);
    }
  }
  EXPECT_THAT(check.Finish(), testing::AllOf(testing::SizeIs(100), testing::Contains(198)));
}

TEST_F(RepeatCheckTest, CopiesAreFoundAnywhereInAWindow) {
  for (uint32_t i = 0; i < 12'000; ++i) {
    Show(Nanos{i} * 50'000, 2 + i);
    if (i >= 9'000) Show(Nanos{i} * 50'000 + 20'000, 2 + i);
  }
  EXPECT_THAT(check_.Finish(), testing::ElementsAre(0));
}

TEST_F(RepeatCheckTest, ARoutersCopiesAreFoundThoughLateAndFew) {
  for (uint32_t i = 0; i < 1'000; ++i) Show(Nanos{i} * 100'000, 2 + i);
  for (uint32_t i = 0; i < 8; ++i) Show(300 * kMillisecond, 2 + i, 63);
  EXPECT_THAT(check_.Finish(), testing::ElementsAre(0));
}

TEST_F(RepeatCheckTest, ProbesThatGoFurtherEachTimeAreNoCopies) {
  for (uint32_t i = 0; i < 100; ++i) Show(i, 2 + i, 1);
  for (uint32_t i = 0; i < 100; ++i) Show(300 * kMillisecond, 2 + i, 2);
  EXPECT_THAT(check_.Finish(), testing::IsEmpty());
}

TEST_F(RepeatCheckTest, NumbersThatRecurHideNoMirror) {
  for (uint32_t i = 0; i < 4'000; ++i) Show(Nanos{i} * 50'000, 2 + i / 2 % 100);
  EXPECT_THAT(check_.Finish(), testing::ElementsAre(0));
}

TEST_F(RepeatCheckTest, InADoubledCaptureAFloodClearsNoWindow) {
  for (uint32_t i = 0; i < 120; ++i) Show(Nanos{i} * 20'000, 2 + i / 2);
  for (uint32_t i = 0; i < 4'000; ++i) Show(kSecond + i, 7, 64, i / 2);
  for (uint32_t i = 0; i < 50'000; ++i) Show(2 * kSecond + i, 1'000 + i);
  for (uint32_t i = 0; i < 100; ++i) Show(3 * kSecond + i, 500 + i);
  EXPECT_THAT(check_.Finish(), testing::ElementsAre(0, 1, 2));
}

TEST_F(RepeatCheckTest, PiecesThatOverlapBrieflyAreDoubledThoughTheirTimesDiffer) {
  for (uint32_t i = 0; i < 3'000; ++i) Show(i * kMillisecond, 2 + i);
  for (uint32_t i = 2'000; i < 5'000; ++i) Show(i * kMillisecond + 1'000, 2 + i);
  EXPECT_THAT(check_.Finish(), testing::ElementsAre(2));
}

TEST_F(RepeatCheckTest, SoAreThoseThatOverlapForLong) {
  for (const Nanos delay : {0, 1'000}) {
    for (uint32_t i = 0; i < 100'000; ++i) Show(i * kMillisecond + delay, 2 + i);
  }
  EXPECT_THAT(check_.Finish(), testing::SizeIs(100));
}

TEST_F(RepeatCheckTest, ADoubledWindowKeepsOneFrameOfEachPacket) {
  std::string blocks =
      RecordAt(999'999, Segment(7)) + Record(1, Segment(7)) + Repeated(1, 50, {0, 20});
  for (int i = 0; i < 200; ++i) blocks += RecordAt(1'500'000 + i, Segment(100 + i));
  const CaptureIndex index = Index(blocks);
  EXPECT_THAT(index.doubled, testing::Contains(1));
  EXPECT_EQ(CountDoubtful(index), 51);
  EXPECT_TRUE(index.doubtful.Has(1));
}

TEST_F(RepeatCheckTest, SwitchesThatShareTheirPacketsAreRefused) {
  const std::string own = Repeated(2, 100, {0});
  EXPECT_EQ(Refusal(Repeated(1, 20, {0}), own), "");
  EXPECT_THAT(Refusal(Repeated(1, 20, {0}), Repeated(1, 20, {4'000}) + own),
              testing::HasSubstr("[core_ports]"));
  EXPECT_EQ(Refusal(Repeated(1, 20, {0}), Repeated(1, 20, {900'000}) + own), "");
  config_.captures["b"].ports = {0};
  EXPECT_EQ(Refusal(Repeated(1, 20, {0}), Repeated(1, 20, {4'000}, 1) + own), "");
  config_.captures["b"] = {.counts_repeats = true};
  EXPECT_EQ(Refusal(own, own), "");
}

TEST_F(RepeatCheckTest, EqualDatagramsAtTwoSwitchesAreCopiesOnlyIfARouterLiesBetween) {
  const auto datagrams = [](int64_t micros, const std::string& ttl) {
    std::string blocks;
    for (int i = 1; i <= 20; ++i) {
      const std::string udp = fmt::format("04d2 0035 000a 0000 {:04x}", i);
      blocks += RecordAt(micros, kMacs + "0800" + Ipv4("11", udp, kEnds, ttl));
    }
    return blocks;
  };
  EXPECT_EQ(Refusal(datagrams(0, "40"), datagrams(4'000, "40")), "");
  EXPECT_NE(Refusal(datagrams(0, "40"), datagrams(4'000, "3f")), "");
}

TEST_F(RepeatCheckTest, DoubledCapturesThatShareTheirPacketsAreRefused) {
  EXPECT_THAT(Refusal(Repeated(1, 20, {0, 50}), Repeated(1, 20, {4'000, 4'050})),
              testing::HasSubstr("in common"));
}

TEST_F(RepeatCheckTest, AConnectionThatMovesMayResendSegmentsAtAnotherSwitch) {
  const auto segments = [](int first, int end, int64_t delay, const std::string& port = "04d2") {
    std::string blocks;
    for (int i = first; i < end; ++i) blocks += RecordAt(delay + i, Segment(i, kEnds, "40", port));
    return blocks;
  };
  EXPECT_EQ(Refusal(segments(1, 100, 0), segments(80, 200, 200'000)), "");
  EXPECT_THAT(Refusal(segments(1, 11, 0) + segments(100, 600, 0, "0001"),
                      segments(1, 11, 50) + segments(600, 999, 0, "0002")),
              testing::HasSubstr("in common"));
}

TEST_F(RepeatCheckTest, AFloodInTransitIsRefusedThoughItsIdentificationsWrap) {
  EXPECT_THAT(RefusalOfWrappingFlood(2'000'000), testing::HasSubstr("in common"));
  config_.window_length = 3 * kSecond;
  EXPECT_THAT(RefusalOfWrappingFlood(600'000), testing::HasSubstr("in common"));
}

TEST_F(RepeatCheckTest, SoIsOneWhoseIdentificationsWrapWithinHalfASecond) {
  EXPECT_THAT(RefusalOfWrappingFlood(200'000), testing::HasSubstr("in common"));
}

TEST_F(RepeatCheckTest, AFloodThatIsSpreadOverTwoSwitchesIsNotInTransit) {
  for (const uint64_t identifications : {50, 200, 1'000, 5'000}) {
    std::array<std::string, 2> at;
    std::string further;
    for (int i = 0; i < 4'000; ++i) {
      const uint64_t dice = HashBytes(std::to_string(i));
      at[dice >> 63] += Datagram(int64_t{i} * 2'500, 2 + dice % identifications, 64);
      if (dice >> 63 == 1) further += Datagram(int64_t{i} * 2'500, 2 + dice % identifications, 60);
    }
    EXPECT_EQ(Refusal(at[0], at[1]), "") << identifications;
    EXPECT_EQ(Refusal(at[0], further), "") << identifications;
  }
}

TEST_F(RepeatCheckTest, AFloodWithVariedHopsIsNoMirror) {
  for (Nanos i = 0; i < 60'000; ++i) {
    const uint64_t dice = HashBytes(std::to_string(i));
    Show(i * 33'000, dice >> 48, static_cast<char>(48 + dice % 10));
  }
  EXPECT_THAT(check_.Finish(), testing::IsEmpty());
}

TEST_F(RepeatCheckTest, ARoutersFewCopiesAreFoundWithoutIdentifications) {
  const auto doubled = [&](std::string_view format, int64_t delay) {
    std::string blocks = Repeated(1, 500, {0});
    for (const int hop : {0, 1}) {
      for (int i = 1; i <= 8; ++i) {
        blocks +=
            RecordAt(1'100'000 + hop * delay,
                     kMacs + "86dd 60000000" + fmt::format(fmt::runtime(format), 64 - hop, 2, i));
      }
    }
    return Doubled(blocks);
  };
  EXPECT_THAT(doubled("0014 06{:02x} {:064x} 04d2 0050 {:08x} 00000000 5002 2000 00000000", 5'000),
              testing::ElementsAre(1));
  EXPECT_THAT(doubled("000a 11{:02x} {:064x} 04d2 0050 000a 0000 {:04x}", 50),
              testing::ElementsAre(1));
}

TEST_F(RepeatCheckTest, KnownBugForgedTwinsHideAFloodWithOneSequenceNumber) {
  std::string blocks = Repeated(1, 60, {0, 20});
  for (int i = 0; i < 500; ++i) blocks += Record(1, Segment(1, fmt::format("{:08x}c6336407", i)));
  KNOWN_BUG(EXPECT_LT(CountDoubtful(Index(blocks)), 500));
}

TEST_F(RepeatCheckTest, ACopyOfAFileIsRefusedThoughItsPacketsHaveNoNumbers) {
  std::string blocks;
  for (int i = 0; i < 8; ++i) blocks += Record(1, Segment(0, fmt::format("{:016x}", i)));
  EXPECT_THAT(Refusal(blocks, blocks), testing::HasSubstr("begin with the same packets"));
  EXPECT_EQ(Refusal(Record(1) + Record(2), Record(1) + Record(2)), "");
}

TEST_F(RepeatCheckTest, TransitIsFoundThoughTheClocksDiffer) {
  std::string first;
  std::string second;
  for (int i = 1; i <= 100; ++i) {
    first += RecordAt(i, Segment(i));
    second += RecordAt(1'000'000 + i, Segment(i, kEnds, "3f"));
  }
  EXPECT_THAT(Refusal(first, second), testing::HasSubstr("in common"));
  second.clear();
  for (int i = 1; i <= 100; ++i) second += RecordAt(1'000'000 + i * 9'000, Segment(i, kEnds, "3f"));
  EXPECT_EQ(Refusal(first, second), "");
}

TEST_F(RepeatCheckTest, TransitIsFoundThoughItsAddressesAreTranslated) {
  std::string inside;
  std::string outside;
  for (int i = 1; i <= 100; ++i) {
    inside += RecordAt(i, Segment(i));
    outside += RecordAt(4'000 + i, Segment(i, kOtherEnds, "3f"));
  }
  EXPECT_THAT(Refusal(inside, outside), testing::HasSubstr("in common"));
}

TEST_F(RepeatCheckTest, AFewSynsThatAreResentByAnotherWayAreNoTransit) {
  std::string resent;
  for (int i = 0; i < 10; ++i)
    resent += RecordAt(2'000'000 + i * 100, Segment(10'000 + i, kEnds, "3f"));
  EXPECT_EQ(Refusal(Repeated(1, 500, {0}), resent + Repeated(3, 500, {0})), "");
}

TEST_F(RepeatCheckTest, KnownBugTranslatedDatagramsAreFoundInTransit) {
  const auto datagrams = [](int64_t delay, const std::string& ends, const std::string& ttl) {
    std::string blocks;
    for (int i = 1; i <= 100; ++i) {
      const std::string udp = fmt::format("04d2 0035 000a 0000 {:04x}", i);
      blocks += RecordAt(delay + i, kMacs + "0800" + Ipv4("11", udp, ends, ttl));
    }
    return blocks;
  };
  const std::string refusal =
      Refusal(datagrams(0, kEnds, "40"), datagrams(4'000, kOtherEnds, "3f"));
  KNOWN_BUG(EXPECT_NE(refusal, ""));
}

TEST_F(RepeatCheckTest, KnownBugARelayToSeveralListenersIsNoDoubledMirror) {
  const auto relayed = [](int identifications_apart) {
    std::string blocks;
    for (int i = 0; i < 200; ++i) {
      for (int listener = 0; listener < 3; ++listener) {
        blocks += RecordAt(
            1'000'000 + i * 1'000 + listener * 10,
            fmt::format("{} 0800 4500 001e {:04x} 0000 4011 0000 c0000201 "
                        "c63364{:02x} 04d2 0009 000a 0000 {:04x}",
                        kMacs, 2 + i + listener * identifications_apart, 1 + listener, 1 + i));
      }
    }
    return blocks;
  };
  ASSERT_THAT(Doubled(relayed(1'000)), testing::IsEmpty());
  KNOWN_BUG(EXPECT_THAT(Doubled(relayed(0)), testing::IsEmpty()));
}

}  // namespace
}  // namespace needlepoint
