#include "live/link_state.h"

#include <gtest/gtest.h>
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

}  // namespace
}  // namespace needlepoint
