#include <absl/strings/str_join.h>

#include "base/hash.h"
#include "capture/test_records.h"

namespace needlepoint {
namespace {

std::string InUdp(const std::string& port, const std::string& data) {
  return Ipv4("11", fmt::format("c350 {} {:04x} 0000 {}", port, 8 + Hex(data).size(), data),
              kOtherEnds);
}

const std::string kInGre = Ipv4("2f", "2000 0800 00000007" + kSyn, kOtherEnds);
const std::string kInnerFrame = "000000000008 000000000009 0800" + kSyn;

TEST_F(CaptureIndexTest, AtATunnelsEndAPacketCountsAsItCameIn) {
  const std::string in_ipv6 = "60000000 0030 3c40" + std::string(63, '2') + "1 04 00 040104 010100";
  const std::vector<std::pair<std::string, int>> tunnels = {
      {Ipv4("04", kSyn, kOtherEnds), 0},
      {in_ipv6 + kSyn, 0},
      {kInGre, 0},
      {InUdp("06a5", "0002 0001 0001 ff03 0021" + kSyn), 0},
      {InUdp("06a5", "4a02 003c 0001 0001 00000000 0002 0000 0021" + kSyn), 0},
      {InUdp("0868", "34ff 0030 00000001 00000085 01100100" + kSyn), 0},
      {Ipv4("2f", "0000 6558" + kInnerFrame, kOtherEnds), 9},
      {InUdp("12b5", "08000000 00000100" + kInnerFrame), 9},
      {InUdp("3039", "08000000 00000100" + kInnerFrame), 9},
      {InUdp("17c1", "0100 6558 00000100 01020300" + kInnerFrame), 9}};
  for (const auto& [outer, neighbor] : tunnels) {
    SCOPED_TRACE(outer);
    const std::string inner = Cooked(5, Way::kIn, kSyn, neighbor);
    EXPECT_EQ(Fate(Cooked(2, Way::kIn, outer) + inner, kCooked2), "k-");
    EXPECT_EQ(Fate(inner + Cooked(2, Way::kIn, outer), kCooked2), "-k");
    EXPECT_EQ(Fate(Cooked(2, Way::kIn, outer) + Cooked(3, Way::kOut, kSyn), kCooked2), "k-");
    EXPECT_EQ(Fate(Cooked(3, Way::kIn, kSyn) + Cooked(5, Way::kOut, kSyn, neighbor) +
                       Cooked(2, Way::kOut, outer),
                   kCooked2),
              "k--");
    // It may have come in by two ways.
    EXPECT_EQ(Fate(Cooked(2, Way::kIn, outer) + Cooked(3, Way::kIn, kSyn, 3), kCooked2),
              "k- degraded");
    EXPECT_EQ(Fate(Cooked(2, Way::kIn, outer) + Cooked(3, Way::kOut, outer), kCooked2), "k-");
    EXPECT_EQ(Fate(Cooked(2, Way::kIn, outer) + Cooked(5, Way::kIn, Numbered(kSyn), 0), kCooked2),
              "kk");
  }
}

// It comes in, this long after the first second, at an interface without link addresses.
std::string Headerless(uint32_t interface, int64_t micros, const std::string& ip) {
  return RecordAt(1'000'000 + micros,
                  fmt::format("0800 0000 {:08x} fffe 00 00 0000000000000000 {}", interface, ip));
}

TEST_F(CaptureIndexTest, ASegmentIsATunnelsCopyOnlyIfItHasTheSameData) {
  const auto data = [](uint32_t sequence, size_t bytes) {
    return Ipv4("06", fmt::format("04d2 0050 {:08x} 00000077 5010 2000 0000 0000 {}", sequence,
                                  std::string(2 * bytes, '6')));
  };
  const auto wrapped = [&](uint32_t sequence, size_t bytes, Way way = Way::kIn) {
    return Cooked(2, way, Ipv4("04", data(sequence, bytes), kOtherEnds));
  };
  const auto plain = [&](uint32_t sequence, size_t bytes, int64_t micros = 10) {
    return Headerless(5, micros, data(sequence, bytes));
  };
  EXPECT_EQ(Fate(wrapped(10, 4) + plain(14, 4) + plain(6, 4), kCooked2), "kkk");
  EXPECT_EQ(Fate(wrapped(10, 4) + plain(10, 2) + plain(12, 2) + plain(14, 2), kCooked2), "k--k");
  EXPECT_EQ(Fate(wrapped(10, 2) + wrapped(12, 2) + wrapped(14, 2) + plain(10, 4), kCooked2),
            "kkk-");
  EXPECT_EQ(Fate(wrapped(UINT32_MAX, 4) + wrapped(9, 1) + plain(1, 2), kCooked2), "kk-");
  // A retransmission may have come by another way, and so may what is in a tunnel that goes on.
  EXPECT_EQ(Fate(wrapped(10, 4) + plain(10, 4, 200'000), kCooked2), "k- degraded");
  EXPECT_EQ(Fate(wrapped(10, 4) + wrapped(10, 4, Way::kOut) + plain(10, 4), kCooked2),
            "k-- degraded");
}

TEST_F(CaptureIndexTest, ADatagramElsewhereMakesNoTunnelOfAHeaderlessInterface) {
  const auto datagram = [](size_t bytes) {
    return Cooked(2, Way::kIn, InUdp("007b", std::string(2 * bytes, 'a')));
  };
  std::string uplink;
  for (int i = 0; i < 4; ++i) uplink += Headerless(5, 10 + i, NewPayload(i));
  EXPECT_EQ(Fate(datagram(48) + uplink, kCooked2), "kkkkk");
  EXPECT_EQ(Fate(datagram(500) + Headerless(5, 10, kSyn), kCooked2), "kk");
  // Offload has merged what came out of the tunnel.
  const std::string merged = Headerless(5, 10, Ipv4("06", kTcp + std::string(5'400, '6')));
  EXPECT_EQ(Fate(datagram(1'420) + datagram(1'421) + merged, kCooked2), "kk- degraded");
}

TEST_F(CaptureIndexTest, AnUnreadableTunnelsInterfaceMayBeATapOrAloneHaveDirections) {
  const std::string sealed(100, 'a');
  const std::string tap = Cooked(5, Way::kIn, kSyn, 9);
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, InUdp("04aa", sealed)) + tap, kCooked2), "k- degraded");
  const std::string in_tcp = Ipv4("06", "04aa" + kTcp.substr(4) + sealed, kOtherEnds);
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, in_tcp) + tap, kCooked2), "k- degraded");
  EXPECT_EQ(Fate(Interface(kCooked) + Record(1, kMacs + "0800" + Ipv4("32", sealed, kOtherEnds)) +
                 Record(1, "0000 030a 0000 0000000000000000 0800" + kSyn, "", 1)),
            "k- degraded");
}

// Byte for byte, these are also a datagram from one network and a shorter packet from another.
TEST_F(CaptureIndexTest, KnownBugATapsTunnelOnAnUnusualPortCountsTwice) {
  const std::string sealed = Cooked(2, Way::kIn, InUdp("01bb", std::string(100, 'a')));
  EXPECT_NE(Fate(sealed + Cooked(5, Way::kIn, kSyn, 9), kCooked2), "kk");
}

TEST_F(CaptureIndexTest, ATunnelsEndOnOneLinkIsInDoubtAlsoIfItIsCut) {
  const std::string inner = Ipv4("11", "04d2 0050 006c 0000" + std::string(200, '6'));
  const std::string outer = kOtherMacs + "0800" + Ipv4("04", inner, kOtherEnds);
  EXPECT_EQ(Fate(RecordAt(1, outer, "", 0, 64) + RecordAt(9, kMacs + "0800" + inner, "", 0, 64)),
            "k- degraded");
}

TEST_F(CaptureIndexTest, WhatLeavesATunnelMayBeTranslatedOrEnterAnother) {
  const std::string in = Cooked(2, Way::kIn, kInGre);
  const std::string translated = Ipv4("06", kTcp, "c0000209 c6336407", "3f");
  EXPECT_EQ(Fate(in + Cooked(5, Way::kIn, kSyn, 0) + Cooked(3, Way::kOut, translated), kCooked2),
            "k-- degraded");
  EXPECT_EQ(Fate(in + Cooked(3, Way::kOut, Ipv4("04", kSyn, "0a000003 0a000004")), kCooked2), "k-");
}

TEST_F(CaptureIndexTest, AllFragmentsOfAnOuterPacketAreCopies) {
  const std::string first = Numbered(Ipv4("04", kSyn, kOtherEnds)).replace(15, 4, "2000");
  const std::string last = Numbered(Ipv4("04", "0000", kOtherEnds)).replace(15, 4, "0005");
  EXPECT_EQ(
      Fate(Cooked(3, Way::kIn, kSyn) + Cooked(2, Way::kOut, first) + Cooked(2, Way::kOut, last),
           kCooked2),
      "k--");
  const auto in_ipv6 = [](const std::string& offset, const std::string& data) {
    return Cooked(2, Way::kOut,
                  fmt::format("60000000 {:04x} 2c40 {}1 0400 {} 00000007 {}", 8 + Hex(data).size(),
                              std::string(63, '2'), offset, data));
  };
  EXPECT_EQ(
      Fate(Cooked(3, Way::kIn, kSyn) + in_ipv6("0001", kSyn) + in_ipv6("0028", "0000"), kCooked2),
      "k--");
}

TEST_F(CaptureIndexTest, ATunnelsEndIsInDoubtWithoutDirectionsOrIfItCannotBeRead) {
  const std::string outer = Record(1, kOtherMacs + "0800" + kInGre);
  const std::string inner = Record(1, kFrame, "", 1);
  EXPECT_EQ(Fate(Interface(1) + outer + inner + outer + inner), "k-k- degraded");
  EXPECT_EQ(Fate(Interface(1) + inner + outer + inner + outer), "k-k- degraded");

  const std::string sealed =
      Cooked(2, Way::kIn, InUdp("ca6c", "04000000" + std::string(99, 'a') + "a"));
  const std::string opened = Record(1, "0800 0000 00000005 fffe 00 00 0000000000000000" + kSyn);
  EXPECT_EQ(Fate(sealed + opened, kCooked2), "k- degraded");
  EXPECT_EQ(Fate(sealed + Cooked(3, Way::kIn, kSyn), kCooked2), "kk");
  EXPECT_EQ(Fate(sealed + Cooked(2, Way::kIn, kInGre) + opened, kCooked2), "kk-");

  const std::string vxlan = kOtherMacs + "0800" + InUdp("12b5", "08000000 00000100" + kInnerFrame);
  for (const size_t snap : {56, 76, 96}) {
    const std::string cut = RecordAt(1'000'000, vxlan, kInbound, 0, snap);
    EXPECT_EQ(Fate(Interface(1) + cut + Record(1, kFrame, kInbound, 1)), "k- degraded") << snap;
  }
}

TEST_F(CaptureIndexTest, IpsecWithoutAnInterfaceOfItsOwnIsInDoubt) {
  const auto esp = [](int n) { return Ipv4("32", fmt::format("{:0152}", n), kOtherEnds); };
  const auto at = [](int64_t micros, const std::string& ip, const std::string& way = kInbound) {
    return RecordAt(1'000'000 + micros, kMacs + "0800" + ip, way);
  };
  const auto pair = [&](int n) { return at(100 * n, esp(n)) + at(100 * n + 20, NewPort(n)); };
  EXPECT_EQ(Fate(at(0, esp(1)) + at(0, kSyn)), "k- degraded");
  EXPECT_EQ(Fate(pair(1) + pair(2) + pair(3)), "k-k-k- degraded");
  EXPECT_EQ(Fate(at(0, kSyn) + at(20, esp(1), kOutbound)), "k- degraded");
  EXPECT_EQ(Fate(at(0, kSyn) + at(50'000, esp(1), kOutbound)), "k- degraded");
  // These pass through, or are the host's own.
  EXPECT_EQ(Fate(at(0, esp(0)) + pair(1) + pair(2) + pair(3)), "kkkkkkk");
  EXPECT_EQ(Fate(at(0, esp(1)) + at(0, kSyn) + at(20, esp(1), kOutbound)), "kk-");
  EXPECT_EQ(Fate(at(0, kSyn) + at(10, kSyn, kOutbound) + at(20, esp(1), kOutbound)), "k-k");
}

// Byte for byte, these are also two packets on a link between routers.
TEST_F(CaptureIndexTest, KnownBugAnIpsecEndWithoutDirectionsCountsTwice) {
  const std::string esp = Ipv4("32", std::string(152, 'a'), kOtherEnds);
  EXPECT_NE(Fate(Record(1, kMacs + "0800" + esp) + Record(1)), "kk");
}

// A frame this long after the first second, with the capture's options for a direction.
std::string At(int64_t micros, uint32_t interface, const std::string& ip,
               const std::string& way = "", size_t snap_length = kMaxFrameBytes) {
  return RecordAt(1'000'000 + micros, (interface == 0 ? kMacs : kOtherMacs) + "0800" + ip, way,
                  interface, snap_length);
}

std::string Data(uint32_t sequence, size_t bytes, const std::string& ends, const std::string& ttl) {
  const std::string header = fmt::format("04d2 0050 {:08x} 00000077 5010 2000 0000 0000", sequence);
  return Ipv4("06", header + std::string(2 * bytes, '6'), ends, ttl);
}

std::string Wrapped(const std::string& ip) { return Ipv4("04", ip, kOtherEnds); }

const std::string kTranslatedEnds = "c0000209 c6336407";

TEST_F(CaptureIndexTest, APacketMayBeTranslatedAndWrappedAtOnce) {
  const std::string wrapped = Wrapped(Ipv4("06", kTcp, kTranslatedEnds, "3f"));
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, kSyn) + At(20, 1, wrapped)), "k- degraded");
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, kSyn) + At(20, 1, Wrapped(Wrapped(kSyn)))), "k- degraded");
  const std::string first = Numbered(wrapped).replace(15, 4, "2000");
  const std::string last = Numbered(Wrapped("0000")).replace(15, 4, "0005");
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, kSyn) + At(20, 1, first) + At(21, 1, last)),
            "k-- degraded");
  const std::string of_others = Wrapped(Ipv4("06", kTcp, "c0000209 c6336409", "3f"));
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, kSyn) + At(20, 1, of_others)), "kk");
}

