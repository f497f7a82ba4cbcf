#include "live/link_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/ethtool.h>
#include <linux/if.h>
#include <linux/if_bonding.h>
#include <linux/if_tunnel.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "packet/bytes.h"

namespace needlepoint {
namespace {

constexpr uint32_t kMaxFeatures = 512;  // Linux 6 has 64.
constexpr std::array kMergingFeatures = {"rx-gro", "rx-gro-hw", "rx-lro"};
constexpr size_t kReplyBytes = 32 << 10;

// Kinds of link, as `ip link` names them. A network card has none.
constexpr std::array kPairKinds = {"veth", "netkit"};
constexpr std::array kOutsideKinds = {"", "tun", "dummy"};
constexpr std::array kKindsWithPorts = {"bridge", "bond", "team", "vrf"};
// Only those of which the kernel says when they get their packets in another namespace.
constexpr std::array kTunnelKinds = {"vxlan",     "gre",       "gretap", "erspan", "ip6gre",
                                     "ip6gretap", "ip6erspan", "ipip",   "sit",    "ip6tnl"};

// An older kernel's structure may be shorter.
template <typename T>
T Take(std::string_view bytes) {
  T value = {};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

// Empty if there is none of that type.
std::string_view Attribute(std::string_view attributes, uint16_t type) {
  for (std::string_view rest = attributes; rest.size() >= sizeof(rtattr);) {
    const auto attribute = Take<rtattr>(rest);
    if (attribute.rta_len < sizeof(rtattr)) break;
    if ((attribute.rta_type & NLA_TYPE_MASK) == type) {
      return After(rest.substr(0, attribute.rta_len), sizeof(rtattr));
    }
    rest = After(rest, RTA_ALIGN(attribute.rta_len));
  }
  return {};
}

std::string Text(std::string_view value) { return std::string(value.substr(0, value.find('\0'))); }

bool IsAmong(std::string_view name, const auto& names) {
  return std::ranges::count(names, name) > 0;
}

Feed FeedOf(std::string_view kind, int parent) {
  if (IsAmong(kind, kTunnelKinds)) return Feed::kTunnel;
  if (parent != 0 || IsAmong(kind, kKindsWithPorts)) return Feed::kLinks;
  return IsAmong(kind, kOutsideKinds) ? Feed::kOutside : Feed::kUnknown;
}

// Drivers differ in which of these they fill, and in which they also add to `rx_errors`.
uint64_t Losses(const rtnl_link_stats64& counts) {
  return counts.rx_dropped + counts.rx_errors + counts.rx_missed_errors + counts.rx_fifo_errors +
         counts.rx_over_errors + counts.rx_length_errors + counts.rx_crc_errors +
         counts.rx_frame_errors;
}

// `data` has the attributes of the link's kind.
void ReadWhatPicksFrames(std::string_view data, LinkState& link) {
  if (link.kind == "vlan") {
    link.id = Take<uint16_t>(Attribute(data, IFLA_VLAN_ID));
  } else if (link.kind == "vxlan") {
    link.udp_port = boost::endian::big_to_native(Take<uint16_t>(Attribute(data, IFLA_VXLAN_PORT)));
    if (Take<uint8_t>(Attribute(data, IFLA_VXLAN_COLLECT_METADATA)) != 0) return;
    link.id = Take<uint32_t>(Attribute(data, IFLA_VXLAN_ID));
  } else if (link.feed == Feed::kTunnel) {
    const std::string_view remote =
        Attribute(data, IsIpInIp(link.kind) ? int{IFLA_IPTUN_REMOTE} : int{IFLA_GRE_REMOTE});
    if (remote.find_first_not_of('\0') != remote.npos) link.remote = remote;
  }
}

bool IsBackupOfABond(std::string_view info) {
  return Text(Attribute(info, IFLA_INFO_SLAVE_KIND)) == "bond" &&
         Take<uint8_t>(Attribute(Attribute(info, IFLA_INFO_SLAVE_DATA), IFLA_BOND_SLAVE_STATE)) ==
             BOND_STATE_BACKUP;
}

template <typename Value>
std::string Request(uint16_t flags, int index, uint16_t type, const Value& value) {
  const struct Message {
    nlmsghdr header;
    ifinfomsg link;
    rtattr attribute;
    Value value;
  } message = {{sizeof(Message), RTM_GETLINK, static_cast<uint16_t>(NLM_F_REQUEST | flags)},
               {.ifi_index = index},
               {sizeof(rtattr) + sizeof(Value), type},
               value};
  return {reinterpret_cast<const char*>(&message), sizeof(message)};
}

}  // namespace

LinkState ParseLink(std::string_view message) {
  const auto link = Take<ifinfomsg>(message);
  const auto get = [&](uint16_t type) { return Attribute(After(message, sizeof(link)), type); };
  LinkState state = {
      .index = link.ifi_index,
      .name = Text(get(IFLA_IFNAME)),
      .kind = Text(Attribute(get(IFLA_LINKINFO), IFLA_INFO_KIND)),
      .hardware_type = link.ifi_type,
      .has_carrier = (link.ifi_flags & IFF_LOWER_UP) != 0,
      .carrier_changes = Take<uint32_t>(get(IFLA_CARRIER_CHANGES)),
      .has_xdp_program =
          Take<uint8_t>(Attribute(get(IFLA_XDP), IFLA_XDP_ATTACHED)) != XDP_ATTACHED_NONE,
      .xdp_program_id = Take<uint32_t>(Attribute(get(IFLA_XDP), IFLA_XDP_PROG_ID)),
      .losses = Losses(Take<rtnl_link_stats64>(get(IFLA_STATS64))),
      .unsent = Take<rtnl_link_stats64>(get(IFLA_STATS64)).tx_dropped,
      .master = IsBackupOfABond(get(IFLA_LINKINFO)) ? 0 : Take<int>(get(IFLA_MASTER)),
      .address = std::string(get(IFLA_ADDRESS))};
  const std::string& kind = state.kind;
  // One end of a pair names the other as its parent, though that one's frames go the other way.
  if (IsAmong(kind, kPairKinds)) {
    state.feed = Feed::kOutside;
    state.peer = {Take<int>(get(IFLA_LINK))};
    if (!get(IFLA_LINK_NETNSID).empty())
      state.peer->namespace_id = Take<int>(get(IFLA_LINK_NETNSID));
    return state;
  }
  state.may_have_ports = true;  // Even a card: a virtual machine's may have a faster one below it.
  if (get(IFLA_LINK_NETNSID).empty()) {
    const std::string_view data = Attribute(get(IFLA_LINKINFO), IFLA_INFO_DATA);
    state.parent = Take<int>(kind == "vxlan" ? Attribute(data, IFLA_VXLAN_LINK) : get(IFLA_LINK));
    state.feed = FeedOf(kind, state.parent);
    ReadWhatPicksFrames(data, state);
  }
  return state;
}

LinkTable::LinkTable() : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)) {}

