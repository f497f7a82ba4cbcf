// The part of a kReduce table's unit that tells the agent of a slot whose incumbent has reached its
// region's step. It tests only some of the updates, so it tells later than a chip would.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

// One worker at a time may use it, like the rows.
class StepWatch {
 public:
  StepWatch(const TableLayout& layout, const SlotRows& rows) : layout_(layout), rows_(rows) {}

  // After the updates were counted.
  void Look(const Updates& updates) {
    ForSome(updates, [this](uint32_t region, uint32_t slot) { Look(region, slot); });
  }
  void Look(uint32_t region, uint32_t slot) {
    if (Reaches(rows_, region, slot)) Told(region).insert(slot);
  }

  // Any worker may call these two at any time. The first visits the regions and slots of the
  // updates that are to be tested. The second says if an incumbent has that part of its step.
  void ForSome(const Updates& updates, absl::FunctionRef<void(uint32_t, uint32_t)> visit) const;
  bool Reaches(const SlotRows& rows, uint32_t region, uint32_t slot, uint64_t parts = 1) const;

  // Steps last through windows. Of several for one region and measure, the lowest holds.
  void ClearSteps() { steps_.clear(); }
  void AddStep(uint32_t region, uint32_t measure, uint64_t step);

  void Begin() { told_.clear(); }

  // The region's slots that it has told of in this window. One that is erased may be told of again.
  absl::flat_hash_set<uint32_t>& Told(uint32_t region);

 private:
  const TableLayout& layout_;
  const SlotRows& rows_;
  std::vector<uint64_t> steps_;                      // By region and measure, or empty.
  std::vector<absl::flat_hash_set<uint32_t>> told_;  // By region, or empty.
};

}  // namespace needlepoint::emulator
