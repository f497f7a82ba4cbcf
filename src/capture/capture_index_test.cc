#include "capture/capture_index.h"

#include <gmock/gmock.h>

#include "capture/test_records.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(CaptureIndexTest, RecordedDropsMarkTheWindowsThatTheyMayBeIn) {
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(4, 0)), "........");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(4, 9)), ".xxxx...");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(0, 9, 7)), ".xxxxxxx");
  EXPECT_EQ(Lacking(Record(2) + Record(3) + Statistics(1, 9)), ".xxxxxxx");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(3, 0) + Record(4) + Statistics(4, 9) +
                    Record(6) + Statistics(6, 9)),
            "...xx...");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Record(5, kFrame, "0004 0008 0000000000000002") +
                    Record(6, kFrame, "0004 0008 0000000000000000")),
            "...xxx..");
}

TEST_F(CaptureIndexTest, ACaptureThatIsCutShortLacksAllThatMayHaveFollowed) {
  const std::string part = Record(7).substr(0, 40);
  EXPECT_EQ(Lacking(Record(1) + Record(5) + part), ".....xxx");
  EXPECT_EQ(Lacking(Record(3) + Record(1) + Record(5) + part), "...xxxxx");
}

TEST_F(CaptureIndexTest, AForwardedPacketCountsOnceAndTheHostsOwnStay) {
  const std::string in = Cooked(2, Way::kIn, kSyn);
  const std::string out = Cooked(3, Way::kOut, Ipv4("06", kTcp, kEnds, "3f"));
  const std::string reply =
      Ipv4("06", "0050 04d2 00000009 00000002 5012 2000 0000 0000", "c6336407 c0000201", "3f");
  EXPECT_EQ(Fate(in + in + out + out, kCooked2), "kk--");
  EXPECT_EQ(Fate(in + Cooked(3, Way::kOut, reply), kCooked2), "kk");
  EXPECT_EQ(Fate(out + out, kCooked2), "kk");
  EXPECT_EQ(Fate(Record(1, kFrame, kInbound) + Record(1, kFrame, kOutbound)), "k-");
}

TEST_F(CaptureIndexTest, AnIdentificationOrOneAddressInCommonProvesNothing) {
  const std::string in = Numbered(kSyn);
  const std::string own = "04d2 0050 00000007 00000000 5002 2000 0000 0000";
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, in) +
                     Cooked(3, Way::kOut, Numbered(Ipv4("06", own, kOtherEnds, "3f"))),
                 kCooked2),
            "kk");
  const std::string like = Cooked(3, Way::kOut, Ipv4("06", own, "0a000001 c6336407", "3f"));
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, in) + like, kCooked2), "k- degraded");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, in) + Cooked(3, Way::kOut, in) + like, kCooked2), "k-k");
  EXPECT_EQ(Fate(Cooked(3, Way::kIn, in) + like, kCooked2), "kk");
}

TEST_F(CaptureIndexTest, OneFrameOnStackedInterfacesCountsOnce) {
  const std::string port = Cooked(2, Way::kIn, kSyn);
  const std::string bond = Cooked(9, Way::kIn, kSyn);
  EXPECT_EQ(Fate(port + bond, kCooked2), "k-");
  EXPECT_EQ(Fate(port + Cooked(3, Way::kIn, kSyn, 2), kCooked2), "kk");
  EXPECT_EQ(Fate(port + bond + port + bond, kCooked2), "k-k- degraded");
  EXPECT_EQ(Fate(port + Cooked(5, Way::kIn, kSyn, /*neighbor=*/0), kCooked2), "k- degraded");
  core_ports_ = {9};
  EXPECT_EQ(Fate(port + bond, kCooked2), "-k");
}

TEST_F(CaptureIndexTest, FramesThatDifferAnywhereAreNotOneFrame) {
  const auto datagram = [](uint32_t interface, const std::string& end) {
    return Cooked(interface, Way::kIn,
                  Ipv4("11", "04d2 0050 0029 0000" + std::string(64, '6') + end));
  };
  EXPECT_EQ(Fate(datagram(2, "01") + datagram(3, "02"), kCooked2), "k- degraded");
  const std::string elsewhere = "020000000009 020000000002 0800" + kSyn;
  EXPECT_EQ(Fate(Interface(1) + Record(1, kFrame, kInbound) + Record(1, elsewhere, kInbound, 1)),
            "k- degraded");
}

