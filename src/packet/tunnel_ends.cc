#include "packet/tunnel_ends.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/hash.h"
#include "packet/copy_rules.h"

namespace needlepoint {
namespace {

using Group = std::span<Sighting* const>;
using SetFate = std::function<void(Sighting&, Fate)>;

bool AreOnOneLink(const Place& a, const Place& b) {
  return a.interface == b.interface && a.is_tunnel == b.is_tunnel && a.direction == b.direction;
}

// The fate of the one that is the copy, if the clue fits both. kCounts if they are two packets.
Fate FateOfCopy(const Sighting& outer, const Sighting& inner, Clue clue) {
  const Place& outside = outer.place;
  const Place& inside = inner.place;
  const bool one_link = AreOnOneLink(outside, inside) && outside.names_interface;
  if (one_link && (clue != Clue::kPacket || outside.sender == inside.sender)) return Fate::kCounts;
  if (clue == Clue::kNone && (outside.direction != inside.direction || outside.went_out)) {
    return Fate::kCounts;
  }
  const bool directed =
      outside.direction != Direction::kUnknown && inside.direction != Direction::kUnknown;
  // An equal packet may also have come in by another way.
  const bool both_came_in =
      outside.direction == Direction::kIn && inside.direction == Direction::kIn;
  const bool left_tunnel = inside.is_tunnel || inside.sender == outer.carried.sender;
  return clue == Clue::kPacket && directed && !one_link && (!both_came_in || left_tunnel)
             ? Fate::kTunnelled
             : Fate::kInDoubt;
}

// Pairs the outer packets that give one kind of clue with the packets that it fits.
class Pairing {
 public:
  Pairing(Clue clue, const SetFate& set_fate, absl::flat_hash_set<const Sighting*>& explained)
      : clue_(clue), set_fate_(set_fate), explained_(explained) {}

  void Run(Group sightings) {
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
    const Sighting* outer = nullptr;
    const Sighting* inner = nullptr;
  };

  bool IsOuter(const Sighting& seen) const {
    return seen.carried.key != 0 && seen.carried.clue == clue_;
  }

  // Without directions, the first to be seen is the original, and its copy is that of no other.
  static bool MayBeOriginal(const Sighting& seen) {
    return seen.place.direction != Direction::kUnknown || seen.fate == Fate::kCounts;
  }

  void Take(Sighting& seen) {
    const Direction direction = seen.place.direction;
    if (IsOuter(seen)) {
      Originals& latest = latest_[seen.carried.key];
      if (direction != Direction::kIn) Pair(latest.inner, seen, /*copy_is_outer=*/true);
      // It went from one tunnel into another.
      if (direction == Direction::kOut && clue_ == Clue::kPacket) {
        Pair(latest.outer, seen, /*copy_is_outer=*/true);
      }
      if (direction != Direction::kOut && MayBeOriginal(seen)) latest.outer = &seen;
    }
    const auto found = latest_.find(KeyAsInner(seen, clue_));
    if (found == latest_.end() || (clue_ != Clue::kPacket && explained_.contains(&seen))) return;
    Pair(found->second.outer, seen, /*copy_is_outer=*/false);
    if (MayBeOriginal(seen)) found->second.inner = &seen;
    if (clue_ == Clue::kPacket) explained_.insert(&seen);
  }

  void Pair(const Sighting* original, Sighting& copy, bool copy_is_outer) {
    if (original == nullptr || std::abs(copy.time - original->time) > kLongestForwarding) return;
    set_fate_(copy, copy_is_outer ? FateOfCopy(copy, *original, clue_)
                                  : FateOfCopy(*original, copy, clue_));
  }

  const Clue clue_;
  const SetFate& set_fate_;
  absl::flat_hash_set<const Sighting*>& explained_;  // Inner packets whose outer one is known.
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
