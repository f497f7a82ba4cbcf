// Divides the registers. A query has its needs and what it keeps (Tap::kept; see also yielding.h).
// All else is lent, and is taken back from late queries first, and then from the youngest.
#pragma once

#include <array>
#include <optional>

#include "allocate/layout.h"

namespace needlepoint::allocate {

// What a query gets beyond this cut is only lent, or the first few would take all. Only a request
// that finds the switches nearly empty keeps more.
inline constexpr uint8_t kKeptCut = 8;
// Past this, many results are inexact. So a newcomer is then late, unless no query has more.
inline constexpr uint8_t kFairCut = 12;

// Whom a changed plan needs room for. That decides what is taken back, and what must stay free.
enum class Claim : uint8_t {
  kFirstQueries,  // Or all of them anew.
  kNewcomers,
  kLateNewcomers,  // They take only what is lent to other late queries.
  kGrowth,
  kInspections,  // Newcomers that may use the margins, and the units that others leave for them.
};

// A coarse newcomer is late.
inline bool TakesOnlyWhole(Claim claim) {
  return claim == Claim::kNewcomers || claim == Claim::kInspections;
}

class Lender {
 public:
  // For changes to that plan, which must stay as it is while room is checked. All three outlive it.
  Lender(Claim claim, const Allocation& plan, const Training& training, const Network& network);

  // Whether the switches hold the queries, once all is taken back that may be. Names the limit.
  absl::Status CheckRoom(std::vector<AllocatedQuery> queries) const;

  // Sets the plan's program and its leaves' views, taking back as little as it can. Views have no
  // first pins yet. On failure names the limit, and leaves the plan as it was.
  absl::Status LayOut(Allocation& plan) const;

 private:
  struct Step;
  std::vector<Step> StepsBack(std::vector<AllocatedQuery>& queries, Claim claim) const;
  absl::StatusOr<program::Program> Attempt(const std::vector<SharedTable>& shared,
                                           bool lends) const;
  SlotsToLeave SlotsToLeaveFor(const std::vector<SharedTable>& shared, bool lends) const;
  double ShareToLeave(const std::vector<SharedTable>& shared, const program::Program& program,
                      bool lends) const;
  // Whether they leave the room for an inspection that the plan had. It takes back what one may.
  // `shared` is of those queries.
  absl::Status CheckInspections(std::vector<AllocatedQuery>& queries,
                                const std::vector<SharedTable>& shared) const;
  bool LeavesRoomToInspect() const;
  bool HasRoomToInspect(std::vector<AllocatedQuery> queries, bool ipv6) const;
  std::vector<AllocatedQuery> KeepingLeast(std::vector<AllocatedQuery> laid_out,
                                           std::vector<AllocatedQuery> before) const;
  absl::Status LendAll(Allocation& plan) const;  // LayOut, with no regard for inspections.
  double ShareToKeep(const Tap& tap) const;

  const Claim claim_;
  const Allocation& plan_;
  const Training& training_;
  const Network& network_;
  double used_;  // Of the registers, before the change. For newcomers, without the loans.
  const bool nearly_empty_;
  const size_t tables_;
  const int64_t whole_spills_;  // Needed before the change, by the taps that need every spill.
  mutable std::array<std::optional<bool>, 2> had_room_to_inspect_;  // For IPv4 and IPv6.
  double left_by_new_tables_ = 0;                                   // Of the registers.
  uint8_t newcomer_cut_ = kDeepestCut;                              // The deepest.
};

// For a plan that has gained no query. Placement is a heuristic, so it can fail after a removal.
// The program that is in place then stays, as it serves all that is left.
void LayOutAgain(Allocation& plan, const Training& training, const Network& network);

Seniority OldestRank(const Allocation& plan);

// The cut that a newcomer starts from: that of the running query that has most.
uint8_t OpeningCut(const Allocation& plan);
// The deepest at which a query can be given a guarantee.
uint8_t FairCut(const Allocation& plan);

// Lends free registers, first to the queries that have least. Returns whether it changed any cut.
bool LendFreeRoom(Allocation& plan, const Training& training, const Network& network);

// Lets a revised query keep the same share of its new wants as it had of its old ones.
void KeepShare(AllocatedQuery& revised);

// Lowers what the query keeps by one step, down to kKeptCut. Returns whether it did.
bool KeepLess(AllocatedQuery& query);

}  // namespace needlepoint::allocate
