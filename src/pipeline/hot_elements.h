// What a view says of the elements that it skipped, and of those worth skipping.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "pipeline/sealed_table.h"

namespace needlepoint::pipeline {

using PairsByElement = absl::flat_hash_map<Key, double>;

// Tells from a view's held spills how many pairs its most frequent elements have.
class SpilledElements {
 public:
  // A spill, which stands for so many pairs.
  void Add(Words element, double pairs);

  PairsByElement Frequent() const;

 private:
  struct Evidence {
    uint32_t spills = 0;
    double pairs = 0;
  };

  absl::flat_hash_map<Key, Evidence> elements_;
};

// None if its regions' skip lists were empty.
std::optional<Skipped> SkippedIn(const SealedTable& table, const View& view);

std::vector<Key> HotElementsIn(const SealedTable& table, const View& view,
                               const HotElements& asked);

}  // namespace needlepoint::pipeline
