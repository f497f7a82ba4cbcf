#include "live/live_source.h"

#include <fmt/format.h>
#include <net/if_arp.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>

#include "live/live_lane.h"
#include "live/readable_link.h"
#include "live/receive_ring.h"
#include "live/xdp_queue.h"

namespace needlepoint {
namespace {

absl::StatusOr<FrameQueues> OpenXdpAndARing(const LinkState& link, const LinkTable& table,
                                            Nanos window_length, LinkLosses& losses) {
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
absl::StatusOr<LinkLosses> OpenInterface(const LiveInterface& interface, const LinkState& state,
                                         const LinkTable& table, Nanos window_length,
                                         const std::filesystem::path& tunnels,
                                         std::vector<std::vector<LiveLane::Input>>& by_lane) {
  const size_t rings = RingCount(by_lane.size(), table.ReceiveQueues(interface.name));
  NP_ASSIGN_OR_RETURN(LinkLosses losses, LinkLosses::Open(state, interface.lower_links));
  NP_ASSIGN_OR_RETURN(FrameQueues queues,
                      interface.xdp
                          ? OpenXdpAndARing(state, table, window_length, losses)
                          : OpenRings(state.index, LinkOfHardware(state.hardware_type), rings));
  NP_ASSIGN_OR_RETURN(const auto watch,
                      MirrorWatch::Open(interface, state, queues.size(),
                                        tunnels.empty() ? tunnels : tunnels / interface.name));
  for (auto& queue : queues) {
    std::ranges::min_element(by_lane, {}, std::ranges::size)
        ->push_back({interface.name, static_cast<uint32_t>(interface.in_port),
                     state.hardware_type == ARPHRD_LOOPBACK, std::move(queue), watch});
  }
  return losses;
}

absl::StatusOr<Lanes> OpenLanes(const std::vector<LiveInterface>& interfaces, size_t threads,
                                Nanos window_length, const std::function<Nanos()>& clock,
                                const std::filesystem::path& tunnels, bool needs_all) {
  const LinkTable table;
  std::vector<std::vector<LiveLane::Input>> by_lane(threads);
  std::vector<InterfaceWatch> watches;
  std::map<int, std::string> captured;
  for (const LiveInterface& interface : interfaces) {
    const absl::StatusOr<LinkState> state = FindReadableLink(interface, table);
    if (!state.ok()) {
      if (needs_all) return CannotCapture(interface.name, state.status());
      watches.emplace_back(interface);
      continue;
    }
    if (const auto [same, is_new] = captured.emplace(state->index, interface.name); !is_new) {
      return BadInput("the switch would read {} twice, the second time as {}", same->second,
                      interface.name);
    }
    auto losses = OpenInterface(interface, *state, table, window_length, tunnels, by_lane);
    if (!losses.ok()) return CannotCapture(interface.name, losses.status());
    watches.emplace_back(interface, state->index, *std::move(losses));
  }
  for (InterfaceWatch& watch : watches) NP_RETURN_IF_ERROR(watch.KeepApartFrom(captured));
  Lanes lanes;
  for (auto& inputs : by_lane) {
    lanes.push_back(std::make_unique<LiveLane>(std::move(inputs), std::exchange(watches, {}),
                                               window_length, clock));
  }
  return lanes;
}

// With a list of lower links, a tunnel is not taken to lie on every link.
bool GetsFramesOf(const LiveInterface& upper, const LiveInterface& lower) {
  const LinkTable table;
  const absl::StatusOr<LinkState> above = table.Named(upper.name);
  const absl::StatusOr<LinkState> below = table.Named(lower.name);
  if (!above.ok() || !below.ok()) return false;
  const auto way = FindWay(table, *above, upper.lower_links.value_or(LowerLinks::value_type()));
  return above->index == below->index ||
         (way.ok() && std::ranges::count(way->links, below->index, &LinkState::index) > 0);
}

}  // namespace

Nanos SystemNow() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

bool HaveFramesInCommon(const LiveInterface& one, const LiveInterface& other) {
  return GetsFramesOf(one, other) || GetsFramesOf(other, one);
}

absl::StatusOr<Descriptor> ShareStamps() {
  Descriptor idle(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (!idle.is_open() || setsockopt(idle.number(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0)
    return SystemError("cannot have the kernel stamp frames");
  return idle;
}

absl::StatusOr<Lanes> OpenInterfaces(const std::vector<LiveInterface>& interfaces, size_t threads,
                                     Nanos window_length, const std::function<Nanos()>& clock,
                                     const std::filesystem::path& tunnels) {
  return OpenLanes(interfaces, threads, window_length, clock, tunnels, /*needs_all=*/true);
}

absl::StatusOr<Lanes> ReopenInterfaces(const std::vector<LiveInterface>& interfaces, size_t threads,
                                       Nanos window_length, const std::filesystem::path& tunnels) {
  return OpenLanes(interfaces, threads, window_length, SystemNow, tunnels,
                   /*needs_all=*/interfaces.size() == 1);
}

}  // namespace needlepoint
