// Takes back what a cluster dated in the future, while its time was ahead.
#pragma once

#include "control/allocation_log.h"
#include "store/result_log.h"

namespace needlepoint::planner {

// The store at one revision, as far as it holds windows.
struct Dated {
  using Run = std::function<absl::StatusOr<store::TxnResult>(const store::Txn&)>;
  static absl::StatusOr<Dated> Read(const Run& run, Window present);

  // The windows from `present` on that have results, or that a plan has passed over.
  Window WindowsAhead(Window present) const;

  store::TxnResult read;
  std::vector<store::PlanHead> heads;
  std::vector<store::StoredResult> bundles;  // Some of those that span `present`.
  Window latest_result = -1;
};

struct RewindStep {
  store::Publication writes;  // They fail if the store has changed since it was read.
  bool is_last = false;       // Or else read it again, and take the next step.
};

// After the last step, the windows from `present` on have no results and no events, and every
// change has taken effect by the next. Nodes must start again with it, as they remember later
// windows. The steps before it can be repeated, and change nothing that they act on.
absl::StatusOr<RewindStep> Rewind(const Dated& dated, const control::Snapshot& latest,
                                  Window present, uint64_t id);

}  // namespace needlepoint::planner