TEST_F(CaptureIndexTest, AChangedCopyMayWaitInAQueueForSeconds) {
  for (const bool directed : {false, true}) {
    const auto after_a_wait = [&](const std::string& ip) {
      return Fate(Interface(1) + At(0, 0, Data(10, 4, kEnds, "40"), directed ? kInbound : "") +
                  At(5'000'000, 1, ip, directed ? kOutbound : ""));
    };
    EXPECT_EQ(after_a_wait(Wrapped(Data(10, 4, kEnds, "3f"))), "k- degraded");
    EXPECT_EQ(after_a_wait(Data(10, 4, kTranslatedEnds, "3f")), "k- degraded");
    EXPECT_EQ(after_a_wait(Data(12, 2, kEnds, "3f")), "k- degraded");
    EXPECT_EQ(after_a_wait(Data(14, 2, kEnds, "3f")), "kk");
  }
  // A retransmission may come by another way.
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, Data(10, 4, kEnds, "40")) +
                 At(5'000'000, 1, Data(10, 4, kEnds, "40"))),
            "kk");
}

TEST_F(CaptureIndexTest, ACopyInFragmentsMayWaitInAQueueForSeconds) {
  const std::string start = "04d2 0050 0038 0000" + std::string(80, '6'), end(16, '7');
  const auto piece = [](const std::string& offset, const std::string& data) {
    return At(5'000'000, 1, Numbered(Ipv4("11", data, kEnds, "3f")).replace(15, 4, offset),
              kOutbound);
  };
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, Numbered(Ipv4("11", start + end)), kInbound) +
                 piece("2000", start) + piece("0006", end)),
            "k-- degraded");
}

