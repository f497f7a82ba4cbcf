#include "capture/copy_rules.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/hash.h"
#include "capture/doubled_links.h"
#include "capture/ipsec_ends.h"
#include "capture/sealed_links.h"
#include "capture/tunnel_ends.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

constexpr Nanos kLongestBetweenStackedInterfaces = kMillisecond;
constexpr Nanos kUsualBetweenStackedInterfaces = kMillisecond / 10;
constexpr size_t kMostPlacesCompared = 2'048;

using Group = std::span<Sighting* const>;  // In the order of time and record.

// How much later than its original a copy may be.
struct Delay {
  Nanos least = 0;
  Nanos most = kLongestForwarding;
  bool ties_go_by_record = false;  // Else each of two at one time may be the other's copy.
};
constexpr Delay kLater = {};
constexpr Delay kEitherOrder = {.least = -kLongestForwarding};

// Of interfaces that lie on top of each other, a packet counts at the first in this order.
auto StackOrder(const Place& place) { return std::pair(!place.is_core, place.interface); }

std::optional<Delay> Forwarded(const Place& original, const Place& copy) {
  if (original.direction != Direction::kIn || copy.direction != Direction::kOut ||
      original.ttl < copy.ttl) {
    return std::nullopt;
  }
  return original.ttl > copy.ttl ? kEitherOrder : kLater;
}

// Every frame on a link counts, unless a router on it may have sent the packet on.
std::optional<Delay> OnOneLink(const Place& original, const Place& copy, Likeness likeness) {
  if (original == copy || (copy.sender != 0 && copy.sender == original.sender) ||
      likeness == Likeness::kBareContent) {
    return std::nullopt;
  }
  // A router does not send a packet on to itself.
  if (copy.receiver != 0 && copy.receiver == original.receiver) return std::nullopt;
  const bool switched = (original.has_label || copy.has_label) && likeness == Likeness::kPacket;
  if (original.ttl == copy.ttl + 1 || (switched && original.ttl > copy.ttl)) return kEitherOrder;
  return switched && original.ttl == copy.ttl ? std::optional(kLater) : std::nullopt;
}

// One went out and the other came in.
std::optional<Delay> AcrossDirections(const Place& original, const Place& copy, Likeness likeness) {
  const bool one_link = copy.names_interface && copy.interface == original.interface;
  // The host's own packet may come back, as through a pair of virtual interfaces.
  if (copy.direction == Direction::kIn) {
    return !one_link && likeness == Likeness::kPacket ? std::optional(kLater) : std::nullopt;
  }
  // What looks like the host's own may be an arrival that it has changed. One that was seen to
  // leave needs more than an address in common: an equal packet may have left in its place.
  if (original.went_out && likeness >= Likeness::kSource) return std::nullopt;
  return one_link ? OnOneLink(original, copy, likeness)
                  : Forwarded(original, copy).value_or(kLater);
}

std::optional<Delay> InOneDirection(const Place& original, const Place& copy, Likeness likeness) {
  const bool one_frame = original.ttl == copy.ttl && (original.sender == copy.sender ||
                                                      original.sender == 0 || copy.sender == 0);
  if (!copy.names_interface && one_frame && likeness == Likeness::kPacket) {
    return Delay{.most = kLongestBetweenStackedInterfaces, .ties_go_by_record = true};
  }
  if (copy.interface == original.interface) return OnOneLink(original, copy, likeness);
  return one_frame && StackOrder(original) < StackOrder(copy) ? std::optional(kEitherOrder)
                                                              : std::nullopt;
}

std::optional<Delay> MayBeCopy(const Place& original, const Place& copy, Likeness likeness) {
  const bool directed =
      original.direction != Direction::kUnknown && copy.direction != Direction::kUnknown;
  if (directed && original.direction != copy.direction) {
    return AcrossDirections(original, copy, likeness);
  }
  if (likeness >= Likeness::kSource) return std::nullopt;
  if (directed) return InOneDirection(original, copy, likeness);
  if (copy.interface == original.interface) return OnOneLink(original, copy, likeness);
  if (original.ttl < copy.ttl) return std::nullopt;
  return original.ttl > copy.ttl ? kEitherOrder : kLater;
}

