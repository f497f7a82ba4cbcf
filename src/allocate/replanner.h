// Improves a plan from live usage and freed room, without changing what any query computes.
#pragma once

#include <atomic>
#include <optional>

#include "allocate/lending.h"
#include "allocate/resizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// Thread-safe.
class Replanner {
 public:
  Replanner(const Training& training, const Network& network);

  // `histories` has one for each query. The new plan's views have no first pins yet.
  std::optional<Allocation> Improve(const Allocation& current,
                                    const std::vector<History>& histories);

 private:
  struct Revised {
    size_t index;  // In the plan.
    Revision revision;
  };

  std::vector<Revised> Ration(std::vector<Revised> revisions, bool surges, Allocation& plan) const;
  std::vector<Revised> FindRevisions(const Allocation& plan,
                                     const std::vector<History>& histories) const;
  bool NoteSurge(const Allocation& plan, const std::vector<Revised>& revisions, Window now);
  static void SortByGrowth(Room Tap::*room, const Allocation& plan,
                           std::vector<Revised>& revisions);
  static std::vector<Revised> WithShares(std::vector<Revised> revisions, size_t count = SIZE_MAX);
  bool HasRoom(const Allocation& plan, std::vector<AllocatedQuery> queries,
               Claim claim = Claim::kGrowth) const;
  bool Fit(const Allocation& plan, const std::vector<Revised>& revisions) const;
  void ShareAmongEquals(Allocation& plan, std::vector<Revised>& revisions) const;
  void LimitTheYounger(const Allocation& plan, std::vector<Revised>& revisions) const;
  void KeepWhatFits(const Allocation& plan, std::vector<Revised>& revisions) const;
  static std::vector<AllocatedQuery> Grown(const Allocation& plan,
                                           const std::vector<Revised>& revisions, size_t count);
  bool ApplyRooms(std::vector<Revised> revisions, Allocation& plan) const;
  void ApplyReservations(std::vector<Revised> revisions, Allocation& plan) const;
  bool Refine(Allocation& plan) const;

  const Training& training_;
  const Network& network_;
  const Network with_headroom_;
  std::atomic<uint64_t> last_roster_ = 0;   // A hash of the queries that room was last sought for.
  std::atomic<Window> surge_end_ = kNever;  // When the last is no longer taken for one.
};

}  // namespace needlepoint::allocate
