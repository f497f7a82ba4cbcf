// The stream cluster's side of admission: reservations of tuples, and which node runs what.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <string>
#include <vector>

#include "allocate/allocation.h"
#include "allocate/sizing.h"
#include "config/config.h"

namespace needlepoint::allocate {

// Tuples a window.
struct Capacity {
  int64_t node = 0;      // For what one node must read alone.
  int64_t reserved = 0;  // It leaves room for surges.
  int64_t admitted = 0;  // For the demands of all standing queries, and again of all that expire.
  int64_t margin = 0;    // What a large newcomer leaves of either.
};
Capacity CapacityOf(const Config& config);

// What the nodes can surely take in for their runs in a window, with the spare ones lost.
int64_t ServedTuples(const Config& config, int64_t switches);
int64_t ServedTuples(const Network& network);

// The most that the query may reserve: what the nodes take that it can be divided among.
int64_t MostTuplesOf(const AllocatedQuery& query, const Config& config);
absl::Status CheckDivisible(const AllocatedQuery& query, const Config& config);

// What is left of some tuples. Two versions never run at once, so a name holds the larger's.
class Ledger {
 public:
  Ledger(int64_t capacity, int64_t margin) : left_(capacity), margin_(margin) {}
  // Late queries do not count, nor those that were admitted after `last`.
  static Ledger OfReservations(const std::vector<AllocatedQuery>& queries, const Network& network,
                               int64_t last = std::numeric_limits<int64_t>::max());
  // Of all that the nodes can serve. Past that, some query's reservation would be withheld.
  static Ledger OfGuarantees(const std::vector<AllocatedQuery>& queries, const Network& network);
  // Reservations grow only so far, so this also holds what whole queries take beyond them.
  static Ledger OfUsage(const std::vector<AllocatedQuery>& queries, const Network& network);
  // Of the queries that expire, or of the standing ones.
  static Ledger OfDemands(const std::vector<AllocatedQuery>& queries, bool expiring,
                          const Config& config);

  // kResourceExhausted says what would fit. A coarse form may use the margin.
  absl::Status Check(const std::string& name, int64_t tuples, bool coarse = false) const;
  void Hold(const std::string& name, int64_t tuples);
  absl::Status Take(const std::string& name, int64_t tuples);  // Holds them if they pass Check.

  int64_t left() const { return left_; }

 private:
  absl::flat_hash_map<std::string, int64_t> held_;
  int64_t left_;
  int64_t margin_;
};

inline constexpr uint32_t kNoOwner = ~0U;

// Gives each query without an owner the node with least work, of those with fewest that read the
// same packets. A new version stays with the old.
void AssignOwners(std::vector<AllocatedQuery>& queries, const Config& config);

// Moves a few queries off nodes with far more than their share. Returns whether any moved.
bool Rebalance(std::vector<AllocatedQuery>& queries, const Config& config);

}  // namespace needlepoint::allocate
