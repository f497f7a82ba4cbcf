// The queries of a plan as release 0.5.0 encoded them. An upgrade takes from them the form and the
// room that each query had: a full cluster got those step by step, and a new plan need not fit.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "allocate/allocation.h"

namespace needlepoint::control {

inline constexpr uint32_t kFormerPlanLayout = 3'671'887'050;  // In its heads.

// These name today's types where those have not changed since. A test reads a recorded plan.
struct FormerTap {
  uint64_t id = 0;
  split::Source source;
  allocate::Role role = allocate::Role::kWhole;
  uint8_t measure = 0;
  int64_t threshold = 0;
  bool exact_counts = false;
  double origins = 1;
  allocate::Load load;
  allocate::Room need;
  allocate::Room kept;
  double kept_spare = 0;
  allocate::Room want;
  bool isolated = false;
  uint8_t sample_shift = 0;
  uint32_t thinning = 1;
  uint32_t parts = 1;
  std::vector<Prefix> crowded;
};

struct FormerQuery {
  std::string name;
  int64_t version = 1;
  std::string text;
  std::map<std::string, std::string> labels;
  Window first_window = 0;
  Window last_window = kNever;
  bounds::SplitQuery split;
  uint32_t owner = 0;
  int64_t reservation = 0;
  int64_t expected_tuples = 0;
  bool coarse = false;
  std::optional<plan::LeafThresholds> fallback;
  uint64_t meaning = 0;
  bool expires = false;
  uint8_t coarseness = 0;
  std::vector<FormerTap> taps;
  std::optional<int64_t> live_tuples;
  Window revised_for = allocate::kNeverRevised;
};

struct FormerPlan {
  Window from = 0;
  program::Program program;  // Empty, like `members`: they are in another part.
  std::vector<FormerQuery> queries;
  std::vector<uint32_t> drained;
  uint8_t spare_cut = 0;
  plan::Members members;
};

// The queries and the cut of a plan of that layout or of today's, which is also 0.6.0's, for
// allocate::Planner::Resume.
absl::StatusOr<allocate::Allocation> DecodeFormerPlan(uint32_t layout,
                                                      std::string_view queries_part);

}  // namespace needlepoint::control