// Byte for byte, these are also an arrival that was dropped, and ESP of the host's own.
TEST_F(CaptureIndexTest, KnownBugAnUnreadableFlowThatIsAllQueuedCountsTwice) {
  const std::string esp = Ipv4("32", std::string(152, 'a'), kOtherEnds);
  EXPECT_NE(Fate(Interface(1) + At(0, 0, kSyn, kInbound) + At(2'000'000, 1, esp, kOutbound)), "kk");
}

TEST_F(CaptureIndexTest, AnUnreadablePacketMayWaitInAQueueWhileItsFlowDoesNotPause) {
  std::string blocks = Interface(1) + At(0, 0, kSyn, kInbound);
  for (const int millis : {1, 900, 1'800, 2'700, 3'600, 4'700}) {
    blocks +=
        At(1'000 * millis, 1, Ipv4("32", fmt::format("{:0152}", millis), kOtherEnds), kOutbound);
  }
  EXPECT_EQ(Fate(blocks), "k-----k degraded");
}

constexpr int kPairs = 60;

// The nth of many lengths, or of others that do not follow them.
size_t Length(int n, uint64_t seed = 1) { return 40 + Mix(seed, n) % 900; }

std::string Datagram(int n, size_t bytes, const std::string& ends,
                     const std::string& port = "01bb") {
  return Ipv4("11",
              fmt::format("c350 {} {:04x} 0000 {:0{}x}", port, 8 + bytes, Mix(n, bytes), 2 * bytes),
              ends);
}

std::string Sealed(int n, size_t overhead = 60) {
  return Datagram(n, Length(n) + overhead, kOtherEnds);
}
std::string Plain(int n) { return Datagram(n, Length(n), kEnds); }

template <typename Pair>
std::string Pairs(Pair pair) {
  std::string blocks = Interface(1);
  for (int n = 0; n < kPairs; ++n) blocks += pair(n, 10'000 * n);
  return blocks;
}

std::string Times(const std::string& marks) {
  return absl::StrJoin(std::vector(kPairs, marks), "");
}

TEST_F(CaptureIndexTest, ATunnelShowsInLengthsThatFollowOthers) {
  const std::string inner_first = Times("k-") + " degraded";
  const std::string outer_first = Times("-k") + " degraded";
  EXPECT_EQ(Fate(Pairs([](int n, int t) { return At(t, 0, Plain(n)) + At(t + 50, 1, Sealed(n)); })),
            inner_first);
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
              return At(t, 0, Sealed(n, 60 + -Length(n) % 16), kInbound) +
                     At(t + 50, 1, Plain(n), kInbound);
            })),
            outer_first);
  // Over an interface without link headers.
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
                   return Headerless(2, t, Sealed(n)) + Headerless(5, t + 50, Plain(n));
                 }),
                 kCooked2),
            Times("k-") + " degraded");
  // In TCP, from a router's tunnel interface.
  EXPECT_EQ(Fate(Pairs([](int n, int /*t*/) {
                   const std::string tun = "0800 0000 00000005 fffe 04 00 0000000000000000";
                   return Cooked(2, Way::kIn, Plain(n)) + Record(1, tun + Plain(n)) +
                          Cooked(3, Way::kOut, Data(2'000 * n, Length(n) + 60, kOtherEnds, "40"));
                 }),
                 kCooked2),
            Times("k--") + " degraded");
  // IPsec without an interface or directions.
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
              const std::string esp = Ipv4("32", std::string(2 * Length(n) + 120, 'a'), kOtherEnds);
              return At(t, 0, esp) + At(t + 9, 0, Plain(n));
            })),
            outer_first);
  // On one link, and cut before the inner addresses.
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
              return At(t, 0, Plain(n), "", 48) +
                     RecordAt(1'000'050 + t, kOtherMacs + "0800" + Wrapped(Plain(n)), "", 0, 48);
            })),
            inner_first);
}

