// A plan as planners hold it: with the loads and the room that they decided it from.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "allocate/tap.h"
#include "plan/plan.h"

namespace needlepoint::allocate {

inline constexpr Window kNeverRevised = std::numeric_limits<Window>::min();

// Fields without a comment are as in plan::PlannedQuery.
struct AllocatedQuery {
  std::string name;
  int64_t version = 1;
  std::string text;  // Self-contained source.
  std::map<std::string, std::string> labels;
  Window first_window = 0;
  Window last_window = kNever;

  bounds::SplitQuery split;
  uint32_t owner = 0;
  int64_t reservation = 0;
  int64_t expected_tuples = 0;
  bool coarse = false;
  std::optional<plan::LeafThresholds> fallback;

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

struct Allocation {
  Window from = 0;  // In force until the next plan's.
  program::Program program;
  std::vector<AllocatedQuery> queries;
  std::vector<plan::Drain> drains;
  uint8_t spare_cut = 0;   // Each step cuts what taps get beyond their needs; see layout.h.
  double grown_share = 0;  // Of the registers: what running queries have taken of the margin.
  plan::Members members;

  std::vector<uint32_t> DrainedIn(Window window) const {
    return plan::DrainedIn(drains, members, window);
  }
};

// What switches and stream nodes get of it.
plan::Plan PlanOf(const Allocation& allocation);

}  // namespace needlepoint::allocate
