// How the agent sets the units' steps, and reads the slots that they have told it of.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <span>

#include "emulator/data_plane.h"
#include "emulator/table_state.h"
#include "program/digest.h"

namespace needlepoint::emulator {

// For one program. No worker may be running.
class DigestReader {
 public:
  // Ends the wait of the table's updates.
  using FlushTable = std::function<TableState&(uint32_t table)>;

  // The layout outlives it.
  DigestReader(const ProgramLayout& layout, const SwitchLimits& limits);

  // See DataPlane::ReadDigests.
  std::vector<std::vector<program::Digest>> Read(std::span<const program::DigestAsk> asks,
                                                 const DigestFilter& filter,
                                                 const FlushTable& flush);

 private:
  // What it needs of a view. Asks seldom change, so each keeps a copy, and all are read in order.
  struct Target {
    uint64_t tap = 0;
    uint64_t id = 0;
    const program::View* view = nullptr;
    uint32_t table = 0;
    absl::InlinedVector<uint32_t, 4> regions;  // Empty if there is no view.
  };

  const program::View* ViewOf(uint64_t tap) const;   // Null unless it is of a kReduce table.
  const Target& TargetOf(size_t ask, uint64_t tap);  // Of each ask in turn.

  const ProgramLayout& layout_;
  const size_t most_slots_;  // In one reading.
  absl::flat_hash_map<uint64_t, const program::View*> by_tap_;
  std::vector<Target> targets_;  // By ask.
};

}  // namespace needlepoint::emulator
