// Improves a plan from live usage and freed room, without changing what any query computes.
#pragma once

#include <atomic>
#include <optional>

#include "planning/margin.h"
#include "planning/resizing.h"
#include "planning/training.h"

namespace needlepoint::planning {

// Thread-safe.
class Replanner {
 public:
  Replanner(const Training& training, const Network& network);

  // `histories` has one for each query. The new plan's views have no first pins yet.
  std::optional<Plan> Improve(const Plan& current, const std::vector<History>& histories);

 private:
  struct Revised {
    size_t index;  // In the plan.
    Revision revision;
  };

  std::vector<Revised> FindRevisions(const Plan& plan, const std::vector<History>& histories) const;
  bool NoteSurge(const Plan& plan, const std::vector<Revised>& revisions, Window now);
  static void SortByGrowth(Room Tap::*room, const Plan& plan, std::vector<Revised>& revisions);
  static std::vector<Revised> WithShares(std::vector<Revised> revisions, size_t count = SIZE_MAX);
  bool HasRoom(const Plan& plan, const std::vector<PlannedQuery>& queries, uint8_t cut,
               Margin::Use use = Margin::Use::kGrowth) const;
  bool Fit(const Plan& plan, const std::vector<Revised>& revisions) const;
  void MakeRoomForFirst(Plan& plan, std::vector<Revised>& revisions) const;
  void KeepHarmless(const Plan& plan, uint8_t cut, std::vector<Revised>& revisions,
                    Margin::Use use = Margin::Use::kGrowth) const;
  void LimitLate(const Plan& plan, std::vector<Revised>& revisions) const;
  std::optional<Plan> WithRevisions(const Plan& current, const std::vector<Revised>& revisions,
                                    bool calm) const;
  static std::vector<PlannedQuery> Grown(const Plan& plan, const std::vector<Revised>& revisions,
                                         size_t count);
  bool ApplyRooms(std::vector<Revised> revisions, Plan& plan) const;
  void ApplyReservations(std::vector<Revised> revisions, Plan& plan) const;
  bool Refine(Plan& plan) const;

  const Training& training_;
  const Network& network_;
  const Network with_headroom_;
  std::atomic<uint64_t> last_roster_ = 0;   // A hash of the queries that room was last sought for.
  std::atomic<Window> surge_end_ = kNever;  // When the last is no longer taken for one.
};

}  // namespace needlepoint::planning