// The kernel has each part of its reply ready by the time that the call before returns.
absl::StatusOr<std::vector<LinkState>> LinkTable::Ask(std::string_view request) const {
  const auto failure = [] { return SystemError("asking for its state"); };
  if (send(socket_.number(), request.data(), request.size(), 0) < 0) return failure();
  std::vector<LinkState> links;
  std::string reply(kReplyBytes, 0);
  while (true) {
    const ssize_t size = recv(socket_.number(), reply.data(), reply.size(), MSG_DONTWAIT);
    if (size < 0) return failure();
    for (std::string_view rest(reply.data(), size); rest.size() >= NLMSG_HDRLEN;) {
      const auto header = Take<nlmsghdr>(rest);
      const std::string_view body = After(rest.substr(0, header.nlmsg_len), NLMSG_HDRLEN);
      if (header.nlmsg_type != RTM_NEWLINK) {
        errno = -Take<int>(body);
        if (errno != 0 || header.nlmsg_type != NLMSG_DONE) return failure();
        return links;
      }
      links.push_back(ParseLink(body));
      if ((header.nlmsg_flags & NLM_F_MULTI) == 0) return links;
      rest = After(rest, NLMSG_ALIGN(header.nlmsg_len));
    }
  }
}

absl::StatusOr<LinkState> LinkTable::AskForOne(std::string_view request) const {
  NP_ASSIGN_OR_RETURN(const std::vector<LinkState> links, Ask(request));
  return links.front();
}

absl::StatusOr<LinkState> LinkTable::Named(const std::string& name) const {
  if (name.size() >= IFNAMSIZ) return absl::UnavailableError("no interface has such a long name");
  std::array<char, IFNAMSIZ> padded = {};
  name.copy(padded.data(), IFNAMSIZ - 1);
  return AskForOne(Request(0, 0, IFLA_IFNAME, padded));
}

absl::StatusOr<LinkState> LinkTable::At(int index) const {
  return AskForOne(Request(0, index, IFLA_EXT_MASK, uint32_t{0}));
}

