#include "control/former_plan.h"

#include "base/proto.h"
#include "control/allocation_log.h"

namespace needlepoint::control {
namespace {

template <bool Is060>
absl::StatusOr<allocate::Allocation> DecodeReleased(std::string_view queries_part) {
  NP_ASSIGN_OR_RETURN(const auto stored, wire::Decode<former::Plan<Is060>>(queries_part));
  allocate::Allocation plan;
  for (const former::Query<Is060>& query : stored.queries) {
    CarryQuery(query, plan.queries.emplace_back());
    for (size_t i = 0; i < query.taps.size(); ++i) {
      const former::Tap<Is060>& from = query.taps[i];
      allocate::Tap& tap = plan.queries.back().taps[i];
      tap.source = {.scope_field = from.scope_field, .scope = from.scope};
      CarryShape(from.shape, tap.source.shape);
      tap.cut = stored.spare_cut;
      if constexpr (Is060) {
        tap.late = from.late;
        plan.queries.back().admission = from.first ? 0 : 1;
      }
    }
  }
  return plan;
}

}  // namespace

absl::StatusOr<allocate::Allocation> DecodeFormerPlan(uint32_t layout,
                                                      std::string_view queries_part) {
  if (layout == former::kLayoutOf050) return DecodeReleased<false>(queries_part);
  if (layout == former::kLayoutOf060) return DecodeReleased<true>(queries_part);
  if (layout == AllocationLayout()) return proto::Decode<allocate::Allocation>(queries_part);
  return BadInput("this release cannot read its layout");
}

}  // namespace needlepoint::control