TEST_F(CaptureIndexTest, APacketMayBeTranslatedAndLeaveWhereItCameIn) {
  EXPECT_EQ(
      Fate(Cooked(2, Way::kIn, kSyn) + Cooked(2, Way::kOut, Ipv4("06", kTcp, kOtherEnds, "3f"), 2),
           kCooked2),
      "k- degraded");
}

TEST_F(CaptureIndexTest, PiecesOfAPacketAreItsCopiesAndATranslatedOneMayBe) {
  const std::string in = Cooked(2, Way::kIn, Numbered(kSyn));
  const auto out = [](const std::string& ip) { return Cooked(3, Way::kOut, ip); };
  EXPECT_EQ(Fate(in + out(FirstFragment(kEnds)) + out(LastFragment(kEnds)), kCooked2), "k--");
  EXPECT_EQ(Fate(in + out(FirstFragment(kOtherEnds)) + out(LastFragment(kOtherEnds)), kCooked2),
            "k-- degraded");
  EXPECT_EQ(Fate(in + out(Numbered(Ipv4("06", kTcp, kOtherEnds, "3f"))), kCooked2), "k- degraded");
}

TEST_F(CaptureIndexTest, SegmentsOfAMergedFrameDoNotCountAgain) {
  const auto data = [](int sequence, const std::string& bytes, const std::string& ttl) {
    const std::string tcp = fmt::format("04d2 0050 {:08x} 00000077 5010 2000 0000 0000", sequence);
    return kMacs + "0800" + Ipv4("06", tcp + bytes, kEnds, ttl);
  };
  const auto both_sides = [&](const std::string& in, const std::string& out) {
    return Interface(1) + Record(1, data(1, "616263", "40"), in) +
           Record(1, data(1, "61", "3f"), out, 1) + Record(1, data(2, "62", "3f"), out, 1) +
           Record(1, data(3, "63", "3f"), out, 1);
  };
  EXPECT_EQ(Fate(both_sides(kInbound, kOutbound)), "k---");
  EXPECT_EQ(Fate(both_sides("", "")), "k--- degraded");
}

TEST_F(CaptureIndexTest, RepeatsAreInDoubtIfTheCookedHeaderNamesNoInterface) {
  const auto cooked = [](int64_t second) {
    return Record(second, "0000 0001 0006 0200000000020000 0800" + kSyn);
  };
  EXPECT_EQ(Fate(cooked(1) + cooked(1), kCooked), "k- degraded");
  EXPECT_EQ(Fate(cooked(1) + cooked(2), kCooked), "kk");
}

TEST_F(CaptureIndexTest, WithoutDirectionsWhatMayBeACopyDegradesItsWindow) {
  const std::string in = Interface(1) + Record(1, kFrame, "", 1);
  const auto out = [](const std::string& rest) { return Record(1, kOtherMacs + rest); };
  const std::string routed = out("0800" + Ipv4("06", kTcp, kEnds, "3f"));
  EXPECT_EQ(Fate(in + routed + routed), "k-- degraded");
  EXPECT_EQ(Fate(in + out("0800" + Ipv4("06", kTcp, kOtherEnds, "3f"))), "k- degraded");
  EXPECT_EQ(Fate(in + Record(2, kOtherMacs + "8847 000c813f" + kSyn)), "k- degraded");
  EXPECT_EQ(Fate(in + Record(1)), "-- degraded");  // Either may be where it came in.
  EXPECT_EQ(Fate(in + Record(3)), "kk");
  EXPECT_EQ(Fate(Interface(1) + routed + Record(9) + Record(1, kFrame, "", 1)), "-kk degraded");
}

TEST_F(CaptureIndexTest, ACorePortOrAFilterSettlesWhatDirectionsDoNot) {
  const std::string routed = kOtherMacs + "0800" + Ipv4("06", kTcp, kEnds, "3f");
  const std::string inbound = Block(1, "0001 0000 00000000 000b 0008 00696e626f756e64");
  EXPECT_EQ(Fate(inbound + inbound + Record(1, kFrame, "", 1) + Record(1, routed, "", 2)), "kk");
  core_ports_ = {0};
  const std::string in = Interface(1) + Record(1, kFrame, "", 1);
  EXPECT_EQ(Fate(in + Record(1, routed)), "k-");
  EXPECT_EQ(Fate(in + Record(1)), "-- degraded");
}

