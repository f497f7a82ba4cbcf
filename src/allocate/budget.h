// The stream cluster's side of admission: reservations of tuples, and which node runs what.
#pragma once

#include <vector>

#include "allocate/allocation.h"
#include "config/config.h"

namespace needlepoint::allocate {

// Tuples a window.
struct Capacity {
  int64_t node = 0;      // For what one node must read alone.
  int64_t served = 0;    // That the nodes can surely take in, with one lost.
  int64_t reserved = 0;  // That, less room for surges.
  int64_t small = 0;     // That, and a little for small newcomers.
  int64_t cluster = 0;   // For all the admitted queries' demands.
  int64_t standing = 0;  // The cluster's, less a reserve for queries that expire.
  int64_t whole = 0;     // That, less what is kept for coarse queries.
};
Capacity CapacityOf(const Config& config);

// The most that the query may reserve: what the nodes take that it can be divided among.
int64_t MostTuplesOf(const AllocatedQuery& query, const Config& config);

// What queries like `newcomer` may still demand beside `queries`; below 0 if those have too much.
int64_t TuplesLeft(const std::vector<AllocatedQuery>& queries, const AllocatedQuery& newcomer,
                   const Config& config);

// Whether the queries from `first_new` on can be admitted. kResourceExhausted names the
// limit, and what would fit.
absl::Status CheckBudget(const std::vector<AllocatedQuery>& queries, size_t first_new,
                         const Config& config);

inline constexpr uint32_t kNoOwner = ~0U;

// Gives each query without an owner the node with least work, of those with fewest that read the
// same packets. A new version stays with the old.
void AssignOwners(std::vector<AllocatedQuery>& queries, const Config& config);

// Moves a few queries off nodes with far more than their share. Returns whether any moved.
bool Rebalance(std::vector<AllocatedQuery>& queries, const Config& config);

}  // namespace needlepoint::allocate
