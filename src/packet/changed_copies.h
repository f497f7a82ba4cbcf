// Finds the copies that a host has changed in several ways at once, or has changed and then held in
// a queue. It may have wrapped, unwrapped, translated and segmented them, so they are known only by
// their innermost packet.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <vector>

#include "packet/sealed_links.h"

namespace needlepoint {

class ChangedCopies {
 public:
  static constexpr size_t kRemembered = 500'000;  // Packets or streams, at the least.

  using Doubt = std::function<void(const Sighting&)>;

  // Takes each sighting that counts so far, in the order of time. Calls `doubt` for those that may
  // be copies of earlier ones.
  void Add(const Sighting& seen, const Doubt& doubt);

 private:
  struct Original {
    bool MayBecome(const Sighting& copy) const;
    void Extend(Segment segment);

    Nanos time = 0;
    Place place;
    Innermost packet;
    absl::InlinedVector<Segment, 1> data;  // The last stretches of a stream.
  };

  // A lane's packets with one payload, from or to many addresses, that have been no copies.
  struct Crowd {
    uint64_t last_addresses = 0;
    int64_t changes = 0;          // Of the addresses.
    std::vector<Sighting> alike;  // The latest in a row that look like copies.
  };

  // Null if there is none.
  const Original* FindOriginal(const Sighting& seen) const;
  void Keep(const Sighting& seen);
  bool IsAlikeByChance(const Sighting& seen, const Original* original, const Doubt& doubt);

  absl::flat_hash_map<uint64_t, Crowd> crowds_;
  absl::flat_hash_set<std::pair<Flow, uint64_t>> fragmented_copies_;    // With their numbers.
  std::array<absl::flat_hash_map<uint64_t, Original>, 2> generations_;  // The newer first.
};

}  // namespace needlepoint
