// The fixed order in which nodes stand in for a query's owner.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/hash.h"
#include "plan/plan.h"

namespace needlepoint::stream {

// Up to this turn, a node checks on a query in every window. The rest look only after an audit.
inline constexpr uint32_t kNearRank = 3;
inline constexpr uint32_t kNoRank = ~uint32_t{0};  // Of a node that is not in line.

// The owner has rank 0. The others follow in a ring from a place that the query's name picks, so
// one node's queries go to many. That place is outside the owner's zone, if any is.
class Succession {
 public:
  using Nodes = std::shared_ptr<const std::vector<uint32_t>>;

  // `nodes` are in order, and there is at least one. If the owner has left, the name picks another.
  Succession(const plan::PlannedQuery& query, Nodes nodes, const plan::Members& members = {})
      : nodes_(std::move(nodes)),
        owner_(std::ranges::binary_search(*nodes_, query.owner) ? PlaceOf(query.owner)
                                                                : HashBytes(query.name) % size()),
        skip_(ChooseSkip(HashBytes(query.name), members)) {}

  const std::vector<uint32_t>& nodes() const { return *nodes_; }
  uint32_t size() const { return nodes_->size(); }

  uint32_t NodeAt(uint32_t rank) const {
    if (rank == 0) return nodes()[owner_];
    return nodes()[(owner_ + 1 + (skip_ + rank - 1) % (size() - 1)) % size()];
  }

  uint32_t RankOf(uint32_t node) const {
    const uint32_t place = PlaceOf(node);
    if (place == size() || nodes()[place] != node) return kNoRank;
    if (place == owner_) return 0;
    const uint32_t after_owner = (place + size() - owner_ - 1) % size();
    return 1 + (after_owner + size() - 1 - skip_) % (size() - 1);
  }

  // The rank, but for the successors before it that are `failed`.
  uint32_t TurnOf(uint32_t rank, std::span<const uint32_t> failed) const {
    if (rank == kNoRank) return kNoRank;
    return rank - std::ranges::count_if(failed, [&](uint32_t node) {
             return RankOf(node) > 0 && RankOf(node) < rank;
           });
  }

 private:
  uint32_t ChooseSkip(uint64_t hash, const plan::Members& members) const {
    const auto zone_at = [&](uint32_t place) { return members.ZoneOf(nodes()[place % size()]); };
    std::vector<uint32_t> outside;
    for (uint32_t skip = 0; skip + 1 < size() && !zone_at(owner_).empty(); ++skip) {
      if (zone_at(owner_ + 1 + skip) != zone_at(owner_)) outside.push_back(skip);
    }
    if (!outside.empty()) return outside[hash % outside.size()];
    return size() > 1 ? hash % (size() - 1) : 0;
  }

  uint32_t PlaceOf(uint32_t node) const {
    return std::ranges::lower_bound(nodes(), node) - nodes().begin();
  }

  Nodes nodes_;
  uint32_t owner_;
  uint32_t skip_;
};

}  // namespace needlepoint::stream
