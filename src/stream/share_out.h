// Divides the tuples that are available now among the runs that want a round.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace needlepoint::stream {

struct Claim {
  int64_t wanted = 0;
  int64_t least = 0;     // A smaller grant is not worth a round; at most `wanted`.
  int64_t reserved = 0;  // What is left of the run's reservation.
};

struct Supply {
  int64_t available = 0;
  int64_t reserved_elsewhere = 0;  // For runs that want nothing just now, or have yet to begin.
  int64_t rivals_elsewhere = 0;    // How many of those live off the pool.
};

// A grant for each claim, 0 or between its `least` and `wanted`. Reservations come first, and the
// rest is split evenly. When there is too little for all, earlier claims are served.
std::vector<int64_t> ShareOut(std::span<const Claim> claims, const Supply& supply);

}  // namespace needlepoint::stream
