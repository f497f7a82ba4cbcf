#include "stream/placer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/hash.h"

namespace needlepoint::stream {
namespace {

constexpr int64_t kAnyLoad = std::numeric_limits<int64_t>::max();
constexpr int64_t kMostDeclines = 10;
constexpr size_t kChoices = 4;  // Few, so that owners who choose at once pick different nodes.
// The load up to which a node takes a part rises by this fraction with each node that declines it.
constexpr int64_t kRiseFraction = 8;
// A part that moves loses its hints, so its last node's limit is higher by so many rises.
constexpr int64_t kRisesToStay = 5;
constexpr int64_t kLeastMovedFraction = 4;  // Of a part's size.
constexpr int64_t kRoomySeconds = 2;        // Of the share, in a window of three.
constexpr int64_t kShunnedWindows = 2;

// Offers may take this fraction of a node's share, up to this limit for each peer.
constexpr int64_t kOffersFraction = 64;
constexpr int64_t kMostOffers = 24;
// Whatever its share, an owner can spread so many results a second as widely as they go.
constexpr int64_t kFewestSpreads = 3;

int64_t OffersPerPeer(int64_t share, int64_t nodes) {
  const int64_t peers = std::max<int64_t>(nodes - 1, 1);
  const int64_t fewest = kFewestSpreads * std::min<int64_t>(peers, program::kSlices);
  return std::clamp(share / kOffersFraction / peers, (fewest + peers - 1) / peers, kMostOffers);
}

}  // namespace

int64_t Placer::OffersPerSecond(int64_t share, int64_t nodes) {
  return (nodes - 1) * OffersPerPeer(share, nodes);
}

bool Placer::MayOffer(uint32_t index) {
  if (index == context_.index) return true;
  Node& node = nodes_[index];
  const Nanos awake = context_.clock.Awake();
  while (!node.offers.empty() && awake - node.offers.front() > kSecond) {
    node.offers.pop_front();
  }
  return std::ssize(node.offers) < OffersPerPeer(context_.budget.limit(), context_.nodes()) &&
         !(node.failed && awake - *node.failed < kShunnedWindows * context_.timing.window);
}

// Each offer to a lost node costs a wait. So once two of another zone have failed, and none there
// has been heard since, all of that zone count as failed.
void Placer::SuspectZones(const Pending& pending) {
  const plan::Members& members = pending.plan->members;
  std::map<std::string_view, std::vector<Node*>> zones;
  for (const uint32_t id : pending.succession.nodes()) {
    const std::string_view zone = members.ZoneOf(id);
    if (!zone.empty() && zone != members.ZoneOf(context_.index)) zones[zone].push_back(&nodes_[id]);
  }
  for (const auto& [zone, nodes] : zones) {
    const std::optional<Nanos> heard = std::ranges::max(nodes, {}, &Node::heard)->heard;
    const std::optional<Nanos> failed = std::ranges::max(nodes, {}, &Node::failed)->failed;
    const auto has_failed = [&](const Node* node) { return node->failed > heard; };
    if (std::ranges::count_if(nodes, has_failed) < 2) continue;
    for (Node* node : nodes) node->failed = failed;
  }
}

// A node that has said nothing lately is worth a try.
int64_t Placer::LoadOf(uint32_t index, Window window, bool light) const {
  const auto node = nodes_.find(index);
  if (node == nodes_.end()) return 0;
  for (const Window when : {window, window - 1}) {
    const auto load = node->second.loads.find(when);
    if (load != node->second.loads.end()) return node->second.offered + load->second.For(light);
  }
  return node->second.offered;
}

// This window's loads are still growing, so the last one's count if they were higher.
int64_t Placer::MeanLoad(Window window, bool light) const {
  int64_t mean = 0;
  for (const Window when : {window, window - 1}) {
    int64_t sum = 0;
    int64_t count = 0;
    for (const auto& [index, node] : nodes_) {
      const auto load = node.loads.find(when);
      if (index == context_.index || load == node.loads.end()) continue;
      sum += load->second.For(light);
      ++count;
    }
    // One busy node says little about the others.
    const int64_t sample = std::clamp<int64_t>(context_.nodes() - 1, 1, kChoices);
    mean = std::max(mean, sum / std::max(count, sample));
  }
  return mean;
}

bool Placer::ClusterHasRoom(Window window, bool light) const {
  const int64_t capacity = context_.budget.share() * context_.timing.window / kSecond;
  return context_.nodes() > 1 && MeanLoad(window, light) < std::max(capacity * kRoomySeconds / 3,
                                                                    context_.budget.share() / 2);
}

Placer::Offer Placer::Choose(const Pending& pending, const Piece& piece, bool light,
                             std::span<const uint32_t> tried) {
  const std::vector<uint32_t>& nodes = pending.succession.nodes();
  const uint32_t self = context_.index;
  const int64_t size = PartSize(context_);
  const bool small = piece.slices == program::kAllSlices && piece.tuples <= size;
  if (nodes.size() == 1 || (tried.empty() && small && piece.tuples <= size / kLeastMovedFraction))
    return Make(self, piece, kAnyLoad);

  SuspectZones(pending);
  if (tried.empty() && piece.fixed && MayOffer(*piece.node))
    return Make(*piece.node, piece, kAnyLoad);

  // Owners know nothing of each other's offers, so a query that is planned to need most nodes gives
  // each its own slices. Several such queries then load all nodes alike.
  if (tried.empty() && !pending.query->fallback && piece.slices != program::kAllSlices &&
      kLeastMovedFraction * pending.query->expected_tuples >= std::ssize(nodes) * size &&
      std::cmp_greater_equal(nodes.size(), program::kSlices / 2)) {
    const uint64_t place = HashBytes(pending.query->name) % nodes.size();
    const uint32_t home = nodes[(place + std::countr_zero(piece.slices)) % nodes.size()];
    if (MayOffer(home)) return Make(home, piece, kAnyLoad);
  }

  // A node that can take all its parts in the first second is never too busy.
  const int64_t mean = MeanLoad(pending.window, light) + std::min(piece.tuples / 2, size);
  const int64_t low = std::max(context_.budget.share(), mean * 3 / 4);
  const auto limit = [low](int64_t rises) { return low + low * rises / kRiseFraction; };
  const uint32_t last = piece.node.value_or(self);
  for (const uint32_t usual : {small ? self : last, last}) {
    if (!piece.node && !light && piece.slices != program::kAllSlices) break;
    if (std::ranges::count(tried, usual) == 0 && std::ranges::binary_search(nodes, usual) &&
        MayOffer(usual)) {
      return Make(usual, piece, limit(small || piece.node ? kRisesToStay : 0));
    }
  }

  std::vector<uint32_t> choices;
  const size_t first = context_.environment.Random() % nodes.size();
  for (size_t i = 0; i < nodes.size() && choices.size() < kChoices; ++i) {
    const uint32_t node = nodes[(first + i) % nodes.size()];
    if (MayOffer(node)) choices.push_back(node);
  }
  if (choices.empty()) return Make(self, piece, kAnyLoad);
  const auto load = [&](uint32_t node) { return LoadOf(node, pending.window, light); };
  const int64_t declines = std::ssize(tried);
  return Make(std::ranges::min(choices, {}, load), piece,
              declines < kMostDeclines ? limit(std::max<int64_t>(declines - 1, 0)) : kAnyLoad);
}

Placer::Offer Placer::Make(uint32_t node, const Piece& piece, int64_t max_load) {
  if (node != context_.index) nodes_[node].offers.push_back(context_.clock.Awake());
  nodes_[node].offered += std::min(piece.tuples, context_.budget.share());
  return {node, max_load};
}

void Placer::NoteLoad(uint32_t index, Window window, protocol::Load load) {
  std::map<Window, protocol::Load>& loads = nodes_[index].loads;
  nodes_[index].offered = 0;
  nodes_[index].heard = context_.clock.Awake();
  loads[window] = load;
  std::erase_if(loads, [&](const auto& entry) { return std::abs(entry.first - window) > 1; });
}

void Placer::NoteFailure(uint32_t node) {
  nodes_[node].failed = context_.clock.Awake();
  nodes_[node].offered = 0;
}

void Placer::ForgetFailures() {
  for (auto& [index, node] : nodes_) node.failed.reset();
}

}  // namespace needlepoint::stream
