// Finds the copies that a host has changed in several ways at once, or has changed and then held in
// a queue. It may have wrapped, unwrapped, translated and segmented them, so they are known only by
// their innermost packet.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>

#include "capture/sealed_links.h"

namespace needlepoint {

class ChangedCopies {
 public:
  static constexpr size_t kRemembered = 500'000;  // Packets or streams, at the least.

  // Takes each sighting that counts so far, in the order of time. Gives whether it may be a copy of
  // an earlier one.
  bool Add(const Sighting& seen);

 private:
  struct Original {
    bool MayBecome(const Sighting& copy) const;
    void Extend(Segment segment);

    Nanos time = 0;
    Place place;
    Innermost packet;
    absl::InlinedVector<Segment, 1> data;  // The last stretches of a stream.
  };

  bool FindOrKeep(const Sighting& seen);

  absl::flat_hash_set<std::pair<LaneFlow, uint64_t>> fragmented_copies_;  // With their numbers.
  std::array<absl::flat_hash_map<uint64_t, Original>, 2> generations_;    // The newer first.
};

}  // namespace needlepoint
