// Everything that switches and stream nodes need for a stretch of windows.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "bounds/split_query.h"
#include "plan/drains.h"
#include "plan/members.h"
#include "plan/tap.h"

namespace needlepoint::plan {

inline constexpr Window kNeverRevised = std::numeric_limits<Window>::min();

using LeafThresholds = std::vector<std::optional<bounds::Threshold>>;  // One for each leaf.

struct PlannedQuery {
  std::string name;
  int64_t version = 1;
  std::string text;  // Self-contained source.
  std::map<std::string, std::string> labels;
  // It has results for these windows. It is in the plans from its lookback before the first, so two
  // versions can be in one plan; their windows do not overlap.
  Window first_window = 0;
  Window last_window = kNever;

  bounds::SplitQuery split;
  uint32_t owner = 0;           // A stream node.
  int64_t reservation = 0;      // Tuples a window that no other query can take.
  int64_t expected_tuples = 0;  // A window.
  bool coarse = false;
  // If set, the reservation is only for a run with these thresholds. The query
  // runs whole as far as the others leave it tuples.
  std::optional<LeafThresholds> fallback;

  // For planners only.
  uint64_t meaning = 0;        // A hash of its steps.
  int64_t trained_tuples = 0;  // What training said that it takes, whole.
  bool expires = false;        // It may draw on the reserve.
  uint8_t coarseness = 0;      // Above 0 if `coarse`; see coarse_forms.h.
  std::vector<Tap> taps;
  std::optional<int64_t> live_tuples;  // A window, when it was last revised.
  Window revised_for = kNeverRevised;  // Usage from before this window is of an older layout.

  // Whether its results may be coarse.
  bool IsCoarse() const { return coarse || fallback; }
  // It came to a full cluster, so it has tables of its own, and only the room and the tuples that
  // the others leave. It has a fallback.
  bool IsLate() const { return !taps.empty() && taps.front().late; }
  void SetLate(bool late) {
    for (Tap& tap : taps) tap.late = late;
  }
  bool IsFirst() const { return !taps.empty() && taps.front().first; }
  // What it counts for in admission.
  int64_t Demand() const { return fallback ? expected_tuples : reservation; }
};

struct Plan {
  Window from = 0;  // In force until the next plan's.
  program::Program program;
  std::vector<PlannedQuery> queries;
  std::vector<Drain> drains;
  uint8_t spare_cut = 0;   // Each step cuts what taps get beyond their needs; see layout.h.
  double grown_share = 0;  // Of the registers: what running queries have taken of the margin.
  Members members;

  std::vector<uint32_t> DrainedIn(Window window) const {
    return plan::DrainedIn(drains, members, window);
  }
};

}  // namespace needlepoint::plan