TEST_F(CaptureIndexTest, ATunnelThatShowsInLengthsCostsNoOtherPackets) {
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
              return At(t, 0, Sealed(n)) + At(t + 50, 1, Plain(n)) +
                     At(t + 900, 1, Datagram(n, 20, "c0000209 c6336409"));
            })),
            Times("-kk") + " degraded");
  // The inner packets are in doubt already.
  EXPECT_EQ(Fate(Pairs([](int n, int /*t*/) {
                   return Cooked(2, Way::kIn, Sealed(n)) + Headerless(5, 0, Plain(n));
                 }),
                 kCooked2),
            Times("k-") + " degraded");
}

TEST_F(CaptureIndexTest, WhatComesOutOfATunnelAtACorePortIsInDoubt) {
  core_ports_ = {0};
  EXPECT_EQ(Fate(Pairs([](int n, int t) { return At(t, 0, Sealed(n)) + At(t + 50, 1, Plain(n)); })),
            Times("k-") + " degraded");
}

TEST_F(CaptureIndexTest, OneStreamInIpv4AndIpv6IsNoTunnel) {
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
              const std::string in_ipv6 =
                  fmt::format("86dd 60000000 {0:04x} 1140 {1:032x} {2:032x} c350 01bb {0:04x} 0000",
                              8 + Length(n), 1, 2) +
                  std::string(2 * Length(n), 'a');
              return At(t, 0, Plain(n)) + RecordAt(1'000'050 + t, kOtherMacs + in_ipv6, "", 1);
            })),
            Times("kk"));
}

