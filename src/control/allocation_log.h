// Allocations in the store. Each is written as the plan that other nodes read, with the planners'
// own state beside it.
#pragma once

#include "allocate/allocation.h"
#include "store/plan_log.h"

namespace needlepoint::control {

struct Snapshot {
  store::PlanHead head;
  std::shared_ptr<const allocate::Allocation> plan;
  store::Catalog catalog;

  // The window that tells who the members are. Only a scheduled change of nodes comes after it.
  Window Present(Window now) const { return std::max(plan->from, now); }
  // With those that are scheduled to join.
  std::vector<uint32_t> StreamNodes(Window now) const;
};

// Of the planners' state. It follows the types inside allocate::Allocation by itself.
uint32_t AllocationLayout();

// If not, a planner rebuilds the plan before it builds on it.
bool IsOfThisRelease(const store::PlanHead& head);

// The allocation's queries, with the versions that `last_versions` remembers from earlier plans.
store::Catalog MakeCatalog(const allocate::Allocation& allocation,
                           std::map<std::string, int64_t> last_versions = {});

store::PlannerParts PlannerPartsOf(allocate::Allocation allocation, store::Catalog catalog);

// store::PreparePlan for an allocation. `base` is null for the first.
store::Publication PrepareAllocation(const allocate::Allocation& allocation,
                                     const store::Catalog& catalog, const Snapshot* base,
                                     uint64_t id);

// Decodes off the role's thread. kNotFound: the body is gone, as its head was replaced or deleted.
// The tables that are `held` are not read again.
void LoadSnapshot(store::Store& store, runtime::Environment& environment,
                  const store::PlanHead& head, std::function<void(absl::StatusOr<Snapshot>)> done,
                  const store::Tables& held = {});

}  // namespace needlepoint::control
