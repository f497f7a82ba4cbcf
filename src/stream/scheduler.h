// Divides a node's tuples among its runs: how many each may take in all, and who goes first.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace needlepoint::stream {

// A result is light if it takes no more than so many times Supply::most_held.
inline constexpr int64_t kLightRuns = 5;
// A dearer one gets so many times that before any other dear one gets more.
inline constexpr int64_t kFairRuns = 4;

constexpr bool IsLight(int64_t price, int64_t handicap, int64_t most_held) {
  return handicap == 0 && price <= kLightRuns * most_held;
}

// All in tuples.
struct Claim {
  int64_t price = 0;     // Of the whole result, so that all nodes rank it alike.
  int64_t need = 0;      // What this run still takes to be exact.
  int64_t reserved = 0;  // What is left of its reservation.
  int64_t capacity = 0;  // All that the node can take in before the run's deadline.

  int64_t round = 0;  // What its next round books; 0 if it is not ready for one.
  int64_t least = 0;  // A smaller grant is not worth a round.
  int64_t in_flight = 0;
  int64_t usual = 0;   // What is left of enough for a run like the last, if that was exact.
  bool looks = false;  // `naming` is only for a first look, which goes early.
  int64_t naming = 0;  // What is likely to name its keys, if it cannot be exact.

  int64_t had = 0;        // What counts as spent on it.
  int64_t fair_part = 0;  // What is left of its part of kFairRuns.

  bool begun = false;
  bool fruitless = false;  // Its last result was throttled, and had too few rows for its tuples.
  int64_t opening = 0;     // It begins only when so much is available.
  int64_t handicap = 0;    // See protocol::Priority, as for the next.
  bool all_or_nothing = false;
  bool late = false;  // Its query came to a full cluster.
};

struct Supply {
  int64_t available = 0;
  int64_t placing = 0;    // Of that, for placing parts. Light results may take half of it.
  int64_t kept = 0;       // And further, from runs that cannot finish.
  int64_t most_held = 0;  // For one run's later rounds.
};

struct Ration {
  bool finishes = false;  // Its whole need is met.
  bool assured = false;   // That is within its reservation or its usual needs.
  int64_t held = 0;       // For its later rounds.
  int64_t allowance = 0;  // All that it may still spend.
  int64_t grant = 0;      // For now: 0, or from its `least` up to its `round`.
};

// Runs that fit in their reservations come first, then light results, then runs that need no more
// than they usually do, then each other run's fair part. The rest goes to the cheapest first: to
// finish a whole result, or to name the keys of one that is far dearer. Runs with a handicap come
// last. Late runs change no other's ration: they share, in the same order, what would be left if
// all the others finished.
std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply);

}  // namespace needlepoint::stream
