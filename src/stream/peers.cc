#include "stream/peers.h"

#include <bit>

namespace needlepoint::stream {
namespace {

constexpr int kLongestPingGapWindows = 2;
constexpr int64_t kPartMessagesPerSecond = 3;  // A peer hands this node one part a second at most.

}  // namespace

int64_t Peers::MessagesPerSecond(const Timing& timing, int64_t nodes) {
  const int64_t pings = kSecond / timing.ping_interval + 1;
  // A node that wakes from a pause also gets the pings that piled up, whose gaps doubled.
  const auto longest_gap = static_cast<uint64_t>(kLongestPingGapWindows * timing.window);
  const auto doublings = static_cast<int64_t>(std::bit_width(longest_gap / timing.ping_interval));
  return (nodes - 1) * (2 * pings + doublings + 2 + kPartMessagesPerSecond);
}

Peers::Health Peers::Check(uint32_t node) {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  Peer& peer = peers_[node];
  // A ping from long ago may just have been lost.
  if (peer.checked && awake - *peer.checked > 2 * timing.window) peer.unanswered_since.reset();
  peer.checked = awake;
  // Pings pile up at a paused node, and count against its budget when it wakes, so they thin out.
  const Nanos silence = peer.unanswered_since ? *peer.pinged - *peer.unanswered_since : 0;
  const Nanos interval =
      std::max(timing.ping_interval, std::min(silence, kLongestPingGapWindows * timing.window));
  if (!peer.pinged || awake - *peer.pinged >= interval) {
    if (!peer.unanswered_since) peer.unanswered_since = awake;
    peer.pinged = awake;
    context_.environment.Send({messages::Role::kStream, node},
                              messages::Ping{context_.environment.Now()});
  }
  if (peer.unanswered_since && awake - *peer.unanswered_since >= timing.pong_wait) {
    return Health::kSilent;
  }
  if (!peer.ponged || awake - *peer.ponged > timing.ping_interval + timing.pong_wait) {
    return Health::kUnknown;
  }
  return peer.pong.able ? Health::kAble : Health::kUnable;
}

bool Peers::Slow(uint32_t node) const {
  const std::optional<Nanos>& since = peers_[node].unanswered_since;
  return since && context_.clock.Awake() - *since > context_.timing.round_trip;
}

const messages::Pong* Peers::PongSince(uint32_t node, Nanos time) const {
  const Peer& peer = peers_[node];
  return peer.ponged && peer.pong.sent >= time ? &peer.pong : nullptr;
}

void Peers::Receive(uint32_t node, const messages::Pong& pong) {
  // A node with another idea of the time cannot be relied on to close windows.
  if (!context_.clock.Compare({messages::Role::kStream, node}, pong.sent, pong.clock)) return;
  Peer& peer = peers_[node];
  peer.unanswered_since.reset();
  peer.ponged = context_.clock.Awake();
  peer.pong = pong;
  context_.wake();
}

void Peers::Reset() {
  for (Peer& peer : peers_) peer = {.pinged = peer.pinged};
}

}  // namespace needlepoint::stream
