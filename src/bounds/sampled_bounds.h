// Bounds on counts and sums, from packets that were sampled at random.
//
// An estimate adds up the samples, each times the packets that it stands for, which are at most
// `one_in`. In units of the most that one sample can add, an estimate whose mean is m reaches k, on
// either side, with probability at most exp(-(k ln(k / m) - k + m)) (Chernoff). A key with a share
// of all the packets gets that share of the chance of failure. So the chance holds for all keys
// together, however many they are. See journal/sampled-bounds.md.
#pragma once

#include <cstdint>

namespace needlepoint::bounds {

// To prove a threshold by estimates under this part of it would take too many keys' estimates.
inline constexpr int64_t kLowestProofDivisor = 4;

class SampledBounds {
 public:
  // `packets` is the estimate of all that were sampled from. With at most that `chance`, any bound
  // on one measure fails, for any of the keys into which those packets are divided.
  SampledBounds(double chance, int64_t one_in, int64_t packets);

  // One packet adds at most `each`, which is the same for all keys. Both rise with the estimate.
  int64_t Fewest(int64_t estimate, int64_t each = 1) const;
  int64_t Most(int64_t estimate, int64_t each = 1) const;

  // The least that is proved to be over `threshold` in half of all windows.
  int64_t ProvedOver(int64_t threshold, int64_t each = 1) const;

 private:
  // The mean that is furthest from `samples` towards `limit` and still plausible, or just beyond.
  double Furthest(double samples, double limit) const;

  double one_in_;
  double exponent_;  // For a key with one packet.
};

}  // namespace needlepoint::bounds
