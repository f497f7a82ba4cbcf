#include "packet/frame_parser.h"

#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "packet/cut_fields.h"
#include "packet/frame_writer.h"
#include "packet/link_layer.h"
#include "packet/make_packet.h"
#include "packet/test_files.h"

namespace needlepoint {
namespace {

const std::string kEthernetAddresses = "020000000001 020000000002";
const std::string kV4Addresses = "c0000201 c6336407";
const std::string kV6Addresses =
    "20010db8000000000000000000000001 20010db8000000000000000000000002";
const std::string kSynHeader =
    "04d2 0050 00000000 00000000 50c2 2000 0000 0000";  // With ECN's bits.
const std::string kIpv4Syn = "4500 002a 0000 0000 4006 0000" + kV4Addresses + kSynHeader + "6869";
const std::string kIpv6Syn = "60000000 0016 06 40" + kV6Addresses + kSynHeader + "6869";

struct Parsed {
  explicit Parsed(const std::string& hex, Link link = Link::kRawIp, size_t snap_length = SIZE_MAX) {
    const std::string bytes = Hex(hex);
    const std::string captured = bytes.substr(0, snap_length);
    payload = ParseFrame({link, captured, static_cast<uint32_t>(bytes.size())}, packet);
  }
  Value operator[](std::string_view field) const {
    return ReadField(*FindField(field), packet, payload);
  }
  Packet packet;
  std::string payload;
};

Value Address(std::string_view text) { return *ParsePrefix(text); }

TEST(ParseFrame, ReadsTcpOverIpv4WithoutThePadding) {
  const Parsed frame(kEthernetAddresses + "0800" + kIpv4Syn + "00000000", Link::kEthernet);
  EXPECT_EQ(frame["frame.len"], Value(60));
  EXPECT_EQ(frame["ip.src"], Address("192.0.2.1"));
  EXPECT_EQ(frame["net.dst"], Address("198.51.100.7"));
  EXPECT_EQ(frame["ip.len"], Value(42));
  EXPECT_EQ(frame["ip.ttl"], Value(64));
  EXPECT_EQ(frame["tcp.srcport"], Value(1234));
  EXPECT_EQ(frame["tcp.flags"], Value(0xc2));
  EXPECT_EQ(frame["tcp.flags.syn"], Value(1));
  EXPECT_EQ(frame["tcp.window_size_value"], Value(0x2000));
  EXPECT_EQ(frame["tcp.len"], Value(2));
  EXPECT_EQ(frame["payload"], Value("hi"));
  for (const char* field : {"vlan.id", "ipv6.src", "udp.srcport", "icmp.type", "dns.a"}) {
    EXPECT_TRUE(IsAbsent(frame[field])) << field;
  }
}

TEST(ParseFrame, NoSourceAddressHidesACutPacketUnderMpls) {
  const auto parse = [](const std::string& packet) {
    return Parsed(kEthernetAddresses + "8847 00010140" + packet + kSynHeader, Link::kEthernet);
  };
  const auto from = [&](const std::string& source) {
    return parse("60000000 0398 06 40" + source + "20010db8000000000000000000000007");
  };
  for (const char* type : {"8100", "9100", "88a8", "8847", "88e7", "0806"}) {
    EXPECT_EQ(from(fmt::format("20010db8 {} 0001 021a2bfffe3c4d5e", type))["tcp.srcport"],
              Value(1234))
        << type;
  }
  // This one is a pseudowire's frame too.
  EXPECT_NE(from("20010db8 0800 4500 0028000000004006").packet.words[kPresentWord] & kCutAnything,
            0);
  EXPECT_EQ(parse("4600 0398 0000 0000 4006 477b 81000001 0026abbc 01010101")["ip.src"],
            Address("129.0.0.1"));
}

// By link type. Each has a SYN with the payload "hi".
std::vector<std::pair<uint32_t, std::string>> WrappedSyns() {
  const std::string ethernet = kEthernetAddresses + "0800" + kIpv4Syn;
  const std::string label = "00020140";
  std::vector<std::pair<uint32_t, std::string>> frames = {
      {0, "02000000" + kIpv4Syn},
      {108, "0000001e" + kIpv6Syn},
      {113, "0000 0001 0006 0200000000010000 0800" + kIpv4Syn},
      {276, "86dd 0000 00000001 0001 00 06 0200000000010000" + kIpv6Syn},
      {9, "ff03 0021" + kIpv4Syn},
      {50, "57" + kIpv6Syn},
      {104, "8f00 8847" + label + kIpv4Syn},
      {107, "0401 03cc" + kIpv4Syn},
      {107, "0401 0300 80 000000 86dd" + kIpv6Syn},
      {100, "aaaa03 000000 0800" + kIpv4Syn},
      {178, "4d4743 81 0003 030101" + ethernet},
      {178, "4d4743 02 05000000" + label + kIpv4Syn},
      {179, "4d4743 00 ff03 0021" + kIpv4Syn},
      {239, "02000001 0800 0100 08000100 2e00 0900" + kIpv4Syn},
      {239, "0a000001 0005 000a 00000000 0042 0009" + kIpv6Syn},
      {192, "0000 0800 01000000" + ethernet},
      {1, "01000c000000 020000000002 0050 aaaa03 00000c 000a 0000 0000" + ethernet},
      {1, kEthernetAddresses + "0800 4500 0036 0000 0000 4033 0000" + kV4Addresses +
              "0601 0000 00000001 00000001" + kSynHeader + "6869"}};
  const std::vector<std::string> after_macs = {
      "8847 00010040" + label + kIpv6Syn,
      "8100 0005 8847" + label + kIpv4Syn,
      "8847" + label + "00000001" + ethernet,
      "8847" + label + ethernet,
      "8847" + label + "44a842000001 020000000002 0800" + kIpv4Syn,
      "0032 aaaa03 000000 0800" + kIpv4Syn,
      "88a8 0005 8100 0006 8864 1100 0007 002c 0021" + kIpv4Syn,
      "8926 00010002 0800" + kIpv4Syn,
      "893f 000000000000 0800" + kIpv4Syn,
      "8909 0101 0001 0005 86dd" + kIpv6Syn,
      "d28b 0001 0010 0000000000000000 0800" + kIpv4Syn,
      "d28b 0001 0120 000000000000 0800" + kIpv4Syn,
      "88e7 00000001" + ethernet,
      "8903 0060" + ethernet,
      "22f3 003f 0001 0002" + ethernet,
      "88e5 2000 00000001 0000000000000001 0800" + kIpv4Syn + std::string(32, '0'),
      "894f 0fc2 0201 00000101" + kIpv4Syn,
      "0800" + kIpv6Syn,
  };
  for (const std::string& rest : after_macs) frames.emplace_back(1, kEthernetAddresses + rest);
  return frames;
}

TEST(ParseFrame, FindsIpBehindEveryLinkHeaderAndWrapper) {
  for (const auto& [link_type, hex] : WrappedSyns()) {
    const Parsed frame(hex, FindLink(link_type));
    EXPECT_EQ(frame["tcp.dstport"], Value(80)) << hex;
    EXPECT_EQ(frame["payload"], Value("hi")) << hex;
    EXPECT_EQ(frame.packet.words[kPresentWord] & kCutAnything, 0) << hex;
  }
}

TEST(ParseFrame, AFieldIsKnownToBeCutOrHasItsTrueValue) {
  auto frames = WrappedSyns();
  frames.emplace_back(101, "60000000 001c 3c 40" + kV6Addresses + "0600 000000000000" + kSynHeader);
  frames.emplace_back(101, "4700 001c 0000 0000 40fd 0000" + kV4Addresses + "01 8307 04 0a000001");
  frames.emplace_back(
      101,
      "4500 003f 0000 0000 4011 0000" + kV4Addresses +
          "0035 9999 002b 0000"
          "0001 8180 0001 0001 0000 0000 0161 00 0001 0001 c00c 0001 0001 00000001 0004 c0000209");
  for (const auto& [link_type, hex] : frames) {
    const Parsed whole(hex, FindLink(link_type));
    for (size_t snap_length = 0; snap_length < Hex(hex).size(); ++snap_length) {
      const Parsed cut(hex, FindLink(link_type), snap_length);
      for (const FieldInfo& field : kFields) {
        if (field.storage == Storage::kOrigin) continue;
        EXPECT_TRUE(IsCut(*FindField(field.name), cut.packet, cut.payload) ||
                    cut[field.name] == whole[field.name])
            << field.name << " of " << snap_length << " bytes of " << hex;
      }
    }
  }
}

TEST(ParseFrame, OnlyWhatTheWireHadCanBeCut) {
  const Parsed cut(kIpv6Syn, Link::kRawIp, 50);
  EXPECT_TRUE(IsCut(Field::kTcpFlagsSyn, cut.packet, {}));
  for (const Field field : {Field::kNetDst, Field::kTcpDstPort, Field::kUdpDstPort}) {
    EXPECT_FALSE(IsCut(field, cut.packet, {})) << Info(field).name;
  }
  const Parsed runt("4500 0018 0000 0000 4006 0000" + kV4Addresses + "04d2 0050");
  EXPECT_FALSE(IsCut(Field::kTcpFlagsSyn, runt.packet, {}));
}

TEST(ParseFrame, AFrameThatIsShorterThanItsIpLengthWasCutBeforeTheCapture) {
  for (const std::string& ip : {kIpv4Syn, kIpv6Syn}) {
    EXPECT_FALSE(IsCut(Field::kPayload, Parsed(ip).packet, {}));
    const Parsed sliced(ip.substr(0, ip.size() - 2));
    EXPECT_TRUE(IsCut(Field::kPayload, sliced.packet, sliced.payload));
    EXPECT_EQ(sliced["tcp.len"], Value(2));
    EXPECT_FALSE(IsCut(Field::kTcpFlagsSyn, sliced.packet, sliced.payload));
  }
}

TEST(ParseFrame, AFrameThatCannotBeReadMayHoldAnyPacket) {
  for (const std::string& rest :
       {"1234" + kIpv4Syn, "88e5 2c00 00000001" + kIpv4Syn, std::string("0800 45")}) {
    const Parsed frame(kEthernetAddresses + rest, Link::kEthernet);
    EXPECT_TRUE(IsCut(Field::kTcpDstPort, frame.packet, {})) << rest;
    // One that ends inside its IP header was longer on the wire.
    EXPECT_EQ(IsCut(Field::kFrameLen, frame.packet, {}), rest == "0800 45") << rest;
  }
  EXPECT_FALSE(
      IsCut(Field::kIpSrc, Parsed(kEthernetAddresses + "0806 0001", Link::kEthernet).packet, {}));
}

TEST(ParseFrame, AnIpv6LengthLeftToOffloadIsThatOnTheWire) {
  const Parsed frame("60000000 0000 06 40" + kV6Addresses + kSynHeader + std::string(140'000, '0'));
  EXPECT_EQ(frame["ipv6.plen"], Value(0));
  EXPECT_EQ(frame["net.len"], Value(70'060));
  EXPECT_EQ(frame["tcp.len"], Value(70'000));
}

TEST(ParseFrame, GivesTheOuterVlanAlsoWithoutIp) {
  const Parsed frame(kEthernetAddresses + "88a8 e07b 8100 0005 0806 0001", Link::kEthernet);
  EXPECT_EQ(frame["vlan.id"], Value(123));
  EXPECT_TRUE(IsAbsent(frame["net.src"]));
}

TEST(ParseFrame, SkipsIpv4OptionsAndIpv6ExtensionHeaders) {
  EXPECT_EQ(
      Parsed("4600 002c 0000 0000 4006 0000" + kV4Addresses + "01010101" + kSynHeader)["tcp.len"],
      Value(0));
  const Parsed frame("60000000 0024 00 40" + kV6Addresses + "2c00 000000000000" +
                     "0600 0000 00000001" + kSynHeader);
  EXPECT_EQ(frame["ipv6.nxt"], Value(0));
  EXPECT_EQ(frame["net.proto"], Value(6));
  EXPECT_EQ(frame["net.len"], Value(76));
  EXPECT_EQ(frame["net.fragment"], Value(0));
  EXPECT_EQ(frame["tcp.dstport"], Value(80));
}

TEST(ParseFrame, TheDestinationIsTheEndOfAnUnfinishedSourceRoute) {
  const std::string header = "4700 001c 0000 0000 40fd 0000" + kV4Addresses;
  EXPECT_EQ(Parsed(header + "01 8307 04 0a000001")["ip.dst"], Address("10.0.0.1"));
  EXPECT_EQ(Parsed(header + "01 8307 08 0a000001")["ip.dst"], Address("198.51.100.7"));
}

TEST(ParseFrame, OnlyTheFirstFragmentHasTransportFields) {
  const Parsed first("4500 0028 0000 2000 4006 0000" + kV4Addresses + kSynHeader);
  EXPECT_EQ(first["net.fragment"], Value(1));
  EXPECT_EQ(first["tcp.flags.syn"], Value(1));
  EXPECT_TRUE(IsAbsent(first["tcp.len"]));
  const std::vector<Parsed> later = {
      Parsed("4500 0028 0000 00b9 4006 0000" + kV4Addresses + kSynHeader),
      Parsed("60000000 001c 2c 40" + kV6Addresses + "0600 05c8 00000001" + kSynHeader)};
  for (const Parsed& last : later) {
    EXPECT_EQ(last["net.fragment"], Value(1));
    EXPECT_EQ(last["net.proto"], Value(6));
    EXPECT_TRUE(IsAbsent(last["tcp.srcport"]));
  }
}

TEST(ParseFrame, DoesNotReadInsideIcmpErrorsOrTunnels) {
  const Parsed error("4500 0046 0000 0000 4001 0000" + kV4Addresses + "0303 0000 00000000" +
                     kIpv4Syn);
  EXPECT_EQ(error["icmp.code"], Value(3));
  EXPECT_TRUE(IsAbsent(error["tcp.srcport"]));
  EXPECT_TRUE(
      IsAbsent(Parsed("4500 0052 0000 0000 4029 0000" + kV4Addresses + kIpv6Syn)["ipv6.src"]));
}

TEST(ParseFrame, ACutPacketKeepsItsLengthsAndTheHeadersThatWereCaptured) {
  EXPECT_EQ(Parsed(kIpv4Syn, Link::kRawIp, 41)["payload"], Value("h"));
  EXPECT_EQ(Parsed(kIpv4Syn, Link::kRawIp, 36)["tcp.len"], Value(2));
  EXPECT_TRUE(IsAbsent(Parsed(kIpv4Syn, Link::kRawIp, 35)["tcp.flags"]));
  EXPECT_EQ(Parsed(kIpv4Syn, Link::kRawIp, 24)["tcp.dstport"], Value(80));
  EXPECT_TRUE(IsAbsent(Parsed(kIpv4Syn, Link::kRawIp, 19)["ip.dst"]));
}

// The mirror sends it on as a short frame, so the capture itself has cut nothing.
Parsed CutByAMirror(const std::string& after_addresses, size_t length) {
  const std::string whole = Hex(kEthernetAddresses + after_addresses) + std::string(length, 'x');
  return Parsed(absl::BytesToHexString(whole.substr(0, length)), Link::kEthernet);
}

TEST(ParseFrame, AFrameThatAMirrorCutHasTheLengthThatItHadOnTheWire) {
  const std::string ipv4 = "4500 0578 0000 0000 4006 0000" + kV4Addresses + kSynHeader;
  const std::string ipv6 = "60000000 0550 06 40" + kV6Addresses + kSynHeader;
  // Its source address looks like the EtherType of a pseudowire's frame.
  const std::string labelled = "8847 00001140 4500 0578 0000 0000 4006 ca44 81000001 c6336407";
  const std::vector<std::pair<std::string, int>> frames = {
      {"0800" + ipv4, 1'414},
      {"86dd" + ipv6, 1'414},
      {"8100 0005 0800" + ipv4, 1'418},
      {"8864 1100 0001 057a 0021" + ipv4, 1'422},
      {labelled, 1'418},
      {"0800 4500 ffff 0000 0000 4006 0000", 128}};
  for (const auto& [frame, length] : frames) {
    const Parsed parsed = CutByAMirror(frame, 128);
    EXPECT_EQ(parsed["frame.len"], Value(length)) << frame;
    EXPECT_FALSE(IsCut(Field::kFrameLen, parsed.packet, parsed.payload)) << frame;
  }
}

TEST(ParseFrame, KnownBugAForgedFrameDoesNotCountWithTheLengthThatItClaims) {
  const Parsed forged(
      kEthernetAddresses + "0800 4500 2328 0000 0000 4006 0000" + kV4Addresses + kSynHeader,
      Link::kEthernet);
  ASSERT_EQ(forged["tcp.dstport"], Value(80));
  const bool is_in_doubt = IsCut(Field::kFrameLen, forged.packet, forged.payload);
  KNOWN_BUG(EXPECT_TRUE(is_in_doubt || forged["frame.len"] == Value(54)));
}

TEST(ParseFrame, AFrameThatAMirrorCutBeforeItsIpHeadersEndHasNoKnownLength) {
  for (const std::string& frame :
       {"0800" + kIpv4Syn, "86dd" + kIpv6Syn,
        std::string("8847 00001040 00002040 00003040 00004040 00005040")}) {
    const Parsed parsed = CutByAMirror(frame, 32);
    EXPECT_TRUE(IsCut(Field::kFrameLen, parsed.packet, "")) << frame;
    EXPECT_TRUE(IsCut(Field::kNetDst, parsed.packet, "")) << frame;
    EXPECT_FALSE(IsCut(Field::kInPort, parsed.packet, "")) << frame;
  }
  EXPECT_FALSE(IsCut(Field::kFrameLen, Parsed(kIpv4Syn, Link::kRawIp, 9).packet, ""));
}

Value DnsField(const std::string& hex, std::string_view field) {
  const std::string message = Hex(hex);
  return ReadField(*FindField(field), MakeUdp({Prefix::V4(1), Prefix::V4(2), 53, 999}, message),
                   message);
}

TEST(Dns, FollowsPointersToTheFirstAddress) {
  const std::string answer =
      "0001 8180 0001 0002 0000 0000 0161 026263 00 0001 0001"
      "c00c 0005 0001 00000001 0002 c00e  c00e 0001 0001 00000001 0004 c0000209";
  EXPECT_EQ(DnsField(answer, "dns.flags.response"), Value(1));
  EXPECT_EQ(DnsField(answer, "dns.count.answers"), Value(2));
  EXPECT_EQ(DnsField(answer, "dns.qry.name"), Value("a.bc"));
  EXPECT_EQ(DnsField(answer, "dns.qry.type"), Value(1));
  EXPECT_EQ(DnsField(answer, "dns.a"), Address("192.0.2.9"));
}

TEST(Dns, AnUpdateHasNoCountOfAnswers) {
  EXPECT_EQ(DnsField("0001 2800 0000 0001 0000 0000", "dns.flags.response"), Value(0));
  EXPECT_TRUE(IsAbsent(DnsField("0001 2800 0000 0001 0000 0000", "dns.count.answers")));
}

TEST(Dns, HandlesOddNames) {
  const std::string header = "0001 0100 0001 0000 0000 0000";
  EXPECT_EQ(DnsField(header + "00 0002 0001", "dns.qry.name"), Value("<Root>"));
  EXPECT_EQ(DnsField(header + "03 410901 00 0001 0001", "dns.qry.name"), Value("A\\t\\001"));
  EXPECT_EQ(DnsField(header + "03 c3a9ff 00 0001 0001", "dns.qry.name"), Value("é\ufffd"));
  EXPECT_TRUE(IsAbsent(DnsField(header + "c00c 0001 0001", "dns.qry.name")));
  EXPECT_TRUE(IsAbsent(DnsField(header + "05 6162", "dns.qry.name")));
}

void ExpectRoundTrip(const Packet& packet, std::string_view payload) {
  const std::string bytes = WriteFrame(packet, payload);
  Packet parsed;
  EXPECT_EQ(ParseFrame({Link::kEthernet, bytes, packet.Bits(Field::kFrameLen)}, parsed), payload);
  parsed.words[kPresentWord] &=
      ~kCutPayload | packet.words[kPresentWord];  // Only its start is written.
  EXPECT_EQ(parsed.words, packet.words);
}

TEST(WriteFrame, IsTheInverseOfParsing) {
  for (const Flow& flow : {Flow{Prefix::V4(1), Prefix::V4(2), 53, 4},
                           Flow{Prefix::V6(1, 2), Prefix::V6(3, 4), 5, 53}}) {
    ExpectRoundTrip(MakeTcp(flow, 0x18, 1'000), "cut short");
    ExpectRoundTrip(MakeUdp(flow, "twelve bytes"), "twelve bytes");
  }
  const std::vector<std::string> frames = {
      "8100 0005 0800" + kIpv4Syn,
      "0806 0001",
      "0800 4600 002c 0000 0000 4006 0000" + kV4Addresses + "01010101" + kSynHeader,
      "0800 4500 0028 0000 20b9 4011 0000" + kV4Addresses + kSynHeader,
      "0800 4500 001c 0000 0000 4001 0000" + kV4Addresses + "0800 0000 00000000",
      "86dd 60000000 001c 3c 40" + kV6Addresses + "0600 000000000000" + kSynHeader,
      "86dd 60000000 0010 2c 40" + kV6Addresses + "1100 0001 00000001 0001 0002 0800 0000",
      "86dd 60000000 001c 2c 40" + kV6Addresses + "1100 05c8 00000001" + kSynHeader};
  for (const std::string& hex : frames) {
    SCOPED_TRACE(hex);
    const Parsed frame(kEthernetAddresses + hex, Link::kEthernet);
    ExpectRoundTrip(frame.packet, frame.payload);
  }
}

}  // namespace
}  // namespace needlepoint
