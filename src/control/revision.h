// Works out the next plan from the latest one. No I/O; slow enough to run off the role's thread.
#pragma once

#include <optional>
#include <vector>

#include "control/latest_plan.h"
#include "control/request.h"

namespace needlepoint::control {

struct Revision {
  std::optional<allocate::Allocation> plan;  // None if nothing changes.
  store::Catalog catalog;
  std::vector<Answer> answers;                                              // For each request.
  std::vector<std::vector<std::shared_ptr<const allocate::Draft>>> drafts;  // The same.
  uint64_t drafted_for = 0;
};

store::Catalog NextCatalog(const allocate::Allocation& plan, const Snapshot& base,
                           const std::vector<allocate::Change>& changes);

// Takes out of the policy's request what is not the policy's to do. It leaves an operator's drains
// alone, and drains none if it may not drain all, as results would stay degraded.
void LimitPolicy(const Snapshot& base, Window from, Request& request);

// Whether the request must be the only one in its revision.
bool GoesAlone(const Request& request);

// How many windows before its first result the request's queries must be installed.
int Lookback(const Request& request);

// How many queries the request creates or replaces.
size_t Additions(const Request& request);

// Gives the revision's request of that index its drafts, for the next try.
void KeepDrafts(const Revision& revision, size_t index, Request& request);

// The requests are valid, and no two name the same query. `opening` says that nothing came before
// `from`, so that `previous` needs no warming up. A request with a conflict changes nothing.
Revision Revise(allocate::Planner& planner, const Snapshot& base, std::vector<Request> requests,
                Window from, bool opening);

// Carries a new layout of an older plan's queries over to those of `base`. Gives no plan if a query
// that was added meanwhile would fare worse under it, or if over `max_added` were.
Revision Rebase(allocate::Planner& planner, const Snapshot& base, allocate::Allocation layout,
                Window from, size_t max_added = SIZE_MAX);

}  // namespace needlepoint::control