absl::StatusOr<LinkState> LinkTable::At(const OtherEnd& peer) const {
  if (!peer.namespace_id) return At(peer.index);
  return AskForOne(Request(0, peer.index, IFLA_TARGET_NETNSID, *peer.namespace_id));
}

absl::StatusOr<std::vector<LinkState>> LinkTable::PortsOf(int index) const {
  return Ask(Request(NLM_F_DUMP, 0, IFLA_MASTER, index));
}

absl::StatusOr<std::vector<LinkState>> LinkTable::All() const {
  return Ask(Request(NLM_F_DUMP, 0, IFLA_EXT_MASK, uint32_t{0}));
}

bool LinkTable::AskDriver(const std::string& interface, void* message) const {
  ifreq request = {};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(message);
  return ioctl(socket_.number(), SIOCETHTOOL, &request) == 0;
}

uint32_t LinkTable::ReceiveQueues(const std::string& interface) const {
  ethtool_channels channels = {ETHTOOL_GCHANNELS};
  return AskDriver(interface, &channels) ? std::max(1U, channels.rx_count + channels.combined_count)
                                         : 1;
}

std::vector<std::string> LinkTable::MergingFeatures(const std::string& interface) const {
  std::vector<std::string> features = Features(interface);
  std::erase_if(features, [](const std::string& name) { return !IsAmong(name, kMergingFeatures); });
  return features;
}

std::vector<std::string> LinkTable::Features(const std::string& interface) const {
  // Each message ends in an array, which the kernel fills.
  struct {
    uint32_t command = ETHTOOL_GFEATURES;
    uint32_t size = kMaxFeatures / 32;
    std::array<ethtool_get_features_block, kMaxFeatures / 32> blocks = {};
  } states;
  struct {
    uint32_t command = ETHTOOL_GSTRINGS;
    uint32_t set = ETH_SS_FEATURES;
    uint32_t count = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, kMaxFeatures> text = {};
  } names;
  std::vector<std::string> active;
  if (!AskDriver(interface, &states) || states.size > states.blocks.size() ||
      !AskDriver(interface, &names))
    return active;
  for (uint32_t i = 0; i < names.count; ++i) {
    if ((states.blocks[i / 32].active >> i % 32 & 1) == 0) continue;
    active.emplace_back(names.text[i].data(), strnlen(names.text[i].data(), ETH_GSTRING_LEN));
  }
  return active;
}

absl::StatusOr<LinkNews> LinkNews::Open() {
  Descriptor opened(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE));
  const sockaddr_nl address = {.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  if (bind(opened.number(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return SystemError("listening for changes of links");
  }
  return LinkNews(std::move(opened));
}

absl::StatusOr<std::vector<LinkState>> LinkNews::Hear() const {
  std::vector<LinkState> links;
  absl::Status missed;
  for (std::string message(kReplyBytes, 0);;) {
    const ssize_t size = recv(socket_.number(), message.data(), message.size(), 0);
    if (size < 0 && errno != EAGAIN) missed = SystemError("hearing of changes of links");
    if (size < 0 && errno != ENOBUFS) break;
    if (size < 0 || Take<nlmsghdr>(message).nlmsg_type != RTM_NEWLINK) continue;
    links.push_back(ParseLink(After({message.data(), static_cast<size_t>(size)}, NLMSG_HDRLEN)));
  }
  NP_RETURN_IF_ERROR(missed);
  return links;
}

absl::StatusOr<uint64_t> IpStackLosses() {
  constexpr std::array kCounters = {"Ip:ReasmFails", "Udp:InCsumErrors", "Ip6ReasmFails",
                                    "Udp6InCsumErrors"};
  uint64_t total = 0;
  const auto add = [&](const std::string& name, const std::string& value) {
    uint64_t number = 0;
    if (IsAmong(name, kCounters) && absl::SimpleAtoi(value, &number)) total += number;
  };
  // For each protocol a line of names and a line of values, which both begin with its own name.
  std::ifstream v4("/proc/thread-self/net/snmp");
  if (!v4) return SystemError("reading /proc/thread-self/net/snmp");
  for (std::string first, second; std::getline(v4, first) && std::getline(v4, second);) {
    const std::vector<std::string> names = absl::StrSplit(first, ' ');
    const std::vector<std::string> values = absl::StrSplit(second, ' ');
    for (size_t i = 1; i < std::min(names.size(), values.size()); ++i) {
      add(names[0] + names[i], values[i]);
    }
  }
  std::ifstream v6("/proc/thread-self/net/snmp6");  // Absent if the kernel has no IPv6.
  for (std::string name, value; v6 >> name >> value;) add(name, value);
  return total;
}

}  // namespace needlepoint
