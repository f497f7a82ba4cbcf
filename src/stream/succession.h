// The fixed order in which nodes stand in for a query's owner.
#pragma once

#include <cstdint>

#include "base/hash.h"
#include "planning/plan.h"

namespace needlepoint::stream {

// The owner has rank 0. The others follow in a ring from a place that the query's name picks, so
// one node's queries go to many.
class Succession {
 public:
  Succession(const planning::PlannedQuery& query, uint32_t nodes)
      : nodes_(nodes),
        owner_(query.owner % nodes),
        skip_(nodes > 1 ? HashBytes(query.name) % (nodes - 1) : 0) {}

  uint32_t NodeAt(uint32_t rank) const {
    return rank == 0 ? owner_ : (owner_ + 1 + (skip_ + rank - 1) % (nodes_ - 1)) % nodes_;
  }

  uint32_t RankOf(uint32_t node) const {
    if (node == owner_) return 0;
    const uint32_t place = (node + nodes_ - owner_ - 1) % nodes_;
    return 1 + (place + nodes_ - 1 - skip_) % (nodes_ - 1);
  }

 private:
  uint32_t nodes_;
  uint32_t owner_;
  uint32_t skip_;
};

// Up to this rank, a node checks on a query in every window. The rest look less often.
inline constexpr uint32_t kNearRank = 3;

}  // namespace needlepoint::stream
