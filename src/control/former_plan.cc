#include "control/former_plan.h"

#include <algorithm>

#include "base/wire.h"
#include "control/allocation_log.h"

namespace needlepoint::control {
namespace {

allocate::Tap ToTap(const FormerTap& former) {
  return {.id = former.id,
          .source = former.source,
          .role = former.role,
          .measure = former.measure,
          .threshold = former.threshold,
          .exact_counts = former.exact_counts,
          .origins = former.origins,
          .load = former.load,
          .need = former.need,
          .kept = former.kept,
          .kept_spare = former.kept_spare,
          .want = former.want,
          .isolated = former.isolated,
          .sample_shift = former.sample_shift,
          .thinning = former.thinning,
          .parts = former.parts,
          .crowded = former.crowded};
}

allocate::AllocatedQuery ToQuery(const FormerQuery& former) {
  allocate::AllocatedQuery query{.name = former.name,
                                 .version = former.version,
                                 .text = former.text,
                                 .first_window = former.first_window,
                                 .last_window = former.last_window,
                                 .split = former.split,
                                 .owner = former.owner,
                                 .reservation = former.reservation,
                                 .expected_tuples = former.expected_tuples,
                                 .coarse = former.coarse,
                                 .fallback = former.fallback,
                                 .expires = former.expires,
                                 .coarseness = former.coarseness,
                                 .live_tuples = former.live_tuples,
                                 .revised_for = former.revised_for};
  std::ranges::transform(former.taps, std::back_inserter(query.taps), ToTap);
  return query;
}

}  // namespace

absl::StatusOr<allocate::Allocation> DecodeFormerPlan(uint32_t layout,
                                                      std::string_view queries_part) {
  if (layout == AllocationLayout()) return wire::Decode<allocate::Allocation>(queries_part);
  if (layout != kFormerPlanLayout) return BadInput("this release cannot read its layout");
  NP_ASSIGN_OR_RETURN(const FormerPlan former, wire::Decode<FormerPlan>(queries_part));
  allocate::Allocation plan{.spare_cut = former.spare_cut};
  std::ranges::transform(former.queries, std::back_inserter(plan.queries), ToQuery);
  return plan;
}

}  // namespace needlepoint::control
