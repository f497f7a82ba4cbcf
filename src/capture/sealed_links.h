// Finds the interfaces of tunnels whose packets cannot be read, such as WireGuard's and OpenVPN's.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <tuple>

#include "base/hash.h"
#include "capture/sighting.h"

namespace needlepoint {

// One direction of an interface.
using LinkId = std::tuple<uint64_t, bool, Direction>;

inline LinkId LinkIdOf(const Place& place) {
  return {place.interface, place.is_tunnel, place.direction};
}

inline uint64_t HashOfLink(const Place& place) {
  return Mix(place.interface, 2 * static_cast<uint64_t>(place.direction) + place.is_tunnel);
}

// What one sender sends on a link.
using Lane = std::pair<LinkId, uint64_t>;

inline Lane LaneOf(const Place& place) { return {LinkIdOf(place), place.sender}; }

// A lane's packets from one address to another.
using LaneFlow = std::pair<Lane, uint64_t>;

inline LaneFlow FlowOf(const Sighting& seen) { return {LaneOf(seen.place), seen.addresses}; }

// Those where a good part of the packets each have an unreadable one that may hold them. Takes
// sightings in the order of time, and those among them whose outer packet is known.
absl::flat_hash_set<LinkId> FindSealedLinks(std::span<Sighting* const> sightings,
                                            const absl::flat_hash_set<const Sighting*>& explained);

}  // namespace needlepoint