TEST_F(CaptureIndexTest, GeneratedPacketsThatOnlyLookAlikeAllCount) {
  const auto bare = [](const std::string& ends, const std::string& ttl, uint32_t interface) {
    const std::string tcp = "04d2 0050 00000000 00000000 5002 2000 0000 0000";
    return Record(1, kMacs + "0800" + Ipv4("06", tcp, ends, ttl), "", interface);
  };
  EXPECT_EQ(Fate(Interface(1) + bare(kEnds, "40", 0) + bare(kOtherEnds, "3f", 1)), "kk");
}

TEST_F(CaptureIndexTest, EveryFrameOfOneLinkCountsUnlessARouterMayHaveSentItOn) {
  const std::string routed = Record(1, kOtherMacs + "0800" + Ipv4("06", kTcp, kEnds, "3f"));
  EXPECT_EQ(Fate(Record(1) + Record(1) + Record(1, kOtherMacs + "0800" + kSyn)), "kkk");
  EXPECT_EQ(Fate(Record(1) + Record(1) + Record(1) + Record(1) + routed), "kkkk- degraded");
  const std::string from_another_neighbor =
      "020000000001 020000000009 0800" + Ipv4("06", kTcp, kOtherEnds, "3f");
  EXPECT_EQ(Fate(Record(1) + Record(1, from_another_neighbor)), "kk");
}

TEST_F(CaptureIndexTest, ABridgesTwoSidesInOneInterfaceAreInDoubt) {
  const std::string numbered = Record(1, kMacs + "0800" + Numbered(kSyn));
  const std::string arp = Record(1, kOtherMacs + "0806 0001");
  EXPECT_EQ(Fate(numbered + numbered), "k- degraded");
  EXPECT_EQ(Fate(numbered + numbered + arp + arp + arp + arp), "k-k-k- degraded");
  EXPECT_EQ(Fate(numbered + Record(1, kMacs + "8100 000a 0800" + Numbered(kSyn) + "0000")),
            "k- degraded");
  const std::string data = Record(1, kMacs + "0800" + Ipv4("06", kTcp + "61"));
  EXPECT_EQ(Fate(data + data), "k- degraded");
}

TEST_F(CaptureIndexTest, AFloodOrAnOddRepeatIsNoBridge) {
  const auto numbered = [](int64_t second, const std::string& ends) {
    return Record(second, kMacs + "0800" + Numbered(Ipv4("06", kTcp, ends)));
  };
  const std::string one = numbered(1, kEnds);
  EXPECT_EQ(Fate(one + one + one + one), "kkkk");
  EXPECT_EQ(Fate(one + numbered(2, kEnds)), "kk");
  EXPECT_EQ(Fate(one + one + numbered(1, kOtherEnds)), "kkk");
  const std::string flood = Record(1, kOtherMacs + "0800" + Numbered(Ipv4("06", kTcp, kOtherEnds)));
  EXPECT_EQ(Fate(one + one + flood + flood + flood), "kkkkk");
}

// Four frames, `pace` apart, that each come at these delays. `ip` gives the nth.
std::string Repeated(std::string (*ip)(int), int64_t pace_micros, std::vector<int64_t> delays) {
  std::string blocks;
  for (int i = 0; i < 4; ++i) {
    for (const int64_t delay : delays) {
      blocks += RecordAt(1'000'000 + i * pace_micros + delay, kMacs + "0800" + ip(i));
    }
  }
  return blocks;
}

