#include "capture/tunnel_ends.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/hash.h"
#include "capture/copy_rules.h"
#include "capture/sealed_links.h"

namespace needlepoint {
namespace {

using Group = std::span<Sighting* const>;
using SetFate = std::function<void(Sighting&, Fate)>;

constexpr Nanos kLongestUnwrapping = kMillisecond;

// Both came in. An equal packet, or a retransmission, may also have come by another way.
bool LeftTunnel(const Sighting& outer, const Sighting& inner) {
  return !outer.place.went_out &&
         (inner.place.is_tunnel || inner.place.sender == outer.carried.sender) &&
         (outer.is_fragment || std::abs(inner.time - outer.time) <= kLongestUnwrapping);
}

// The fate of the one that is the copy, if the clue fits both. kCounts if they are two packets.
Fate FateOfCopy(const Sighting& outer, const Sighting& inner, Clue clue) {
  const Place& outside = outer.place;
  const Place& inside = inner.place;
  const bool one_link = LinkIdOf(outside) == LinkIdOf(inside) && outside.names_interface;
  if (one_link && (clue >= Clue::kLength || outside.sender == inside.sender)) return Fate::kCounts;
  const bool directed =
      outside.direction != Direction::kUnknown && inside.direction != Direction::kUnknown;
  const bool both_came_in =
      outside.direction == Direction::kIn && inside.direction == Direction::kIn;
  return clue == Clue::kPacket && directed && !one_link &&
                 (!both_came_in || LeftTunnel(outer, inner))
             ? Fate::kTunnelled
             : Fate::kInDoubt;
}

// The latest sighting of each segment under one key.
class Segments {
 public:
  void Add(Segment segment, const Sighting& seen) { by_start_[segment.first] = {segment, &seen}; }

  // The nearest in time of those that have some of the same data, or null.
  const Sighting* Find(Segment segment, Nanos time) const {
    constexpr size_t kMostCompared = 64;  // As many as offload merges.
    const Sighting* nearest = nullptr;
    Nanos least = kLongestForwarding + 1;
    auto at = by_start_.lower_bound(segment.first + segment.bytes);
    for (size_t left = std::min(by_start_.size(), kMostCompared); left > 0; --left) {
      if (at == by_start_.begin()) at = by_start_.end();  // Sequence numbers wrap around.
      const auto& [other, seen] = (--at)->second;
      if (!other.Overlaps(segment) || std::abs(seen->time - time) >= least) continue;
      nearest = seen;
      least = std::abs(seen->time - time);
    }
    return nearest;
  }

 private:
  absl::btree_map<uint32_t, std::pair<Segment, const Sighting*>> by_start_;
};

// Pairs the outer packets that give one kind of clue with the packets that it fits.
class Pairing {
 public:
  Pairing(Clue clue, const SetFate& set_fate, absl::flat_hash_set<const Sighting*>& explained)
      : clue_(clue), set_fate_(set_fate), explained_(explained) {}

  void Run(Group sightings) {
    if (clue_ == Clue::kNone) {
      sealed_ = FindSealedLinks(sightings, explained_);
      if (sealed_.empty()) return;
    }
    for (const Sighting* seen : sightings) {
      if (IsOuter(*seen)) latest_[seen->carried.key] = {};
    }
    if (latest_.empty()) return;
    for (Sighting* seen : sightings) Take(*seen);
    // Directions tell which is the original, also if its time is no earlier.
    for (auto& [key, latest] : latest_) latest = {};
    std::for_each(sightings.rbegin(), sightings.rend(), [this](Sighting* seen) {
      if (seen->place.direction != Direction::kUnknown) Take(*seen);
    });
  }

 private:
  // Those that a later one may be the copy of.
  struct Originals {
    Segments outer;
    Segments inner;
  };

  bool IsSealed(const Sighting& seen) const { return sealed_.contains(LinkIdOf(seen.place)); }

