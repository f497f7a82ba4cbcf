#include "packet/tunnel_tally.h"

#include <gmock/gmock.h>

#include "packet/frame_parser.h"
#include "packet/test_tunnels.h"

namespace needlepoint {
namespace {

using testing::HasSubstr;
using testing::Optional;

// The packet that queries see, if any.
std::optional<Packet> Take(TunnelTally& tally, std::optional<MirrorTunnel> setting,
                           const std::string& hex, size_t snap_length = SIZE_MAX) {
  const std::string bytes = Hex(hex);
  Frame frame = {Link::kEthernet, std::string_view(bytes).substr(0, snap_length),
                 static_cast<uint32_t>(bytes.size()), 7};
  if (!tally.Take(setting, frame)) return std::nullopt;
  Packet packet;
  ParseFrame(frame, packet);
  return packet;
}

Packet Plain(const std::string& hex) {
  TunnelTally tally;
  return Take(tally, std::nullopt, hex).value_or(Packet{});
}

TEST(TunnelTally, NamedVxlanHoldsAnyFrameOnAnyPort) {
  const std::string ip = absl::BytesToHexString(Hex(MirroredSyn()).substr(14));
  for (const char* link : {"8864 1100 0001 002a 0021", "9100 0005 0800", "8926 00000000 0800"}) {
    const std::string frame = fmt::format("020000000001 020000000002 {} {}", link, ip);
    TunnelTally tally;
    EXPECT_EQ(Take(tally, MirrorTunnel::kVxlan, InUdp(10'800, "08000000 00000100" + frame)),
              Plain(frame));
  }
}

TEST(TunnelTally, UnwrapsEachFormOfEachKind) {
  using enum MirrorTunnel;
  const std::string syn = MirroredSyn();
  const std::string ip = absl::BytesToHexString(Hex(syn).substr(14));
  const std::string over_ipv6 = "020000000001 020000000002 8100 0005 86dd 60000000 003a 2f40" +
                                std::string(64, '1') + "0000 6558" + syn;
  const std::vector<std::tuple<MirrorTunnel, std::string, uint32_t>> forms = {
      {kErspan, InIpv4(47, "0000 88be" + syn), 54},
      {kErspan, InErspan(1) + "00000000", 54},
      {kErspan, InIpv4(47, "1000 22eb 00000001 2000 0001 00000000 0000 8000" + syn), 54},
      {kErspan, InIpv4(47, "0000 22eb 2000 0001 00000000 0000 0001 0c00000000000000" + syn), 54},
      {kErspan, InIpv4(47, "1000 22eb 00000001 2000 0001 00000000 0000 0800" + ip), 40},
      {kGre, InErspan(1), 54},
      {kGre, InIpv4(47, "0000 0800" + ip), 40},
      {kGre, InIpv4(47, "0000 8847 00001140" + ip), 44},
      {kGre, InIpv4(47, "b000 6558 00000000 00000009 00000001" + syn), 54},
      {kGre, over_ipv6, 54},
      {kVxlan, InVxlan(syn), 54},
      {kVxlan, InUdp(8472, "88000005 00000100" + syn), 54},
      {kVxlan, InUdp(10'800, "08000000 00000100" + syn), 54},
      {kVxlan, InUdp(4790, "0c000001 00000100" + ip), 40}};
  for (const auto& [kind, form, length] : forms) {
    Packet expected = Plain(syn);
    expected.SetBits(Field::kFrameLen, length);
    TunnelTally tally;
    EXPECT_EQ(Take(tally, kind, form), expected) << form;
    EXPECT_EQ(tally.FindHiddenMirror(), std::nullopt) << form;
    TunnelTally unset;
    EXPECT_NE(Take(unset, std::nullopt, form), expected) << form;
    EXPECT_THAT(unset.FindHiddenMirror(), Optional(HasSubstr("--tunnel"))) << form;
  }
}

TEST(TunnelTally, AFragmentedFrameCountsOnceWithItsWholeLength) {
  const std::string inner =
      absl::BytesToHexString(Hex(InUdp(9, std::string(2 * 1'472, '0'))).substr(0, 1'472));
  TunnelTally tally;
  const Packet first = Take(tally, MirrorTunnel::kGre,
                            InIpv4(47, "2000 6558 00000001" + inner, kRouterToHost, 0x2000))
                           .value_or(Packet{});
  EXPECT_EQ(first.Bits(Field::kFrameLen), 1'514);
  EXPECT_FALSE(
      Take(tally, MirrorTunnel::kGre, InIpv4(47, std::string(84, '0'), kRouterToHost, 185)));
  EXPECT_EQ(tally.packets(), 1);
  EXPECT_EQ(tally.unreadable(), 0);
}

TEST(TunnelTally, WhatMayBeTheTunnelsAndCannotBeUnwrappedIsCounted) {
  TunnelTally tally;
  for (size_t snap_length = 0; snap_length < 50; ++snap_length) {
    EXPECT_FALSE(Take(tally, MirrorTunnel::kErspan, InErspan(1), snap_length));
    EXPECT_FALSE(Take(tally, MirrorTunnel::kVxlan, InVxlan(MirroredSyn()), snap_length));
  }
  EXPECT_FALSE(Take(tally, MirrorTunnel::kGre, InIpv4(47, "0000 8949" + MirroredSyn())));
  EXPECT_EQ(tally.unreadable(), 101);
  for (const std::string& other : {MirroredSyn(), InIpv4(47, "0000 0000"), InVxlan(MirroredSyn()),
                                   std::string("ffffffffffff 020000000002 0806 0001 0800")}) {
    EXPECT_FALSE(Take(tally, MirrorTunnel::kGre, other));
  }
  EXPECT_EQ(tally.unreadable(), 101);
}

bool HidesAMirror(const std::vector<std::pair<int, std::string>>& frames,
                  std::optional<MirrorTunnel> setting = std::nullopt) {
  TunnelTally tally;
  for (const auto& [count, frame] : frames) {
    for (int i = 0; i < count; ++i) Take(tally, setting, frame);
  }
  return tally.FindHiddenMirror().has_value();
}

TEST(TunnelTally, OnlyAFewTunnelsThatLeadOneWayAndHaveMostPacketsHideAMirror) {
  const std::string syn = MirroredSyn();
  EXPECT_TRUE(HidesAMirror({{51, InErspan(1)}, {50, syn}}));
  EXPECT_TRUE(HidesAMirror({{100, InVxlan(syn)}, {2, InVxlan(syn, kHostToRouter)}}));
  EXPECT_TRUE(HidesAMirror({{1, InVxlan(syn)}}, MirrorTunnel::kErspan));
  EXPECT_TRUE(HidesAMirror({{1, InUdp(37'008, "01000001 01" + syn)}}));
  EXPECT_TRUE(HidesAMirror({{1, InUdp(6'081, "0000 6558 00000100" + syn)}}));

  EXPECT_FALSE(HidesAMirror({{50, InErspan(1)}, {50, syn}}));
  EXPECT_FALSE(HidesAMirror({{1, InErspan(1)}}, MirrorTunnel::kNone));
  EXPECT_FALSE(HidesAMirror({{100, InVxlan(syn)}, {10, InVxlan(syn, kHostToRouter)}}));
  EXPECT_FALSE(HidesAMirror({{1, InUdp(37'008, std::string(80, '7'))}}));
  EXPECT_FALSE(HidesAMirror({{1, InIpv4(47, "3001 880b 0000 0001 00000001")}}));
  std::vector<std::pair<int, std::string>> flood;
  flood.reserve(1'000);
  for (int bot = 0; bot < 1'000; ++bot) {
    flood.emplace_back(3, InIpv4(47, "0000 6558" + syn, fmt::format("{:08x} c6336407", bot)));
  }
  EXPECT_FALSE(HidesAMirror(flood));
}

SequenceNumbers Numbers(const std::vector<uint32_t>& numbers, uint64_t session = 1) {
  SequenceNumbers all;
  for (const uint32_t number : numbers) all.Add(session, {number, 1});
  return all;
}

// The loss in each window, with `?` for one that cannot be counted.
std::string Losses(const std::vector<std::vector<uint32_t>>& windows) {
  SequenceCheck check;
  std::string losses;
  for (const auto& numbers : windows) {
    const SequenceCheck::Loss loss = check.Check(0, Numbers(numbers));
    losses += loss.is_uncounted ? "?" : std::to_string(loss.frames);
  }
  return losses;
}

TEST(SequenceCheck, CountsTheNumbersThatAreMissing) {
  EXPECT_EQ(Losses({{7, 5, 6}, {}, {9, 8}}), "000");
  EXPECT_EQ(Losses({{5, 8}, {10, 12}, {13}}), "220");
  EXPECT_EQ(Losses({{UINT32_MAX - 1, UINT32_MAX}, {0}, {1, 2}}), "000");
  EXPECT_EQ(Losses({{1, UINT32_MAX}, {2}}), "10");
  EXPECT_EQ(Losses({{1, 3}, {2, 4}, {5}}), "100");
  EXPECT_EQ(Losses({{0, 0, 0}, {0, 0}, {0}}), "000");
}

TEST(SequenceCheck, NumbersThatGoBackOrRepeatGiveNoCount) {
  EXPECT_EQ(Losses({{500, 501}, {502, 0, 1}, {2, 4}}), "0?1");
  EXPECT_EQ(Losses({{1, 2, 2, 4}, {5}}), "?0");
}

TEST(SequenceCheck, SessionsAreApartAndBounded) {
  SequenceCheck check;
  SequenceNumbers numbers;
  for (uint32_t session = 0; session < kMostTunnelSessions; ++session) {
    numbers.Add(Numbers({9 * session, 9 * session + 2}, session));
  }
  const SequenceCheck::Loss loss = check.Check(0, numbers);
  EXPECT_EQ(loss.frames, kMostTunnelSessions);
  EXPECT_FALSE(loss.is_uncounted);
  numbers.Add(kMostTunnelSessions, {0, 1});
  EXPECT_EQ(numbers.sessions.size(), kMostTunnelSessions);
  EXPECT_TRUE(SequenceCheck().Check(0, numbers).is_uncounted);
}

}  // namespace
}  // namespace needlepoint
