// What a view says of the elements that it skipped, and of those worth skipping.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "emulator/sealed_table.h"

namespace needlepoint::emulator {

using PairsByElement = absl::flat_hash_map<program::Key, double>;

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

  absl::flat_hash_map<program::Key, Evidence> elements_;
};

// None if its regions' skip lists were empty.
std::optional<program::Skipped> SkippedIn(const SealedTable& table, const program::View& view);

std::vector<program::Key> HotElementsIn(const SealedTable& table, const program::View& view,
                                        const program::HotElements& asked);

}  // namespace needlepoint::emulator