  bool IsOuter(const Sighting& seen) const {
    return seen.carried.key != 0 && seen.carried.clue == clue_ &&
           (clue_ != Clue::kNone || (!seen.place.went_out && !IsSealed(seen)));
  }

  // Without directions, the first to be seen is the original, and its copy is that of no other.
  static bool MayBeOriginal(const Sighting& seen) {
    return seen.place.direction != Direction::kUnknown || seen.fate == Fate::kCounts;
  }

  void Take(Sighting& seen) {
    if (IsOuter(seen)) TakeOuter(seen);
    if (clue_ != Clue::kNone || IsSealed(seen)) TakeInner(seen);
  }

  void TakeOuter(Sighting& seen) {
    const Direction direction = seen.place.direction;
    const Segment segment = seen.carried.segment;
    Originals& latest = latest_[seen.carried.key];
    const auto copy_of = [&](const Segments& originals) {
      const Sighting* inner = originals.Find(segment, seen.time);
      if (inner == nullptr) return;
      const Fate fate = FateOfCopy(seen, *inner, clue_);
      if ((direction == Direction::kOut || clue_ == Clue::kNone) && fate == Fate::kInDoubt) {
        seen.queue = Queue{.last_fed = inner->time, .feeder = HashOfLink(inner->place)};
      }
      set_fate_(seen, fate);
    };
    if (direction != Direction::kIn) copy_of(latest.inner);
    // It went from one tunnel into another.
    if (direction == Direction::kOut && clue_ == Clue::kPacket) copy_of(latest.outer);
    if (direction != Direction::kOut && MayBeOriginal(seen)) latest.outer.Add(segment, seen);
  }

  void TakeInner(Sighting& seen) {
    const auto found = latest_.find(KeyAsInner(seen, clue_));
    if (found == latest_.end() || (clue_ != Clue::kPacket && explained_.contains(&seen))) return;
    const Segment segment = clue_ == Clue::kPacket ? seen.segment : Segment{};
    // At a tunnel's own interface, the direction is that of the outer packet.
    const Direction way = clue_ == Clue::kNone ? seen.place.direction : Direction::kUnknown;
    const Sighting* outer = found->second.outer.Find(segment, seen.time);
    if (outer != nullptr && way != Direction::kOut)
      set_fate_(seen, FateOfCopy(*outer, seen, clue_));
    if (way != Direction::kIn && MayBeOriginal(seen)) found->second.inner.Add(segment, seen);
    if (clue_ == Clue::kPacket) explained_.insert(&seen);
  }

  const Clue clue_;
  const SetFate& set_fate_;
  absl::flat_hash_set<const Sighting*>& explained_;  // Inner packets whose outer one is known.
  absl::flat_hash_set<LinkId> sealed_;
  absl::flat_hash_map<uint64_t, Originals> latest_;
};

// Only an outer packet's first fragment shows what it carries.
void SetFatesOfLaterFragments(Group sightings, const SetFate& set_fate) {
  absl::flat_hash_map<std::pair<uint64_t, Place>, Fate> of_first;
  for (Sighting* seen : sightings) {
    if (!seen->is_fragment) continue;
    const std::pair datagram(Mix(seen->addresses, seen->Key(Likeness::kDatagram)), seen->place);
    if (seen->start != 0) {
      of_first[datagram] = seen->carried.key != 0 ? seen->fate : Fate::kCounts;
    } else if (const auto first = of_first.find(datagram); first != of_first.end()) {
      set_fate(*seen, first->second);
    }
  }
}

}  // namespace

void FindTunnelEnds(Group sightings, const SetFate& set_fate) {
  absl::flat_hash_set<const Sighting*> explained;
  for (const Clue clue : {Clue::kPacket, Clue::kAddresses, Clue::kLength, Clue::kNone}) {
    Pairing(clue, set_fate, explained).Run(sightings);
  }
  SetFatesOfLaterFragments(sightings, set_fate);
}

}  // namespace needlepoint