TEST_F(CaptureIndexTest, OneSendersEspInTransitIsNotSearchedForCopies) {
  const auto index = Index(Pairs([](int n, int t) {
    const std::string esp = Ipv4("32", fmt::format("{:0{}x}", n, 2 * Length(n, 2)), kOtherEnds);
    return At(t, 0, esp) + At(t + 9, 0, Plain(n));
  }));
  EXPECT_TRUE(index->copies.records.empty());
}

TEST_F(CaptureIndexTest, ATunnelShowsInBursts) {
  for (const int size : {8, 16, 40}) {
    for (const size_t block : {1, 16}) {
      EXPECT_EQ(Fate(Pairs([&](int burst, int t) {
                  std::string inner, outer;
                  for (int i = 0, n = size * burst; i < size; ++i, ++n) {
                    inner += At(t + i, 0, Plain(n));
                    outer += At(t + 200 + i, 1, Sealed(n, 60 + -Length(n) % block));
                  }
                  return inner + outer;
                })),
                Times(std::string(size, 'k') + std::string(size, '-')) + " degraded")
          << size << " in blocks of " << block;
    }
  }
}

// Its sender sends 20,000 others a second: so many before the inner packet, and between the two.
std::string BesideOthers(int others, size_t block) {
  return Pairs([&](int n, int t) {
    std::string blocks;
    for (int i = 0, m = 1'000 * n; i <= 2 * others; ++i, ++m) {
      blocks += At(t + 50 * i, 0,
                   i == others ? Plain(n) : Datagram(m, Length(m, 2), "c0000209 c6336409"));
    }
    return blocks + At(t + 100 * others, 1, Sealed(n, 60 + -Length(n) % block));
  });
}

