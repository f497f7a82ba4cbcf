#include "live/frame_pattern.h"

#include "live/delivery_check.h"
#include "live/test_links.h"
#include "packet/test_files.h"

namespace needlepoint {
namespace {

const std::string kEthernet = "020000000001 020000000002";
const std::string kVxlan = "c350 12b5 0010 0000 08000000 00000500";
const std::string kFourBytes = "c0000201";
const std::string kSixteenBytes = "20010db8000000000000000000000001";

std::string InIpv4(const std::string& protocol, const std::string& fragment = "0000") {
  return fmt::format("{} 0800 4500 0024 0000 {} 40{} 0000 {} c0000202", kEthernet, fragment,
                     protocol, kFourBytes);
}

std::string InIpv6(const std::string& protocol) {
  return fmt::format("{0} 86dd 60000000 0010 {1}40 {2} {2}", kEthernet, protocol, kSixteenBytes);
}

// The kernel itself runs the filter, so this needs no link of that kind.
void ExpectMatches(const LinkState& link, const std::vector<std::string>& matching,
                   const std::vector<std::string>& others) {
  WithAPair([&] {
    const std::set<int> links = {static_cast<int>(if_nametoindex("near")), 999};
    FrameCounter counter = FrameCounter::Open(FramesMeantFor(link).value(), links).value();
    const auto count = [&](const char* sender, const std::string& hex) {
      const int64_t before = *counter.Read();
      Inject(sender, Hex(hex));
      return *counter.Read() - before;
    };
    for (const std::string& hex : matching) EXPECT_EQ(count("far", hex), 1) << hex;
    for (const std::string& hex : others) EXPECT_EQ(count("far", hex), 0) << hex;
    EXPECT_EQ(count("near", matching[0]), 0);
  });
}

TEST(FramePattern, AVxlanHasItsPortAndNumberInEitherIp) {
  const std::string with_option = InIpv4("11").replace(kEthernet.size() + 6, 2, "46") + "01010101";
  ExpectMatches({.kind = "vxlan", .feed = Feed::kTunnel, .id = 5, .udp_port = 4789},
                {InIpv4("11") + kVxlan, InIpv4("11", "2000") + kVxlan, with_option + kVxlan,
                 (InIpv4("11") + kVxlan).insert(kEthernet.size(), "8100 0007"),
                 InIpv6("11") + kVxlan, InIpv6("2c") + "1100 0001 00000001" + kVxlan},
                {InIpv4("06") + kVxlan, InIpv4("11", "0002") + kVxlan, InIpv4("11"),
                 InIpv4("11") + "c350 12b6 0010 0000 08000000 00000500",
                 InIpv4("11") + "c350 12b5 0010 0000 08000000 00000600",
                 InIpv6("2c") + "1100 0010 00000001" + kVxlan});
}

TEST(FramePattern, OtherTunnelsHaveTheirProtocolAndOtherEnd) {
  ExpectMatches({.kind = "erspan", .feed = Feed::kTunnel, .remote = Hex(kFourBytes)},
                {InIpv4("2f")}, {InIpv4("04"), InIpv6("2f")});
  ExpectMatches({.kind = "ip6gre", .feed = Feed::kTunnel, .remote = Hex(kSixteenBytes)},
                {InIpv6("2f"), InIpv6("3c") + "2f00 040104 010100"},
                {InIpv4("2f"), InIpv6("2f").replace(60, 1, "f")});
  ExpectMatches({.kind = "sit", .feed = Feed::kTunnel}, {InIpv4("29")}, {InIpv4("04")});
}

TEST(FramePattern, AVlanHasItsTagAndABondAllButTheLinksOwnProtocols) {
  const auto tagged = [](const std::string& tag) {
    return InIpv4("06").insert(kEthernet.size(), "8100" + tag);
  };
  ExpectMatches({.kind = "vlan", .id = 7}, {tagged("0007"), tagged("e007")},
                {tagged("0008"), InIpv4("06")});
  ExpectMatches({.kind = "bond"}, {InIpv4("06"), tagged("0007")},
                {"0180c2000002 020000000002 8809 0101"});
  EXPECT_FALSE(FramesMeantFor({.kind = "ipvlan", .feed = Feed::kLinks}));
}

}  // namespace
}  // namespace needlepoint
