// Divides a node's tuples among its runs: how many each may take in all, and who goes first.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace needlepoint::stream {

// All in tuples.
struct Claim {
  int64_t price = 0;     // Of the whole result, so that all nodes rank it alike.
  int64_t need = 0;      // What this run still takes to be exact.
  int64_t reserved = 0;  // What is left of its reservation.
  int64_t capacity = 0;  // All that the node can take in before the run's deadline.

  int64_t round = 0;  // What its next round books; 0 if it is not ready for one.
  int64_t least = 0;  // A smaller grant is not worth a round.
  int64_t in_flight = 0;
};

struct Supply {
  int64_t available = 0;
  int64_t kept = 0;       // Of that, from runs that cannot finish.
  int64_t most_held = 0;  // For one run's later rounds.
};

struct Ration {
  bool finishes = false;  // Its whole need is met.
  int64_t allowance = 0;  // All that it may still spend.
  int64_t grant = 0;      // For now: 0, or from its `least` up to its `round`.
  int64_t spare = 0;      // Its part of half of what is available and not granted.
};

// Reservations come first. The rest finishes whole results, the cheapest first, and what is then
// left is shared by the runs that cannot finish, so that they name what they can.
std::vector<Ration> Schedule(std::span<const Claim> claims, const Supply& supply);

}  // namespace needlepoint::stream
