#include "live/readable_link.h"

#include <fmt/format.h>
#include <net/if_arp.h>

#include <algorithm>

namespace needlepoint {
namespace {

constexpr uint16_t kArphrdIp6Gre = 823;  // glibc has no name for it.

// Fails with the command that turns them off.
absl::Status CheckAreOff(const std::vector<std::string>& features, const std::string& interface,
                         const LinkTable& table, std::string_view harm) {
  std::string remedy;
  for (const std::string& feature : table.Features(interface)) {
    if (std::ranges::count(features, feature) > 0) remedy += ' ' + feature + " off";
  }
  if (remedy.empty()) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("{}: run `ethtool -K {}{}`", harm, interface, remedy));
}

}  // namespace

Link LinkOfHardware(uint16_t hardware_type) {
  switch (hardware_type) {
    case ARPHRD_ETHER:
    case ARPHRD_LOOPBACK:
      return Link::kEthernet;
    case ARPHRD_NONE:
    case ARPHRD_RAWIP:
    case ARPHRD_TUNNEL:
    case ARPHRD_TUNNEL6:
    case ARPHRD_SIT:
    case ARPHRD_IPGRE:
    case kArphrdIp6Gre:
    case ARPHRD_PPP:
      return Link::kRawIp;
    case ARPHRD_CISCO:
      return Link::kSerial;
    default:
      return Link::kUnknown;
  }
}

absl::StatusOr<LinkState> FindReadableLink(const LiveInterface& interface, const LinkTable& table) {
  if (interface.name == "any") {
    return absl::UnavailableError("it is never promiscuous, so it would miss packets: name one");
  }
  NP_ASSIGN_OR_RETURN(LinkState link, table.Named(interface.name));
  if (LinkOfHardware(link.hardware_type) == Link::kUnknown) {
    return absl::UnavailableError("its link type is not supported");
  }
  // The loopback interface always claims receive offload, and never uses it.
  if (link.hardware_type != ARPHRD_LOOPBACK) {
    NP_RETURN_IF_ERROR(CheckAreOff(table.MergingFeatures(link.name), link.name, table,
                                   "it merges packets, which would be undercounted"));
  }
  if (interface.xdp) NP_RETURN_IF_ERROR(CheckXdpSeesAll(link, table));
  return link;
}

absl::Status CheckXdpSeesAll(const LinkState& link, const LinkTable& table) {
  // A tap passes merged frames on. On a link above others, the program would take the frames
  // before they could be compared with those below.
  if (link.hardware_type != ARPHRD_ETHER || link.feed != Feed::kOutside ||
      (!link.kind.empty() && link.kind != "veth")) {
    return absl::UnavailableError("`xdp` is only for an Ethernet card or a veth");
  }
  constexpr std::string_view kHarm = "XDP would not see its VLAN tags";
  std::vector<std::string> stripping = {"rx-vlan-hw-parse"};
  if (!link.peer) stripping.emplace_back("rx-vlan-stag-hw-parse");
  NP_RETURN_IF_ERROR(CheckAreOff(stripping, link.name, table, kHarm));
  if (!link.peer) return absl::OkStatus();
  if (link.peer->namespace_id) {
    return absl::UnavailableError(
        "its other end is in another namespace, and may hide VLAN tags from XDP: leave out `xdp`");
  }
  NP_ASSIGN_OR_RETURN(const LinkState sender, table.At(*link.peer));
  return CheckAreOff({"tx-vlan-hw-insert", "tx-vlan-stag-hw-insert"}, sender.name, table, kHarm);
}

}  // namespace needlepoint
