#include "live/live_source.h"

#include <fmt/format.h>
#include <net/if_arp.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>

#include "live/live_lane.h"
#include "live/receive_ring.h"
#include "live/xdp_queue.h"

namespace needlepoint {
namespace {

Link LinkOfHardware(uint16_t hardware_type) {
  switch (hardware_type) {
    case ARPHRD_ETHER:
    case ARPHRD_LOOPBACK:
      return Link::kEthernet;
    case ARPHRD_NONE:
    case ARPHRD_RAWIP:
    case ARPHRD_TUNNEL:
    case ARPHRD_SIT:
    case ARPHRD_PPP:
      return Link::kRawIp;
    case ARPHRD_CISCO:
      return Link::kSerial;
    default:
      return Link::kUnknown;
  }
}

// With receive offload on, nearly every window would lack packets.
absl::Status CheckNoMerging(const std::string& interface, const LinkTable& table) {
  std::string remedy;
  for (const std::string& feature : table.MergingFeatures(interface))
    remedy += ' ' + feature + " off";
  if (remedy.empty()) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "it merges packets, which would be undercounted: run `ethtool -K {}{}`", interface, remedy));
}

absl::StatusOr<FrameQueues> OpenXdpAndARing(const LinkState& link, const LinkTable& table,
                                            Nanos window_length, LinkLosses& losses) {
  // A program would take the frames before they could be compared with those on the links below.
  if (link.hardware_type != ARPHRD_ETHER || link.feed != Feed::kOutside) {
    return absl::UnavailableError("`xdp` is only for an Ethernet card or a veth");
  }
  if (std::ranges::count(table.Features(link.name), "rx-vlan-hw-parse") > 0) {
    return absl::UnavailableError(
        fmt::format("XDP would not see its VLAN tags: run `ethtool -K {} rxvlan off`", link.name));
  }
  NP_ASSIGN_OR_RETURN(FrameQueues ring, OpenRings(link.index, Link::kEthernet, 1));
  NP_ASSIGN_OR_RETURN(XdpCapture capture,
                      OpenXdp(link, table.ReceiveQueues(link.name), window_length));
  losses.TrustXdpProgram(capture.program_id);
  capture.queues.push_back(std::move(ring[0]));
  return std::move(capture.queues);
}

// Cores that put frames into one ring slow each other down, even if one thread can read them all.
size_t RingCount(size_t threads, size_t receive_queues) {
  constexpr size_t kMostRingsForQueues = 8;
  return (std::min(receive_queues, kMostRingsForQueues) + threads - 1) / threads * threads;
}

// Deals the interface's queues out to the lanes.
absl::StatusOr<InterfaceWatch> OpenInterface(const LiveInterface& interface, Nanos window_length,
                                             std::vector<std::vector<LiveLane::Input>>& by_lane) {
  const LinkTable table;
  NP_ASSIGN_OR_RETURN(const LinkState state, table.Named(interface.name));
  const Link link = LinkOfHardware(state.hardware_type);
  if (link == Link::kUnknown) return absl::UnavailableError("its link type is not supported");
  // The loopback interface always claims receive offload, and never uses it.
  const bool is_loopback = state.hardware_type == ARPHRD_LOOPBACK;
  if (!is_loopback) NP_RETURN_IF_ERROR(CheckNoMerging(interface.name, table));
  const size_t rings = RingCount(by_lane.size(), table.ReceiveQueues(interface.name));
  NP_ASSIGN_OR_RETURN(LinkLosses losses, LinkLosses::Open(state, interface.lower_links));
  NP_ASSIGN_OR_RETURN(FrameQueues queues, interface.xdp
                                              ? OpenXdpAndARing(state, table, window_length, losses)
                                              : OpenRings(state.index, link, rings));
  for (auto& queue : queues) {
    std::ranges::min_element(by_lane, {}, std::ranges::size)
        ->push_back({interface.name, static_cast<uint32_t>(interface.in_port), is_loopback,
                     std::move(queue)});
  }
  return InterfaceWatch(interface.name, state.index, std::move(losses));
}

}  // namespace

Nanos SystemNow() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

absl::StatusOr<Descriptor> ShareStamps() {
  Descriptor idle(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (!idle.is_open() || setsockopt(idle.number(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0)
    return SystemError("cannot have the kernel stamp frames");
  return idle;
}

absl::StatusOr<Lanes> OpenInterfaces(const std::vector<LiveInterface>& interfaces, size_t threads,
                                     Nanos window_length, const std::function<Nanos()>& clock) {
  std::vector<std::vector<LiveLane::Input>> by_lane(threads);
  std::vector<InterfaceWatch> watches;
  for (const LiveInterface& interface : interfaces) {
    if (interface.name == "any") {
      return CannotCapture("any", "it is never promiscuous, so it would miss packets: name one");
    }
    absl::StatusOr<InterfaceWatch> watch = OpenInterface(interface, window_length, by_lane);
    if (!watch.ok()) return CannotCapture(interface.name, watch.status());
    watches.push_back(*std::move(watch));
  }
  Lanes lanes;
  for (auto& inputs : by_lane) {
    lanes.push_back(
        std::make_unique<LiveLane>(std::move(inputs), std::exchange(watches, {}), clock));
  }
  return lanes;
}

}  // namespace needlepoint