// Whether one of `others` is from `earliest` to `latest`. Gives the first.
const Sighting* FirstBetween(Group others, Nanos earliest, Nanos latest) {
  const auto found = std::ranges::lower_bound(others, earliest, {}, &Sighting::time);
  return found != others.end() && (*found)->time <= latest ? *found : nullptr;
}

bool HasOriginal(const Sighting& copy, Group originals, Delay delay) {
  const Sighting* first = FirstBetween(originals, copy.time - delay.most, copy.time - delay.least);
  return first != nullptr &&
         (!delay.ties_go_by_record || first->time < copy.time || first->record < copy.record);
}

// Many packets share a datagram's or a stream's key. It means something only if one of them starts
// at another place with another length.
bool ShowsPacketInPieces(Group group, Likeness likeness) {
  absl::flat_hash_map<uint64_t, const Sighting*> by_start;
  return std::ranges::any_of(group, [&](const Sighting* seen) {
    const Sighting* other = by_start.try_emplace(seen->start, seen).first->second;
    return seen->start != 0 && other->length != seen->length && other->place != seen->place &&
           (likeness == Likeness::kStream || seen->is_fragment || other->is_fragment);
  });
}

struct Keyed {
  uint64_t key = 0;
  uint32_t index = 0;
  uint16_t place = 0;
};

// Most keys occur at one place only, where nothing is a copy. Those need not be sorted.
void DropKeysOfOnePlace(std::vector<Keyed>& keys) {
  constexpr size_t kSlotsPerKey = 4;
  std::vector<uint16_t> places(std::bit_ceil(kSlotsPerKey * keys.size()));
  const auto slot = [&](const Keyed& one) -> uint16_t& {
    return places[one.key & (places.size() - 1)];
  };
  for (const Keyed& one : keys) {
    slot(one) = slot(one) == 0 || slot(one) == one.place ? one.place : kSeveralPlaces;
  }
  std::erase_if(keys, [&](const Keyed& one) { return slot(one) != kSeveralPlaces; });
}

// Calls visit(group) for each set of two or more sightings that are alike.
template <typename Visit>
void ForEachGroup(Group all, Likeness likeness, bool with_addresses, Visit visit) {
  std::vector<Keyed> keys;
  keys.reserve(all.size());
  for (uint32_t i = 0; i < all.size(); ++i) {
    const uint64_t key = all[i]->Key(likeness);
    if (key == 0) continue;
    keys.push_back({with_addresses ? Mix(key, all[i]->addresses) : key, i, all[i]->place_number});
  }
  DropKeysOfOnePlace(keys);
  std::ranges::sort(keys, {}, [](const Keyed& one) { return std::pair(one.key, one.index); });
  const bool of_pieces = likeness == Likeness::kDatagram || likeness == Likeness::kStream;
  std::vector<Sighting*> group;
  for (size_t i = 0; i < keys.size(); ++i) {
    group.push_back(all[keys[i].index]);
    if (i + 1 < keys.size() && keys[i + 1].key == keys[i].key) continue;
    if (group.size() > 1 && (!of_pieces || ShowsPacketInPieces(group, likeness))) visit(group);
    group.clear();
  }
}

// Calls visit(originals, copies, delay) for each two places for which `rule` gives a delay. False
// if there are too many.
template <typename Rule, typename Visit>
bool ForEachPairOfPlaces(Group group, Rule rule, Visit visit) {
  std::map<Place, std::vector<Sighting*>> by_place;
  for (Sighting* seen : group) {
    if (!seen->IsLikeItsOriginal()) by_place[seen->place].push_back(seen);
  }
  if (by_place.size() > kMostPlacesCompared) return false;
  for (const auto& [from, originals] : by_place) {
    for (const auto& [to, copies] : by_place) {
      if (const std::optional<Delay> delay = rule(from, to)) visit(originals, copies, *delay);
    }
  }
  return true;
}

void FindForwarded(Group group) {
  ForEachPairOfPlaces(group, Forwarded, [](Group arrivals, Group departures, Delay delay) {
    for (Sighting* departure : departures) {
      if (HasOriginal(*departure, arrivals, delay)) departure->fate = Fate::kForwarded;
    }
    for (Sighting* arrival : arrivals) {
      arrival->place.went_out |= FirstBetween(departures, arrival->time + delay.least,
                                              arrival->time + delay.most) != nullptr;
    }
  });
}

