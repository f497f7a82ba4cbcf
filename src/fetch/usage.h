// What the planner learns from a run.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "packet/prefix.h"

namespace needlepoint::fetch {

struct LeafUsage {
  uint64_t tap = 0;
  // The five after it come from summaries, which are not asked for every window.
  bool measured = false;
  uint64_t packets = 0;      // Unscaled, over all switches.
  uint64_t cell_volume = 0;  // Of the threshold's measure, outside pins.
  uint64_t busiest_packets = 0;
  uint64_t busiest_spills_wanted = 0;
  uint32_t busiest_entries_used = 0;
  int64_t threshold = 0;       // The one in force; found at run time for `top`. 0 if none.
  uint32_t crowded_cells = 0;  // Left in doubt by keys that could not be named.
  uint32_t keys_in_doubt = 0;  // Named, but not settled.
  uint32_t pins_wanted = 0;
  std::vector<Prefix> crowded_prefixes;  // A few routes of regions with such cells or keys.
  std::vector<Prefix> close_hosts;       // A few keys whose sampled count is near the threshold.

  // Of another part of the same run. Only the divided leaf's load differs between parts.
  void AddDoubts(const LeafUsage& other);
  void AddLoad(const LeafUsage& other);
  void AddCrowded(const Prefix& prefix);
};

inline constexpr uint32_t kLackedSwitchLevel = 2;

struct Usage {
  int64_t tuples = 0;
  int rounds = 0;
  bool exact = false;  // Leaving missing switches aside.
  bool throttled = false;
  std::vector<LeafUsage> leaves;
  bool fell_back = false;             // It is of a coarser run than the query's own.
  std::optional<bool> lacked_switch;  // Set only if so, and from kLackedSwitchLevel on.
};

// On one line, for logs.
std::string FormatUsage(const Usage& usage);

}  // namespace needlepoint::fetch
