// A plan as planners hold it: with the loads and the room that they decided it from.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "allocate/tap.h"
#include "config/config.h"
#include "plan/plan.h"

namespace needlepoint::allocate {

inline constexpr Window kNeverRevised = std::numeric_limits<Window>::min();

// A newcomer leaves room for this many like it, or else a margin. So large ones never shut out
// small ones.
inline constexpr int64_t kNewcomersToCome = 16;
template <typename Amount>
Amount LeftByNewcomer(Amount taken, Amount margin) {
  return std::min<Amount>(kNewcomersToCome * taken, margin);
}

using Seniority = std::pair<bool, int64_t>;  // The lower has the better right to room.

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
  int64_t admission = 0;

  int64_t withheld = 0;        // Of its reservation, while there are too few stream nodes.
  uint64_t meaning = 0;        // A hash of its steps.
  int64_t trained_tuples = 0;  // What training said that it takes, whole.
  bool expires = false;        // Standing queries do not count against it.
  uint8_t coarseness = 0;      // Above 0 if `coarse`; see coarse_forms.h.
  std::vector<Tap> taps;
  std::vector<program::Program> long_tables;  // Once it is laid out; see long_tables.h.
  bool outgrown = false;                      // Its taps have been sized anew since.
  std::optional<int64_t> live_tuples;         // A window, when it was last revised.
  Window revised_for = kNeverRevised;  // Usage from before this window is of an older layout.
  std::optional<bool> on_trial;        // Set only if so, and from level 2; see trials.h.
  std::optional<plan::Past> past;
  std::optional<std::vector<plan::FormerTables>> former_tables;
  std::optional<int64_t> most_reserved;  // Set once its reservation has shrunk, from level 2.
  std::optional<bool> yields;            // Set only if so, and from level 3; see yielding.h.

  // Whether its results may be coarse.
  bool IsCoarse() const { return coarse || fallback; }
  // It came to a full cluster, so it has no guarantee, and only the room and the tuples that the
  // others leave. It has a fallback.
  bool IsLate() const { return !taps.empty() && taps.front().late; }
  void SetLate(bool late) {
    for (Tap& tap : taps) tap.late = late;
  }
  Seniority Rank() const { return {IsLate(), admission}; }
  // What it counts for in admission.
  int64_t Demand() const { return fallback ? expected_tuples : reservation; }
};

struct Allocation {
  Window from = 0;  // In force until the next plan's.
  program::Program program;
  std::vector<AllocatedQuery> queries;
  std::vector<plan::Drain> drains;
  plan::Members members;

  std::vector<uint32_t> DrainedIn(Window window) const {
    return plan::DrainedIn(drains, members, window);
  }
  // How many of the cluster's windows back its results reach, by `every` and `previous`.
  int64_t Lookback() const;
};

// Whether switches with these settings take its program, and that has a view for every leaf.
absl::Status CheckRunnable(const Allocation& allocation, const Config& config);

// What switches and stream nodes get of it.
plan::Plan PlanOf(const Allocation& allocation);

}  // namespace needlepoint::allocate
