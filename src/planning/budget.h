// The stream cluster's side of admission: reservations of tuples, and which node runs what.
#pragma once

#include <vector>

#include "config/config.h"
#include "planning/plan.h"

namespace needlepoint::planning {

// Tuples a window that may be reserved.
struct Capacity {
  int64_t node = 0;
  int64_t cluster = 0;   // With one node lost.
  int64_t standing = 0;  // The cluster's, less a reserve for queries that expire.
  int64_t choice = 0;    // That, less what is kept for queries at their coarsest.
};
Capacity CapacityOf(const Config& config);

// The tuples that a query takes of the cluster's. Until its real use has been seen, they include
// what it is expected to need beyond its reservation.
int64_t ChargeOf(const PlannedQuery& query);

// kResourceExhausted names the limit, and what would fit. `last_resort` is for a query that would
// be refused otherwise. `promised` tuples must stay free.
absl::Status CheckBudget(const std::vector<PlannedQuery>& queries, const Config& config,
                         bool last_resort = false, int64_t promised = 0);

inline constexpr uint32_t kNoOwner = ~0U;

// Gives each query without an owner the node with least work, of those with fewest that read the
// same packets. A new version stays with the old.
void AssignOwners(std::vector<PlannedQuery>& queries, const Config& config);

// Moves a few queries off nodes with far more than their share. Returns whether any moved.
bool Rebalance(std::vector<PlannedQuery>& queries, const Config& config);

}  // namespace needlepoint::planning