TEST_F(CaptureIndexTest, ABridgeNeedsNoNumbersAndMayBeSlowOrHaveThreeSides) {
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 20})), "k-k-k-k- degraded");
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 500'000})), "k-k-k-k- degraded");
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 20, 30})), "k--k--k--k-- degraded");
  EXPECT_EQ(Fate(Repeated(NewPort, 1'000, {0, 20})), "k-k-k-k- degraded");
}

TEST_F(CaptureIndexTest, ABridgeIsFoundThoughManyFramesLieBetweenTheCopies) {
  constexpr int kFrames = 20'000;
  std::string side;
  for (int i = 0; i < kFrames; ++i) {
    side +=
        Record(1, kMacs + "0800" + Ipv4("11", fmt::format("{0:04x} 0050 000a 0000 {0:04x}", i)));
  }
  EXPECT_EQ(Index(side + side)->copies.doubtful, kFrames);
}

TEST_F(CaptureIndexTest, AGeneratorOrARetryIsNoBridge) {
  EXPECT_EQ(Fate(Repeated(NewPort, 1'000, {0, 500})), "kkkkkkkk");
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 999'000})), "kkkkkkkk");
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 1, 2, 3, 4})), std::string(20, 'k'));
  std::string others;  // Of the same sender, with another TTL.
  for (int i = 0; i < 4; ++i) others += Record(1, kMacs + "0800" + NewPort(i).replace(20, 2, "3f"));
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 20}) + others + Record(1, kOtherMacs + "0806 0001")),
            std::string(13, 'k'));
  const auto to_group = [](int i) {
    return absl::StrReplaceAll(NewPayload(i), {{"c6336407", "e00000fc"}});
  };
  EXPECT_EQ(Fate(Repeated(to_group, 10, {0, 100'000})), "kkkkkkkk");
}

TEST_F(CaptureIndexTest, AFloodOnABridgeIsNotOvercounted) {
  const auto flood = [](int64_t micros) { return RecordAt(micros) + RecordAt(micros); };
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 1, 2}) + flood(1'500'000) + flood(1'500'001) +
                 flood(1'500'002)),
            "k--k--k--k--k--k-- degraded");
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 500'000}) + flood(1'700'000) + flood(2'200'000)),
            "k-k-k-k-k--- degraded");
}

TEST_F(CaptureIndexTest, ABridgesFramesMayPassDifferentNumbersOfSides) {
  const auto other = [](int i) { return NewPayload(i + 4); };
  EXPECT_EQ(Fate(Repeated(NewPayload, 10, {0, 20}) + Repeated(other, 10, {0, 20, 30})),
            "k-k-k-k-k--k--k--k-- degraded");
}

TEST_F(CaptureIndexTest, ABridgesFramesMayBeCutOrSentToAGroup) {
  const auto to_group = [](int i) {
    return absl::StrReplaceAll(NewPayload(i), {{"c6336407", "ef010101"}});
  };
  EXPECT_EQ(Fate(Repeated(to_group, 10, {0, 20})), "k-k-k-k- degraded");
  std::string cut;
  for (int i = 0; i < 8; ++i) {
    const std::string udp = fmt::format("04d{0} 0050 006c 0000 {0:0<200}", i / 2 + 1);
    cut += RecordAt(1'000'000 + 20 * i, kMacs + "0800" + Ipv4("11", udp), "", 0, 96);
  }
  EXPECT_EQ(Fate(cut), "k-k-k-k- degraded");
}

// Byte for byte, this is also a sender that repeats itself.
TEST_F(CaptureIndexTest, KnownBugABridgeOfOneFrameWithoutANumberCountsTwice) {
  EXPECT_NE(Fate(Record(1) + Record(1)), "kk");
}

TEST_F(CaptureIndexTest, TheHostsOwnPacketsCountAtACorePort) {
  core_ports_ = {3};
  const auto own = [&](const std::string& blocks) {
    return Index(blocks, kCooked2)->copies.own_at_core_ports.size();
  };
  EXPECT_EQ(own(Cooked(3, Way::kOut, kSyn)), 1);
  EXPECT_EQ(own(Cooked(3, Way::kIn, kSyn)), 0);
  EXPECT_EQ(own(Cooked(2, Way::kIn, kSyn) + Cooked(3, Way::kOut, kSyn)), 0);
  EXPECT_EQ(own(Cooked(3, Way::kOut, Ipv4("06", kTcp, kEnds, "3f"))), 0);
  const auto translated = [](const std::string& ttl) {
    return Cooked(2, Way::kIn, kSyn) + Cooked(3, Way::kOut, Ipv4("06", kTcp, kOtherEnds, ttl));
  };
  EXPECT_EQ(Fate(translated("3f"), kCooked2), "k-");
  EXPECT_EQ(Fate(translated("40"), kCooked2), "k- degraded");
}

