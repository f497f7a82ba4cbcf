#include "live/link_state.h"

#include <gtest/gtest.h>
#include <linux/if_tunnel.h>
#include <linux/rtnetlink.h>

namespace needlepoint {
namespace {

template <typename T>
std::string BytesOf(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string MakeAttribute(uint16_t type, std::string value) {
  const rtattr header = {static_cast<uint16_t>(RTA_LENGTH(value.size())), type};
  value.resize(RTA_ALIGN(value.size()));
  return BytesOf(header) + value;
}

LinkState LinkWith(const std::string& attributes) {
  return ParseLink(BytesOf(ifinfomsg{}) + attributes);
}

// No virtual link can be made to count most of these.
TEST(LinkState, EachCounterOfDroppedOrDamagedFramesIsALoss) {
  using Counts = rtnl_link_stats64;
  const auto losses = [](__u64 Counts::*counter) {
    Counts counts = {};
    counts.*counter = 3;
    return LinkWith(MakeAttribute(IFLA_STATS64, BytesOf(counts))).losses;
  };
  for (const auto counter :
       {&Counts::rx_dropped, &Counts::rx_errors, &Counts::rx_missed_errors, &Counts::rx_fifo_errors,
        &Counts::rx_over_errors, &Counts::rx_length_errors, &Counts::rx_crc_errors,
        &Counts::rx_frame_errors}) {
    EXPECT_EQ(losses(counter), 3);
  }
  for (const auto counter : {&Counts::rx_packets, &Counts::tx_dropped, &Counts::rx_nohandler}) {
    EXPECT_EQ(losses(counter), 0);
  }
}

TEST(LinkState, AKindThatNamesNoLinkIsUnknownUnlessListed) {
  const auto feed = [](const std::string& kind, const std::string& others = "") {
    return LinkWith(MakeAttribute(IFLA_LINKINFO, MakeAttribute(IFLA_INFO_KIND, kind)) + others)
        .feed;
  };
  const std::string parent = MakeAttribute(IFLA_LINK, BytesOf(2));
  const std::string elsewhere = MakeAttribute(IFLA_LINK_NETNSID, BytesOf(0));
  EXPECT_EQ(LinkWith("").feed, Feed::kOutside);
  EXPECT_EQ(feed("veth", parent + elsewhere), Feed::kOutside);
  EXPECT_EQ(feed("bond"), Feed::kLinks);
  EXPECT_EQ(feed("vlan", parent), Feed::kLinks);
  EXPECT_EQ(feed("erspan"), Feed::kTunnel);
  EXPECT_EQ(feed("erspan", elsewhere), Feed::kUnknown);
  EXPECT_EQ(feed("vlan", parent + elsewhere), Feed::kUnknown);
  EXPECT_EQ(feed("wireguard"), Feed::kUnknown);
  EXPECT_EQ(feed("openvswitch"), Feed::kUnknown);
}

TEST(LinkState, HasWhatPicksALinksFrames) {
  const auto of_kind = [](const std::string& kind, uint16_t type, const std::string& value) {
    return LinkWith(MakeAttribute(IFLA_LINKINFO,
                                  MakeAttribute(IFLA_INFO_KIND, kind) +
                                      MakeAttribute(IFLA_INFO_DATA, MakeAttribute(type, value))));
  };
  EXPECT_EQ(of_kind("vlan", IFLA_VLAN_ID, BytesOf(uint16_t{7})).id, 7);
  EXPECT_EQ(of_kind("vxlan", IFLA_VXLAN_COLLECT_METADATA, "\1").id, std::nullopt);
  EXPECT_EQ(of_kind("erspan", IFLA_GRE_REMOTE, "abcd").remote, "abcd");
  EXPECT_EQ(of_kind("sit", IFLA_IPTUN_REMOTE, "abcd").remote, "abcd");
  EXPECT_EQ(of_kind("gre", IFLA_GRE_REMOTE, BytesOf(0)).remote, "");
}

TEST(LinkState, ABondsBackupIsNoPortOfIt) {
  const auto master = [](char state) {
    const std::string data = MakeAttribute(IFLA_BOND_SLAVE_STATE, {state});
    return LinkWith(MakeAttribute(IFLA_MASTER, BytesOf(4)) +
                    MakeAttribute(IFLA_LINKINFO, MakeAttribute(IFLA_INFO_SLAVE_KIND, "bond") +
                                                     MakeAttribute(IFLA_INFO_SLAVE_DATA, data)))
        .master;
  };
  EXPECT_EQ(master(0), 4);
  EXPECT_EQ(master(1), 0);
}

}  // namespace
}  // namespace needlepoint
