// Divides a node's tuples among its runs: how many each may take in all, and who goes first.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace needlepoint::stream {

// Amounts are in tuples.
struct Claim {
  int64_t need = 0;      // What this run still takes to be exact.
  int64_t reserved = 0;  // What is left of its reservation,
  int64_t usual = 0;     // and of enough for a run like the last, if that was not throttled.
  int64_t spent = 0;
  int64_t capacity = 0;                // All that the node can take in before the run has to end,
  int64_t naming_capacity = capacity;  // and if it does not finish.

  // These are of the whole result, so that all nodes rank its parts alike.
  int64_t price = spent + need;
  double part = 1;        // That this run is of it.
  int64_t worth = 1;      // Of its being exact.
  int64_t rows = 0;       // That it is expected to name.
  bool may_name = false;  // It has a use for tuples even if it cannot finish.
  bool is_extra = false;  // It runs beside a fallback, or its result is late in any case.
  bool late = false;      // Its query came to a full cluster.
  bool inspects = false;  // It is of `needlepoint inspect`.
  bool shares = false;    // Its rounds also read for others, so they are larger than its need.

  bool looks = false;  // Its price is a guess, which one round is to check.
  uint32_t turn = 0;   // Among runs that name keys at the same price, the lowest goes first.

  int64_t round = 0;    // What its next round books; 0 if it is not ready for one.
  int64_t least = 0;    // A smaller grant is not worth a round.
  bool queues = false;  // If it finishes, its answers can wait for room at the switches.
  // Of a round that has begun: what has credit, and what waits for it.
  int64_t in_flight = 0;
  int64_t waiting = 0;
};

struct Supply {
  int64_t available = 0;
  int64_t placing = 0;  // Of that, for placing parts. Light and assured runs may take half of it.
  int64_t part_size = 1;
  int64_t small_round = 0;  // One of this size takes even room that is held for others.
  // Of the last second before a close. Late runs leave it for a surge in the next window.
  int64_t for_surge = 0;
  bool closing = false;  // That second has begun.
};

struct Ration {
  bool finishes = false;             // Its whole need is met.
  int64_t allowance = 0;             // All that it may still spend.
  int64_t rank = 0;                  // In time. The lowest goes first.
  int64_t grant = 0;                 // For now: 0, or from its `least` up to its `round`.
  int64_t leave_free = 0;            // Of the budget, for the later rounds of those before it.
  int64_t leave_from_surprises = 0;  // See Account.
};

// Each run bids for steps: to finish, or to name more of its keys. Steps within a reservation are
// taken first, then those that finish a light or steady result, and then the others, each kind by
// its price for its worth and as far as it fits. Late runs get only what would be left if all the
// others finished. journal/rounds.md weighs the worths.
std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply);

}  // namespace needlepoint::stream