// Whether these equal packets, close in time, are one frame that each interface shows once.
bool IsOneFrame(std::vector<Sighting*>& run) {
  const auto frame = [](const Sighting* seen) {
    return std::tuple(seen->place.direction, seen->place.sender, seen->place.receiver,
                      seen->place.ttl, seen->frame);
  };
  const auto order = [](const Sighting* seen) { return StackOrder(seen->place); };
  if (run.back()->time - run.front()->time > kUsualBetweenStackedInterfaces) return false;
  std::ranges::sort(run, {}, order);
  const Place& first = run.front()->place;
  return first.direction != Direction::kUnknown && first.sender != 0 && run.front()->frame != 0 &&
         !run.front()->may_differ && std::ranges::adjacent_find(run, {}, order) == run.end() &&
         std::ranges::adjacent_find(run, std::not_equal_to(), frame) == run.end();
}

template <typename SetFate>
void FindStacked(Group group, SetFate set_fate) {
  std::vector<std::vector<Sighting*>> runs;
  for (Sighting* seen : group) {
    if (seen->fate == Fate::kForwarded) continue;
    if (runs.empty() || seen->time - runs.back().back()->time > kLongestBetweenStackedInterfaces) {
      runs.emplace_back();
    }
    runs.back().push_back(seen);
  }
  for (std::vector<Sighting*>& run : runs) {
    if (!IsOneFrame(run)) continue;
    for (Sighting* seen : Group(run).subspan(1)) set_fate(*seen, Fate::kStacked);
  }
}

template <typename SetFate>
void FindDoubtful(Group group, Likeness likeness, SetFate set_fate) {
  const bool compared = ForEachPairOfPlaces(
      group, [&](const Place& from, const Place& to) { return MayBeCopy(from, to, likeness); },
      [&](Group originals, Group copies, Delay delay) {
        for (Sighting* copy : copies) {
          if (copy->fate == Fate::kCounts && HasOriginal(*copy, originals, delay)) {
            set_fate(*copy, Fate::kInDoubt);
          }
        }
      });
  if (compared) return;
  for (Sighting* seen : group) {
    if (likeness < Likeness::kSource || seen->place.direction == Direction::kOut) {
      set_fate(*seen, Fate::kInDoubt);
    }
  }
}

// Without directions, the inner side may be in doubt in an outer packet's place: the one that came
// just before it, or that follows at once, as when it came in.
bool CountsForInner(Group sightings, size_t outer, const Sighting* last_inner) {
  constexpr Nanos kLongestDeciphering = 5 * kMillisecond;
  constexpr size_t kMostRecordsBetween = 256;
  const Sighting& seen = *sightings[outer];
  if (seen.place.direction != Direction::kUnknown) return false;
  if (last_inner != nullptr && last_inner->fate == Fate::kInDoubt &&
      WindowOf(last_inner->time, kLongestForwarding) == WindowOf(seen.time, kLongestForwarding)) {
    return true;
  }
  const Group later = sightings.subspan(outer + 1);
  for (const Sighting* inner : later.first(std::min(later.size(), kMostRecordsBetween))) {
    if (inner->time - seen.time > kLongestDeciphering) break;
    if (HashOfLink(inner->place) == seen.queue->feeder) return true;
  }
  return false;
}

// No more of a flow comes out of a queue than went in at the tunnels' interfaces. That leaves room
// for fragments, and for packets that offload has merged.
void BoundQueues(Group sightings) {
  constexpr int64_t kOuterPerInner = 2, kLeastFullBytes = 1'000;
  struct Balance {
    int64_t queued = 0;
    int64_t credited = 0;  // Of `entered`.
  };
  absl::flat_hash_map<LaneFlow, Balance> balances;
  int64_t entered = 0;
  for (Sighting* seen : sightings) {
    if (seen->place.is_tunnel) {
      entered += kOuterPerInner * (1 + seen->length / kLeastFullBytes);
    } else if (seen->carried.key != 0 && seen->place.direction == Direction::kUnknown &&
               (entered > 0 || seen->most_queued > 0 || !balances.empty())) {
      Balance& balance = balances[FlowOf(*seen)];
      // The call for the period before saw further back.
      seen->most_queued = std::max(seen->most_queued, balance.queued + entered - balance.credited);
      balance = {.queued = std::max<int64_t>(seen->most_queued - 1, 0), .credited = entered};
    }
  }
}

