#include "live/link_state.h"

#include <linux/ethtool.h>
#include <linux/if.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <fstream>

#include "packet/bytes.h"

namespace needlepoint {
namespace {

constexpr uint32_t kMaxFeatures = 512;  // Linux 6 has 64.
constexpr std::array kMergingFeatures = {"rx-gro", "rx-gro-hw", "rx-lro"};
constexpr size_t kReplyBytes = 32 << 10;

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

// One end of a pair names the other, whose frames go the other way.
bool IsOfAPair(const LinkState& link) { return link.kind == "veth" || link.kind == "netkit"; }

LinkState ParseLink(std::string_view message) {
  const auto link = Take<ifinfomsg>(message);
  const auto get = [&](uint16_t type) { return Attribute(After(message, sizeof(link)), type); };
  const auto counts = Take<rtnl_link_stats64>(get(IFLA_STATS64));
  LinkState state = {
      .index = link.ifi_index,
      .hardware_type = link.ifi_type,
      .has_carrier = (link.ifi_flags & IFF_LOWER_UP) != 0,
      .carrier_changes = Take<uint32_t>(get(IFLA_CARRIER_CHANGES)),
      .missed = counts.rx_missed_errors + counts.rx_fifo_errors + counts.rx_over_errors,
      .dropped = counts.rx_dropped,
      .name = Text(get(IFLA_IFNAME)),
      .kind = Text(Attribute(get(IFLA_LINKINFO), IFLA_INFO_KIND)),
      .master = Take<int>(get(IFLA_MASTER))};
  if (!IsOfAPair(state) && get(IFLA_LINK_NETNSID).empty()) {
    const std::string_view data = Attribute(get(IFLA_LINKINFO), IFLA_INFO_DATA);
    state.parent =
        Take<int>(state.kind == "vxlan" ? Attribute(data, IFLA_VXLAN_LINK) : get(IFLA_LINK));
  }
  return state;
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

LinkWatcher::LinkWatcher(std::string interface)
    : interface_(std::move(interface)),
      socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)) {}

// The kernel has each part of its reply ready by the time that the call before returns.
absl::StatusOr<std::vector<LinkState>> LinkWatcher::Ask(std::string_view request) const {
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

absl::StatusOr<LinkState> LinkWatcher::State() const {
  if (interface_.size() >= IFNAMSIZ)
    return absl::UnavailableError("no interface has such a long name");
  std::array<char, IFNAMSIZ> name = {};
  interface_.copy(name.data(), IFNAMSIZ - 1);
  NP_ASSIGN_OR_RETURN(const std::vector<LinkState> links, Ask(Request(0, 0, IFLA_IFNAME, name)));
  return links.front();
}

absl::StatusOr<std::vector<LinkState>> LinkWatcher::Below(const LinkState& link) const {
  std::deque<LinkState> links = {link};
  const auto add = [&](const LinkState& lower) {
    if (std::ranges::count(links, lower.index, &LinkState::index) == 0) links.push_back(lower);
  };
  for (size_t asked = 0; asked < links.size();) {
    const LinkState& upper = links[asked++];
    if (upper.parent != 0) {
      // One that has just gone takes the upper one with it, or leaves it with none.
      const auto parent = Ask(Request(0, upper.parent, IFLA_EXT_MASK, uint32_t{0}));
      if (parent.ok()) add(parent->front());
    }
    if (upper.kind.empty() || IsOfAPair(upper)) continue;  // It can have no ports.
    NP_ASSIGN_OR_RETURN(const std::vector<LinkState> ports,
                        Ask(Request(NLM_F_DUMP, 0, IFLA_MASTER, upper.index)));
    for (const LinkState& port : ports) {
      if (port.master == upper.index) add(port);
    }
  }
  return std::vector(links.begin() + 1, links.end());
}

// A line for each CPU, whose second number that is.
uint64_t BacklogDrops() {
  std::ifstream table("/proc/net/softnet_stat");
  uint64_t total = 0;
  std::string rest;
  for (uint64_t taken = 0, dropped = 0;
       table >> std::hex >> taken >> dropped && std::getline(table, rest);) {
    total += dropped;
  }
  return total;
}

std::vector<std::string> LinkWatcher::MergingFeatures() const {
  const auto ask = [&](void* message) {
    ifreq request = {};
    interface_.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = static_cast<char*>(message);
    return ioctl(socket_.number(), SIOCETHTOOL, &request) == 0;
  };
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
  if (!ask(&states) || states.size > states.blocks.size() || !ask(&names)) return active;
  for (uint32_t i = 0; i < names.count; ++i) {
    if ((states.blocks[i / 32].active >> i % 32 & 1) == 0) continue;
    std::string name(names.text[i].data(), strnlen(names.text[i].data(), ETH_GSTRING_LEN));
    if (std::ranges::count(kMergingFeatures, name) > 0) active.push_back(std::move(name));
  }
  return active;
}

}  // namespace needlepoint