TEST_F(CaptureIndexTest, AProbeFromTheHostsOwnAddressIsInDoubtAtACorePort) {
  core_ports_ = {3};
  const std::string own = Cooked(3, Way::kOut, Ipv4("06", kTcp, kEnds, "01"));
  const auto probe = [](const std::string& ends) {
    return Cooked(3, Way::kOut, Numbered(Ipv4("06", kTcp, ends, "02")));
  };
  EXPECT_EQ(Fate(own + probe(kEnds), kCooked2), "kk degraded");
  EXPECT_EQ(Fate(own + probe(kOtherEnds), kCooked2), "kk");
}

// Byte for byte, this is also a packet from an interface that is not captured.
TEST_F(CaptureIndexTest, KnownBugTheHostsOwnProbeCountsAtACorePort) {
  core_ports_ = {3};
  const std::string probe = Cooked(3, Way::kOut, Ipv4("06", kTcp, kEnds, "05"));
  EXPECT_EQ(Index(probe, kCooked2)->copies.own_at_core_ports.size(), 1);
}

TEST_F(CaptureIndexTest, APortNumberOfOver31BitsIsRefused) {
  EXPECT_EQ(Fate(Cooked(0x7fffffff, Way::kIn, kSyn), kCooked2), "k");
  const std::string bytes = kBigSection + Interface(kCooked2) + Cooked(0x80000000, Way::kIn, kSyn);
  EXPECT_THAT(IndexCapture({{Save("a", bytes)}}, kSecond, {}).status().ToString(),
              HasSubstr("a record is damaged"));
}

TEST_F(CaptureIndexTest, ACopyThatIsSecondsAwayIsInDoubt) {
  const std::string routed = kOtherMacs + "0800" + Ipv4("06", kTcp, kEnds, "3f");
  EXPECT_EQ(Lacking(Interface(1) + Record(1, kFrame, kInbound) + Record(4, kFrame, kOutbound, 1)),
            "....x...");
  EXPECT_EQ(Fate(Interface(1) + Record(1) + Record(60, routed, "", 1)), "k- degraded");
  EXPECT_EQ(Fate(Record(1) + Record(4, routed)), "k- degraded");
  EXPECT_EQ(Fate(Interface(1) + Record(1, routed, "", 1) + Record(6)), "-k degraded");
  EXPECT_EQ(Fate(Interface(1) + Record(1, routed, "", 1) + Record(3, routed, "", 1) + Record(6)),
            "--k degraded");
  EXPECT_EQ(
      Fate(Cooked(2, Way::kIn, kSyn) + Record(8, "0800 0000 00000002 0001 00 06 0000000000020000" +
                                                     Ipv4("06", kTcp, kEnds, "3f")),
           kCooked2),
      "kk");
  // A retransmission, each time forwarded at once.
  const auto passes = [&](int64_t second) {
    return Record(second, kFrame, kInbound) + Record(second, routed, kOutbound, 1);
  };
  EXPECT_EQ(Fate(Interface(1) + passes(1) + passes(4)), "k-k-");
}

TEST_F(CaptureIndexTest, WarnsOfMirrorSessionsAndCountsUnreadableFrames) {
  const auto in_ip = [](const std::string& protocol, const std::string& data) {
    return Record(1, kMacs + "0800" + Ipv4(protocol, data));
  };
  const std::string erspan = in_ip("2f", "1000 88be 00000001 100a000100000000" + kFrame);
  const std::string vxlan = in_ip("11", "c350 12b5 0046 0000 08000000 00000100" + kFrame);
  EXPECT_THAT(Index(erspan + Record(1) + Record(1))->warnings, ElementsAre(HasSubstr("ERSPAN")));
  EXPECT_THAT(Index(vxlan + vxlan + Record(1))->warnings, ElementsAre(HasSubstr("VXLAN")));
  EXPECT_THAT(Index(vxlan + Record(1) + Record(1, kMacs + "0806 0001"))->warnings, IsEmpty());
  EXPECT_THAT(
      Index(Record(1, kMacs + "88e5 2c00 00000001") + Record(1) + Record(1, kMacs + "0800 45"))
          ->warnings,
      ElementsAre(
          testing::AllOf(HasSubstr("2 of 3 frames could not be read"), HasSubstr("0x88e5"))));
}

}  // namespace
}  // namespace needlepoint
