// How the agent sets the units' steps, and reads the slots that they have told it of.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>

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
                                                 const FlushTable& flush);

 private:
  const program::View* ViewOf(uint64_t tap) const;  // Null unless it is of a kReduce table.

  const ProgramLayout& layout_;
  const size_t most_slots_;  // In one reading.
  absl::flat_hash_map<uint64_t, const program::View*> by_tap_;
};

}  // namespace needlepoint::emulator
