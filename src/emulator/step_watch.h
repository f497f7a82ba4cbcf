// The part of a kReduce table's unit that tells the agent of a slot whose incumbent has reached its
// region's step. It tests only some of the updates, so it tells later than a chip would.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

// One worker at a time may use it, like the rows.
class StepWatch {
 public:
  StepWatch(const TableLayout& layout, const SlotRows& rows) : layout_(layout), rows_(rows) {}

  // After the updates were counted.
  void Look(const Updates& updates) {
    if (!steps_.empty()) LookAtSome(updates);
  }
  void Look(uint32_t region, uint32_t slot);

  // Steps last through windows. Of several for one region and measure, the lowest holds.
  void ClearSteps() { steps_.clear(); }
  void AddStep(uint32_t region, uint32_t measure, uint64_t step);

  void Begin() { told_.clear(); }

  // The region's slots that it has told of in this window. One that is erased may be told of again.
  absl::flat_hash_set<uint32_t>& Told(uint32_t region);

 private:
  void LookAtSome(const Updates& updates);

  const TableLayout& layout_;
  const SlotRows& rows_;
  std::vector<uint64_t> steps_;                      // By region and measure, or empty.
  std::vector<absl::flat_hash_set<uint32_t>> told_;  // By region, or empty.
};

}  // namespace needlepoint::emulator
