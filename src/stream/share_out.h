// Divides a node's tuples among its runs: how many each may take in all, and who goes first.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace needlepoint::stream {

struct Claim {
  // For the whole run.
  int64_t spent = 0;
  int64_t reserved = 0;  // By the plan.
  int64_t usual = 0;     // Enough for a run like the query's recent ones.
  bool for_peer = false;
  bool hopeless = false;  // It will most likely be degraded, so it goes after the others.
  bool overdue = false;   // The next window has closed.
  bool parked = false;    // Its allowance buys nothing, so it is left to the others.

  // Just now.
  int64_t wanted = 0;  // For a round; 0 if it is not ready for one.
  int64_t least = 0;   // A smaller grant is not worth a round; at most `wanted`.
  int64_t in_flight = 0;
  bool wants_more_soon = false;
  bool slight = false;  // The round is too small to wait for other runs' later rounds.
};

// Reservations are set aside first, then what runs usually need. The rest is a pool, which brings
// the runs that have passed both up to one level. Work for peers gets what is left of it.
class Allowances {
 public:
  // `capacity` is all that the node can take in before the claims' deadlines.
  Allowances(std::span<const Claim> claims, int64_t capacity);

  // What is set aside for the claim, and not yet spent.
  int64_t Assured(size_t index) const { return assured_[index]; }
  int64_t all_assured() const { return all_assured_; }

  // All that the claim could spend if the hopeless had only their reservations.
  int64_t AheadOfTheHopeless(size_t index, int64_t capacity) const;

  // All that the claim may still spend, if the node can take in `capacity` before its deadline.
  int64_t Of(size_t index, int64_t capacity) const;

 private:
  struct Crowd {
    int64_t runs = 0;
    int64_t spent = 0;
  };

  bool OnThePool(size_t index) const { return assured_[index] == 0 && !claims_[index].parked; }

  std::span<const Claim> claims_;
  std::vector<int64_t> assured_;
  int64_t all_assured_ = 0;
  int64_t at_risk_ = 0;  // Of that: what the hopeless have beyond their reservations.
  Crowd own_;            // On the pool, like the next.
  Crowd for_peers_;
};

// The most tuples that a light run takes, on a node with this share.
constexpr int64_t LightRun(int64_t share) { return share / 4; }

// With a failed node's work, reservations can add up to more than a node can take. What light runs
// usually need is then as firm as any, and what a hopeless one has beyond that is not.
void FavourLightRuns(int64_t light, Claim& claim);

struct Supply {
  int64_t available = 0;
  int64_t upcoming = 0;  // Kept from the hopeless, for runs that have yet to begin.
  int64_t light = 0;     // A run that takes no more than this never waits for the pool's.
};

// A grant for each claim: 0, or between its `least` and `wanted`. Lighter runs go first, and room
// is left for their next rounds, so a hopeless run gets only the remainder.
std::vector<int64_t> ShareOut(std::span<const Claim> claims, const Allowances& allowances,
                              const Supply& supply);

}  // namespace needlepoint::stream