TEST_F(CaptureIndexTest, ATunnelShowsBesideOtherPackets) {
  EXPECT_EQ(Fate(BesideOthers(30, 1)), Times(std::string(61, 'k') + "-") + " degraded");
  EXPECT_EQ(Fate(BesideOthers(6, 16)), Times(std::string(13, 'k') + "-") + " degraded");
}

// Among so many, most packets have one of about the right length.
TEST_F(CaptureIndexTest, KnownBugAPaddedTunnelBehindManyOtherPacketsCountsTwice) {
  EXPECT_NE(Fate(BesideOthers(30, 16)), Times(std::string(62, 'k')));
}

TEST_F(CaptureIndexTest, AnIpsecEndShowsBesideEspInTransit) {
  const auto esp = [](int n, size_t bytes, const std::string& ends) {
    return Ipv4("32", fmt::format("{:0{}x}", n, 2 * bytes), ends);
  };
  EXPECT_EQ(Fate(Pairs([&](int n, int t) {
              std::string blocks = At(t, 0, esp(n, Length(n) + 60, kOtherEnds));
              blocks += At(t + 9, 0, Plain(n));
              for (int i = 0, m = 3 * n; i < 3; ++i, ++m) {
                blocks += At(t + 100 + i, 0, esp(m, Length(m, 2), "0a000003 0a000004"));
              }
              return blocks;
            })),
            Times("-kkkk") + " degraded");
}

TEST_F(CaptureIndexTest, TwoUplinksWhoseLengthsChangeTogetherAreNoTunnel) {
  std::string blocks = Interface(1);
  for (int n = 0; n < 15'000; ++n) {
    const int phase = n / 500;
    const size_t bytes = Length(phase) / 2 + Mix(3, n) % (phase % 2 == 0 ? 150 : 30);
    blocks += At(500 * n, n % 2, Datagram(n, bytes, n % 2 == 0 ? kEnds : kOtherEnds));
  }
  EXPECT_EQ(Index(blocks)->copies.doubtful, 0);
}

TEST_F(CaptureIndexTest, TwoUplinksWhoseLengthsGoRoundAreNoTunnel) {
  std::string blocks = Interface(1);
  for (int n = 0; n < 1'000; ++n) {
    blocks += At(100 * n, 0, Datagram(n, 100 + n % 7 * 100, kEnds));
    blocks += At(100 * n + 30, 1, Datagram(n, 100 + n % 9 * 100, kOtherEnds));
  }
  EXPECT_EQ(Index(blocks)->copies.doubtful, 0);
}

