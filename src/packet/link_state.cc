#include "packet/link_state.h"

#include <linux/ethtool.h>
#include <linux/if.h>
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

// An older kernel's structure may be shorter.
template <typename T>
T Take(std::string_view bytes) {
  T value = {};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

LinkState ParseLink(std::string_view message) {
  const auto link = Take<ifinfomsg>(message);
  LinkState state = {link.ifi_index, link.ifi_type, (link.ifi_flags & IFF_LOWER_UP) != 0};
  for (std::string_view rest = After(message, sizeof(link)); rest.size() >= sizeof(rtattr);) {
    const auto attribute = Take<rtattr>(rest);
    if (attribute.rta_len < sizeof(rtattr)) break;
    const std::string_view value = After(rest.substr(0, attribute.rta_len), sizeof(rtattr));
    if (attribute.rta_type == IFLA_CARRIER_CHANGES) state.carrier_changes = Take<uint32_t>(value);
    if (attribute.rta_type == IFLA_STATS64) {
      const auto counts = Take<rtnl_link_stats64>(value);
      state.missed = counts.rx_missed_errors + counts.rx_fifo_errors + counts.rx_over_errors;
      state.dropped = counts.rx_dropped;
    }
    rest = After(rest, RTA_ALIGN(attribute.rta_len));
  }
  return state;
}

}  // namespace

LinkWatcher::LinkWatcher(std::string interface)
    : interface_(std::move(interface)),
      socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)) {}

absl::StatusOr<LinkState> LinkWatcher::State() const {
  struct Request {
    nlmsghdr header = {sizeof(Request), RTM_GETLINK, NLM_F_REQUEST};
    ifinfomsg link = {};
    rtattr attribute = {sizeof(rtattr) + IFNAMSIZ, IFLA_IFNAME};
    std::array<char, IFNAMSIZ> name = {};
  } request;
  if (interface_.size() >= IFNAMSIZ)
    return absl::UnavailableError("no interface has such a long name");
  interface_.copy(request.name.data(), IFNAMSIZ - 1);
  // The kernel has replied by the time that `send` returns.
  std::string reply(kReplyBytes, 0);
  const ssize_t size = send(socket_.number(), &request, sizeof(request), 0) < 0
                           ? -1
                           : recv(socket_.number(), reply.data(), reply.size(), MSG_DONTWAIT);
  if (size < 0) return SystemError("asking for its state");
  reply.resize(size);
  const std::string_view body = After(reply, NLMSG_HDRLEN);
  if (Take<nlmsghdr>(reply).nlmsg_type == RTM_NEWLINK) return ParseLink(body);
  errno = -Take<nlmsgerr>(body).error;
  return SystemError("asking for its state");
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
