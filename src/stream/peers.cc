#include "stream/peers.h"

#include <bit>

#include "stream/succession.h"

namespace needlepoint::stream {
namespace {

constexpr int kLongestPingGapWindows = 2;
constexpr size_t kAskedPeers = 15;  // The nodes that one may ask about switches.

int64_t PingsPerSecond(const Timing& timing) { return kSecond / timing.ping_interval + 1; }

}  // namespace

// A successor that is cut off still pings, and so does the one that has moved up past it.
int64_t Peers::MostPingers() const {
  const int64_t successors = 2 * int64_t{kNearRank} * (owned_queries_ + 1);
  return std::min(successors + int64_t{kAskedPeers}, context_.nodes() - 1);
}

int64_t Peers::MessagesPerSecond() const {
  const Timing& timing = context_.timing;
  // A node that wakes from a pause also gets the pings that piled up, whose gaps doubled.
  const auto longest_gap = static_cast<uint64_t>(kLongestPingGapWindows * timing.window);
  const auto doublings = static_cast<int64_t>(std::bit_width(longest_gap / timing.ping_interval));
  return MostPingers() * (2 * PingsPerSecond(timing) + doublings + 2);
}

// A node that has moved up past many others pings more nodes than its reserve covers.
bool Peers::MakeRoomForPong() {
  const Nanos awake = context_.clock.Awake();
  if (ungranted_pongs_.At(awake) < MostPingers() * PingsPerSecond(context_.timing)) {
    ungranted_pongs_.Add(1, awake + kSecond);
    return true;
  }
  if (context_.budget.Available() <= 0) return false;
  context_.budget.Grant(1);
  context_.budget.LetLapse(1);
  return true;
}

Peers::Health Peers::Check(uint32_t node) {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  Peer& peer = peers_[node];
  // A ping from long ago may just have been lost.
  if (peer.checked && awake - *peer.checked > 2 * timing.window) peer.unanswered_since.reset();
  peer.checked = awake;
  // Pings pile up at a paused node, and count against its budget when it wakes, so they thin out.
  const Nanos silence =
      peer.unanswered_since ? *peer.pinged - std::max(*peer.unanswered_since, peer.stirred) : 0;
  const Nanos interval =
      std::max(timing.ping_interval, std::min(silence, kLongestPingGapWindows * timing.window));
  if ((!peer.pinged || awake - *peer.pinged >= interval) && MakeRoomForPong()) {
    if (!peer.unanswered_since) peer.unanswered_since = awake;
    peer.pinged = awake;
    context_.tell(node, protocol::Ping{context_.environment.Now(), links_.Unheard()});
  }
  return HealthOf(node);
}

Peers::Health Peers::HealthOf(uint32_t node) const {
  const Timing& timing = context_.timing;
  if (Silence(node) >= timing.pong_wait) return Health::kSilent;
  const auto peer = peers_.find(node);
  const bool is_fresh =
      peer != peers_.end() &&
      peer->second.ponged >= context_.clock.Awake() - timing.ping_interval - timing.pong_wait;
  return is_fresh ? peer->second.health : Health::kUnknown;
}

bool Peers::MayOnlyQueue(uint32_t node) const {
  const Peer& peer = peers_.at(node);
  return peer.health == Health::kCutOff && context_.clock.Awake() - peer.since < QueueAllowance();
}

Nanos Peers::Silence(uint32_t node) const {
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.unanswered_since) return 0;
  return context_.clock.Awake() - *peer->second.unanswered_since;
}

std::vector<uint32_t> Peers::FailedPredecessors(bool able) {
  const std::vector<uint32_t>& nodes = context_.roster.nodes;
  std::vector<uint32_t> failed;
  // In a small cluster every node is near the front, and a replay waits for all its nodes.
  if (nodes.size() <= kNearRank + 1 || context_.cluster.unpaced) return failed;
  const auto has_failed = [able](Health health) {
    return health == Health::kSilent ||
           (able && (health == Health::kLacksStore || health == Health::kCutOff));
  };
  const size_t own = std::ranges::lower_bound(nodes, context_.index) - nodes.begin();
  size_t answering = 0;
  size_t untried = 0;  // More are tried at once, the more have failed.
  for (size_t back = 1;
       back < nodes.size() && answering < kNearRank && untried < kNearRank + failed.size();
       ++back) {
    const uint32_t node = nodes[(own + nodes.size() - back) % nodes.size()];
    const Peer& peer = peers_[node];
    const bool was_well = peer.ponged && !peer.unanswered_since && !has_failed(peer.health) &&
                          context_.clock.Awake() - *peer.ponged < context_.timing.window;
    if (!was_well && has_failed(Check(node))) {
      failed.push_back(node);
    } else {
      ++(peer.ponged ? answering : untried);
    }
  }
  return failed;
}

void Peers::AskAround() {
  const Nanos awake = context_.clock.Awake();
  const bool has_question = !links_.Unheard().empty();
  if (!has_question || links_.PeersHearMore()) asked_since_ = awake;
  if (!has_question) return;
  // A peer has to probe the switch, and says what it found in its next pong.
  if (awake - asked_since_ >= context_.timing.ping_interval + context_.timing.pong_wait) {
    asked_since_ = awake;
    ++first_asked_;
  }
  const std::vector<uint32_t>& nodes = context_.roster.nodes;
  const size_t others = nodes.size() - 1;
  const size_t askable = std::min(kAskedPeers, others);
  const size_t count = std::min<size_t>(kNearRank, others);
  const size_t next = std::ranges::upper_bound(nodes, context_.index) - nodes.begin();
  bool alone = true;
  for (size_t i = 0; i < count; ++i) {
    // The first stays, as it takes longer to find that a switch does not answer.
    const size_t asked =
        i == 0 ? 0 : 1 + (first_asked_ + (i - 1) * (askable - 1) / (count - 1)) % (askable - 1);
    const uint32_t node = nodes[(next + asked * others / askable) % nodes.size()];
    Check(node);
    alone &= i == 0 ? Silence(node) >= context_.timing.silent_after : Silence(node) > 0;
  }
  links_.SetAlone(alone || context_.roster.level < protocol::kWitnessLevel);
}

void Peers::Receive(uint32_t node, const protocol::Pong& pong) {
  Peer& peer = peers_[node];
  // A node with another idea of the time cannot be relied on to close windows.
  if (!context_.clock.Compare(pong.sent, pong.clock)) {
    peer.stirred = context_.clock.Awake();
    return;
  }
  links_.NoteTestimony(pong);
  peer.unanswered_since.reset();
  peer.ponged = context_.clock.Awake();
  const Health health = pong.able               ? Health::kAble
                        : pong.reaches_switches ? Health::kLacksStore
                                                : Health::kCutOff;
  if (std::exchange(peer.health, health) != health) peer.since = *peer.ponged;
  context_.wake();
}

void Peers::Reset() {
  for (auto& [node, peer] : peers_) peer = {.pinged = peer.pinged};
}

}  // namespace needlepoint::stream