TEST_F(CaptureIndexTest, OneArrivalKeepsASteadyFlowInDoubtForAMinute) {
  std::string blocks = Interface(1) + At(0, 0, kSyn, kInbound);
  for (int n = 0; n < 200; ++n) {
    blocks += At(1 + 500'000 * n, 1, Ipv4("32", fmt::format("{:0152}", n), kOtherEnds), kOutbound);
  }
  EXPECT_EQ(Fate(blocks), "k" + std::string(120, '-') + std::string(80, 'k') + " degraded");
}

// The queue is so long that no later outer packet is near an inner one of about its length.
TEST_F(CaptureIndexTest, AQueuedFlowStaysInDoubtWhileItsTunnelIsFed) {
  const auto out = [](int64_t micros, const std::string& device, const std::string& ip) {
    return RecordAt(1'000'000 + micros, "0800 0000" + device + "04 00 0000000000000000" + ip);
  };
  std::string blocks, marks;
  for (int n = 0; n < 200; ++n) {
    blocks += out(500'000 * n, "00000005 fffe", Datagram(n, n < 4 ? 100 : 900, kEnds));
    blocks += out(500'000 * n + 50, "00000002 0001", Datagram(n, 160, kOtherEnds));
    marks += "k-";
  }
  EXPECT_EQ(Fate(blocks, kCooked2), marks + " degraded");
}

// A reflection flood's answer, by the first router or the second.
std::string Answer(int64_t millis, bool second, int source, int number) {
  const std::string udp = "076c 0050 0030 0000" + std::string(80, '6');
  std::string ip = Ipv4("11", udp, fmt::format("0b{:06x} c6336407", source), second ? "34" : "35");
  return RecordAt(1'000 * millis, (second ? kOtherMacs : kMacs) + "0800" +
                                      ip.replace(10, 4, fmt::format("{:04x}", 2 + number)));
}

// Byte for byte, two such answers are also a datagram that a router translated and held.
TEST_F(CaptureIndexTest, LateTranslatedCopiesAreInDoubtAmongEqualPacketsThatAreNone) {
  std::string blocks, marks(30, 'k');
  for (int n = 0; n < 30; ++n) blocks += Answer(1'000 + n, false, n, n);
  for (int n = 0; n < 30; ++n) {
    if (n % 3 == 0) blocks += Answer(3'000 + n, true, 200 + n, 200 + n);
    blocks += Answer(3'000 + n, true, 100 + n, n);
    marks += n % 3 == 0 ? "k-" : "-";
  }
  EXPECT_EQ(Fate(blocks), marks + " degraded");
}

// Only 16 bits of identification tell the answers apart, and some are equal by chance.
TEST_F(CaptureIndexTest, KnownBugAReflectionFloodByTwoRoutersIsTakenForCopies) {
  std::string flood;
  for (int n = 0; n < 5'000; ++n) {
    flood += Answer(1'000 + 2 * n, Mix(1, n) % 2 == 1, n, static_cast<int>(Mix(2, n) % 65'534));
  }
  EXPECT_EQ(Index(flood)->copies.doubtful, 0);
}

// The other link's first packet happens to be a little shorter than the call's.
TEST_F(CaptureIndexTest, AQueueThatShowsByChanceHoldsNoMoreThanWentIn) {
  std::string blocks = Interface(101);
  for (int n = 0; n < 1'000; ++n) {
    if (n % 50 == 0) {
      blocks += RecordAt(1'000'000 + 20'000 * n, Datagram(n, n == 0 ? 100 : 900, kEnds), "", 1);
    }
    blocks += At(50 + 20'000 * n, 0, Datagram(n, 160, kOtherEnds));
  }
  const std::string marks = Fate(blocks);
  EXPECT_EQ(marks.substr(200), std::string(820, 'k') + " degraded");
}

// Six times as many go in as come out, so the tunnel shows only when the last have gone in.
TEST_F(CaptureIndexTest, AQueueWithoutDirectionsHoldsWhatWentInBeforeItShowed) {
  std::string blocks = Interface(101);
  for (int n = 0; n < 6'000; ++n) {
    if (n < 1'000) blocks += RecordAt(1'000'000 + 10'000 * n, Datagram(n, 100, kEnds), "", 1);
    if (n % 6 == 0) blocks += At(50 + 10'000 * n, 0, Datagram(n, 160, kOtherEnds));
  }
  EXPECT_EQ(Fate(blocks).substr(1'200), std::string(800, '-') + " degraded");
}

// Each merged packet leaves in eight pieces, and the queue takes 35 s to drain.
TEST_F(CaptureIndexTest, AQueueWithoutDirectionsHoldsAllThatWentIn) {
  std::string blocks = Interface(101);
  for (int n = 0; n < 10; ++n) {
    blocks += RecordAt(1'000'000 + n, Datagram(n, 9'600, kEnds), "", 1);
  }
  for (int n = 0; n < 80; ++n) {
    blocks += At(50 + 500'000 * std::max(n - 9, 0), 0, Datagram(n, 1'300, kOtherEnds));
  }
  EXPECT_EQ(Fate(blocks), std::string(10, 'k') + std::string(80, '-') + " degraded");
}

// The queue still drains when no inner packet has come for a second.
TEST_F(CaptureIndexTest, AnUnreadablePacketMayWaitInAQueueWithoutDirections) {
  std::string blocks = Interface(101);
  for (int n = 0; n < 10; ++n) blocks += RecordAt(1'000'000 + n, Datagram(n, 100, kEnds), "", 1);
  for (int n = 0; n < 10; ++n) blocks += At(50 + 300'000 * n, 0, Datagram(n, 160, kOtherEnds));
  EXPECT_EQ(Fate(blocks), std::string(10, 'k') + std::string(10, '-') + " degraded");
}

TEST_F(CaptureIndexTest, OneSideOfWhatComesOutOfATunnelCountsWithoutDirections) {
  const auto inner = [](int n, int64_t micros) {
    return RecordAt(1'000'000 + micros, Datagram(n, 100, kEnds), "", 1);
  };
  std::string blocks = Interface(101) + inner(0, 0);
  for (int n = 1; n <= 10; ++n) {
    blocks += At(600'000 * n, 0, Datagram(n, 160, kOtherEnds)) + inner(n, 600'000 * n + 50);
  }
  EXPECT_EQ(Index(blocks)->copies.doubtful, 10);
}

TEST_F(CaptureIndexTest, OneSideOfATunnelCountsWhenItsQueueHasDrained) {
  const auto inner = [](int n, int64_t micros) {
    return RecordAt(1'000'000 + micros, Datagram(n, 100, kEnds), "", 1);
  };
  const auto outer = [](int n, int64_t micros, const std::string& ends = kOtherEnds) {
    return At(micros, 0, Datagram(n, 160, ends));
  };
  std::string blocks =
      Interface(101) + inner(0, 0) + inner(1, 1) + outer(0, 50) + outer(1, 900'000);
  for (int n = 2, t = 1'500'000; n < 12; ++n, t += 500'000) {
    blocks += outer(n, t, "0a000002 0a000001") + inner(n, t + 50);
    blocks += inner(100 + n, t + 20'000) + outer(100 + n, t + 20'050);
  }
  EXPECT_EQ(Index(blocks)->copies.doubtful, 22);
}

// The middle packet's second fragment shows nothing of the inner packet.
TEST_F(CaptureIndexTest, AllFragmentsBetweenTwoTunnelsAreCopies) {
  const auto in_vxlan = [](const std::string& ip) {
    return InUdp("12b5", "08000000 00000100 000000000008 000000000009 0800" + ip);
  };
  const std::string inner = Datagram(0, 200, kEnds), middle = Hex(in_vxlan(inner)).substr(20);
  const auto piece = [&](const std::string& offset, size_t from, size_t bytes) {
    const std::string data = absl::BytesToHexString(middle.substr(from, bytes));
    return in_vxlan(Numbered(Ipv4("11", data, "0a000003 0a000004")).replace(15, 4, offset));
  };
  EXPECT_EQ(Fate(Interface(1) + At(0, 0, inner) + At(20, 1, piece("2000", 0, 160)) +
                 At(21, 1, piece("0014", 160, 160))),
            "k-- degraded");
}

TEST_F(CaptureIndexTest, TwoUplinksOrAServerAreNoTunnel) {
  const auto beside_plain = [&](auto other) {
    return Fate(Pairs([&](int n, int t) { return At(t, 0, Plain(n)) + At(t + 50, 1, other(n)); }));
  };
  EXPECT_EQ(beside_plain([](int n) { return Datagram(n, Length(n, 2), kOtherEnds); }), Times("kk"));
  EXPECT_EQ(beside_plain([](int n) { return Datagram(n, Length(n) + 60, "c6336407 c0000201"); }),
            Times("kk"));
  EXPECT_EQ(beside_plain([](int n) { return Datagram(n, Length(n) + 60, kOtherEnds, "0035"); }),
            Times("kk"));
  EXPECT_EQ(Fate(Pairs([](int n, int t) {
              return At(t, 0, Datagram(n, 100, kEnds)) +
                     At(t + 50, 1, Datagram(n, 160, kOtherEnds));
            })),
            Times("kk"));
}

// Byte for byte, these are also a proxy that adds a header to each request.
TEST_F(CaptureIndexTest, KnownBugATunnelInTcpWithoutItsInterfaceCountsTwice) {
  EXPECT_NE(Fate(Pairs([](int n, int t) {
              return At(t, 0, Data(1'000 * n, Length(n), kEnds, "40")) +
                     At(t + 50, 1, Data(2'000 * n + 99'999, Length(n) + 60, kOtherEnds, "40"));
            })),
            Times("kk"));
}

// Byte for byte, these are also a datagram from one uplink and a shorter packet from another.
TEST_F(CaptureIndexTest, KnownBugOneLengthOverAHeaderlessInterfaceCountsTwice) {
  EXPECT_NE(Fate(Headerless(2, 0, Sealed(0)) + Headerless(5, 50, Plain(0)), kCooked2), "kk");
}

// Byte for byte, these are also a packet, and a tunnel's that holds another of its length.
TEST_F(CaptureIndexTest, KnownBugOneLengthOnOneLinkCountsTwiceIfItIsCut) {
  EXPECT_NE(Fate(At(0, 0, Plain(0), "", 48) +
                 RecordAt(1'000'050, kOtherMacs + "0800" + Wrapped(Plain(0)), "", 0, 48)),
            "kk");
}

}  // namespace
}  // namespace needlepoint
