// Finds the copies that are further from their original than forwarding usually takes: a router
// waited for its neighbour's address, a queue was long, or two clocks were merged into one capture.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <vector>

#include "capture/sighting.h"

namespace needlepoint {

class LateCopies {
 public:
  static constexpr size_t kRemembered = 1'000'000;  // Sightings, at the least.

  // Takes each sighting that is no certain copy, a second's worth after another. Calls `doubt` for
  // it if it may be a copy of an earlier one, and for that one if it may be the copy.
  void Add(const Sighting& seen, const std::function<void(const Sighting&)>& doubt);

 private:
  struct Kept {
    Nanos time = 0;
    uint64_t record = 0;
    uint32_t place = 0;  // In its generation's `places`.
  };
  struct Generation {
    // A packet's first few at each place.
    absl::flat_hash_map<uint64_t, absl::InlinedVector<Kept, 1>> by_packet;
    size_t size = 0;
    absl::flat_hash_map<Place, uint32_t> place_numbers;
    std::vector<Place> places;
  };

  void Keep(uint64_t packet, const Sighting& seen);

  std::array<Generation, 2> generations_;  // The newer first.
};

}  // namespace needlepoint
