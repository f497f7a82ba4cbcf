#include "packet/tunnel_tally.h"

#include <fmt/format.h>

namespace needlepoint {
namespace {

// Mirrors come from a network's routers. A flood of GRE has more sources, and those past this
// number are taken for ordinary traffic.
constexpr size_t kMostWays = 256;
// A tunnel between two networks has at least acknowledgments going back. The host at a mirror's end
// may send a few frames of its own.
constexpr uint64_t kMostPacketsForOneBack = 16;

bool TakeInner(const Tunnel& tunnel, MirrorTunnel setting, Frame& frame) {
  if (!tunnel.IsOf(setting) || !tunnel.inner) return false;
  frame = *tunnel.inner;
  return true;
}

}  // namespace

bool TakeMirrored(std::optional<MirrorTunnel> setting, Frame& frame) {
  return !setting || !Unwraps(setting) || TakeInner(FindTunnel(frame, setting), *setting, frame);
}

bool TunnelTally::Take(std::optional<MirrorTunnel> setting, Frame& frame,
                       const Listener& listener) {
  using Outer = Tunnel::Outer;
  if (setting == MirrorTunnel::kNone) return true;
  if (IsPlainlyNoTunnel(frame)) {
    ++others_;
    return !setting;
  }
  const Tunnel tunnel = FindTunnel(frame, setting);
  if (setting && (tunnel.IsOf(*setting) || tunnel.outer == Outer::kUnknown)) {
    if (listener && tunnel.IsOf(*setting) && !listener(tunnel)) return false;
    if (tunnel.number) numbers_.Add(tunnel.session, {*tunnel.number, 1});
    const bool is_taken = TakeInner(tunnel, *setting, frame);
    ++(is_taken ? unwrapped_ : unreadable_);
    return is_taken;
  }
  if (tunnel.kind == MirrorTunnel::kErspan) ++erspan_;
  if (tunnel.outer == Outer::kTunnel)
    Add(tunnel.way, {tunnel.name, tunnel.kind, tunnel.way_back, 1});
  if (tunnel.outer == Outer::kTunnel || tunnel.outer == Outer::kOtherIp) ++others_;
  return !setting;
}

void TunnelTally::Add(uint64_t id, const Way& way) {
  if (const auto known = ways_.find(id); known != ways_.end()) {
    known->second.packets += way.packets;
  } else if (ways_.size() < kMostWays) {
    ways_.emplace(id, way);
  }
}

void TunnelTally::Add(const TunnelTally& other) {
  unwrapped_ += other.unwrapped_;
  others_ += other.others_;
  erspan_ += other.erspan_;
  unreadable_ += other.unreadable_;
  for (const auto& [id, way] : other.ways_) Add(id, way);
  numbers_.Add(other.numbers_);
}

std::optional<std::string> TunnelTally::FindHiddenMirror() const {
  uint64_t one_way = 0;
  Way busiest;
  for (const auto& [id, way] : ways_) {
    const auto back = ways_.find(way.back);
    const bool is_answered = way.kind != MirrorTunnel::kErspan && way.back != id &&
                             back != ways_.end() &&
                             back->second.packets * kMostPacketsForOneBack >= way.packets;
    if (is_answered) continue;
    one_way += way.packets;
    if (std::tie(way.packets, way.name) > std::tie(busiest.packets, busiest.name)) busiest = way;
  }
  if (2 * one_way <= packets()) return std::nullopt;
  return fmt::format(
      "most packets are in a tunnel ({}) that leads one way, as a mirror's does. To count the "
      "traffic inside, {}. If the tunnel is itself the traffic, set `tunnel` to \"none\"",
      busiest.name,
      busiest.kind == MirrorTunnel::kNone
          ? "end the tunnel on an interface, and read that"
          : fmt::format("give --tunnel {0} or set `tunnel = \"{0}\"`", NameOf(busiest.kind)));
}

}  // namespace needlepoint