// Without directions or OpenVPN's port, the sign of a queue may be chance.
bool QueueHasRunDry(const Sighting& seen) {
  return seen.place.direction == Direction::kUnknown && !seen.carried.is_open_vpn &&
         seen.most_queued == 0;
}

// An outer packet is captured behind the queue, where it may wait for long. But while the queue
// holds some of a flow, the flow does not pause, and the queue was fed not too long ago.
template <typename Doubt>
void FollowQueues(Group sightings, Doubt doubt) {
  absl::flat_hash_map<LaneFlow, const Sighting*> last_queued;
  absl::flat_hash_map<uint64_t, const Sighting*> last_fed;  // By feeder.
  for (size_t i = 0; i < sightings.size(); ++i) {
    Sighting* const seen = sightings[i];
    if (!last_queued.empty() && seen->carried.key != 0 && !seen->queue) {
      const auto last = last_queued.find(FlowOf(*seen));
      if (QueueHasRunDry(*seen)) {
        last_queued.erase(FlowOf(*seen));
      } else if (last != last_queued.end() &&
                 seen->time - last->second->time <= kLongestForwarding) {
        Queue queue = *last->second->queue;
        if (const Sighting* fed = last_fed[queue.feeder]) {
          queue.last_fed = std::max(queue.last_fed, fed->time);
        }
        if (seen->time - queue.last_fed <= kLongestQueueing) seen->queue = queue;
      }
    }
    if (seen->queue) {
      last_queued[FlowOf(*seen)] = seen;
      if (!CountsForInner(sightings, i, last_fed[seen->queue->feeder])) doubt(*seen);
    } else if (!last_queued.empty() && !seen->place.went_out) {
      last_fed[HashOfLink(seen->place)] = seen;
    }
  }
}

}  // namespace

void DecideFates(Group sightings, Nanos from, Nanos until) {
  const auto set_fate = [&](Sighting& seen, Fate fate) {
    if (seen.time >= from && seen.time < until && seen.fate == Fate::kCounts) seen.fate = fate;
  };
  const bool directed = std::ranges::any_of(
      sightings, [](const Sighting* seen) { return seen->place.direction != Direction::kUnknown; });
  if (directed) {
    for (const Likeness likeness : {Likeness::kPacket, Likeness::kDatagram, Likeness::kStream}) {
      ForEachGroup(sightings, likeness, /*with_addresses=*/true, FindForwarded);
    }
    ForEachGroup(sightings, Likeness::kPacket, /*with_addresses=*/false,
                 [&](Group group) { FindStacked(group, set_fate); });
  }
  // The call for the period before did not see all that bears on these.
  for (Sighting* seen : sightings) {
    if (seen->time >= from) seen->queue.reset();
  }
  FindTunnelEnds(sightings, set_fate);
  const auto doubt = [&](Sighting& seen) { set_fate(seen, Fate::kInDoubt); };
  FindIpsecEnds(sightings, doubt);
  BoundQueues(sightings);
  FollowQueues(sightings, doubt);
  FindDoubled(sightings, doubt);
  const bool fragments = std::ranges::any_of(sightings, &Sighting::is_fragment);
  for (size_t i = 0; i < kLikenesses; ++i) {
    const auto likeness = static_cast<Likeness>(i);
    if (likeness == Likeness::kDatagram ? !fragments : likeness >= Likeness::kSource && !directed) {
      continue;
    }
    ForEachGroup(sightings, likeness, /*with_addresses=*/false,
                 [&](Group group) { FindDoubtful(group, likeness, set_fate); });
  }
}

bool MayBeLateCopy(const Sighting& original, const Sighting& copy) {
  const Place& from = original.place;
  const Place& to = copy.place;
  const bool through_host = from.direction == Direction::kIn && to.direction == Direction::kOut;
  if (std::abs(copy.time - original.time) <= kLongestForwarding) return false;
  if (through_host) return Forwarded(from, to).has_value();
  const bool directed =
      from.direction != Direction::kUnknown && to.direction != Direction::kUnknown;
  return !directed && from.ttl == to.ttl + 1 && MayBeCopy(from, to, Likeness::kPacket).has_value();
}

}  // namespace needlepoint
