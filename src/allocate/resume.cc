#include "allocate/resume.h"

#include <algorithm>

#include "allocate/candidates.h"
#include "allocate/coarse_forms.h"
#include "allocate/for_each.h"
#include "allocate/lending.h"
#include "query/compile.h"

namespace needlepoint::allocate {
namespace {

bool CountsAlike(const AllocatedQuery& one, const AllocatedQuery& other) {
  const auto method = [](const Tap& tap) {
    return std::tie(tap.role, tap.measure, tap.source.shape.kind, tap.source.shape.zoom_levels);
  };
  return one.split.leaves.size() == other.split.leaves.size() &&
         std::ranges::equal(one.taps, other.taps, {}, method, method);
}

// The whole candidate that counts as the query did.
absl::StatusOr<AllocatedQuery> FormOf(const AllocatedQuery& former, const query::Query& query,
                                      const Training& training, const Network& network) {
  AllocatedQuery best = BestCandidate(query, training, network);
  if (CountsAlike(former, best)) return best;
  for (AllocatedQuery& form : AllCandidates(query, best, training, network)) {
    if (CountsAlike(former, form)) return std::move(form);
  }
  return BadInput("the query {} is now split differently", former.name);
}

absl::Status Resume(AllocatedQuery& running, const Training& training, const Network& network) {
  NP_ASSIGN_OR_RETURN(const auto compiled, query::CompileStored({running.name, running.text}));
  if (compiled.size() != 1) return BadInput("the text of {} is not one query", running.name);
  NP_ASSIGN_OR_RETURN(AllocatedQuery form, FormOf(running, compiled.front(), training, network));
  running.labels = form.labels;
  running.meaning = form.meaning;
  running.trained_tuples = form.trained_tuples;
  for (size_t i = 0; i < running.taps.size(); ++i) {
    Tap& tap = running.taps[i];
    tap.id = form.taps[i].id;
    tap.inherited_spills = tap.need.spills;
  }
  CountAs(std::move(form), /*alone=*/false, running);
  if (running.coarse) SetQuietBound(running, network);
  return absl::OkStatus();
}

// From the cut that it had on. Placement is a heuristic, so a shallower one may do if none does.
absl::Status LayOutAsBefore(Allocation& plan, const Training& training, const Network& network) {
  const Lender lender(Claim::kFirstQueries, plan, training, network);
  if (lender.LayOut(plan).ok()) return absl::OkStatus();
  for (AllocatedQuery& query : plan.queries) {
    for (Tap& tap : query.taps) tap.cut = 0;
  }
  return lender.LayOut(plan);
}

}  // namespace

absl::StatusOr<Allocation> ResumePlan(Allocation former, const Training& training,
                                      const Network& network) {
  std::vector<absl::Status> resumed(former.queries.size());
  ForEach(resumed.size(),
          [&](size_t i) { resumed[i] = Resume(former.queries[i], training, network); });
  for (const absl::Status& status : resumed) NP_RETURN_IF_ERROR(status);
  NP_RETURN_IF_ERROR(LayOutAsBefore(former, training, network));
  return former;
}

}  // namespace needlepoint::allocate
