// Compares a count of packets, such as a port's counters or a source's pool, with the samples that
// were taken from them. A difference within the sampling noise does not show.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace needlepoint::sampled {

// Between two readings of a count. All but `counted` and `refused` are estimates.
struct Span {
  Span& operator+=(const Span& later);
  friend Span operator+(Span earlier, const Span& later) { return earlier += later; }

  // Whether chance cannot explain that the samples are so few.
  bool FallsShort() const;
  // Or that so many of them were taken.
  bool IsExceededBy(int64_t estimate) const;
  // The most packets that it lacks.
  uint64_t MostMissed() const;

  Nanos from = kNever;
  int64_t counted = 0;
  int64_t refused = 0;  // Packets that the count may leave out, and the sampler not.
  int64_t sampled = 0;
  int64_t unclear = 0;    // Of `sampled`: what may have been taken as it left.
  int64_t elsewhere = 0;  // Samples that were lost, or that stand under another port.
  int64_t one_in = 1;
  int64_t hairpins = 0;  // Of `unclear`: what came and left by one port.
};

// Finds too few samples, in one span or spread over several.
class ShortfallWatch {
 public:
  // If that span falls short, gives it with the earlier ones that have only now been found to.
  std::optional<Span> Add(const Span& span);

 private:
  Span last_;
  Span run_;  // The latest spans, for as long as they lack some samples together.
  Span before_run_;
  std::optional<Span> found_;  // While that shortfall goes on.
};

// Finds too many samples. Counters that are some seconds old make any surge look like that at
// first, so it must last.
class ExcessWatch {
 public:
  // Gives the latest spans that have too many, if that one is among them.
  std::optional<Span> Add(const Span& span);

  // Whether the last span had too many, and it is too early to tell why.
  bool IsInDoubt() const { return is_in_doubt_; }
  Nanos since() const { return since_; }

 private:
  Nanos since_ = kNever;  // Each span from then on has had more than its count.
  Span run_;
  bool is_in_doubt_ = false;
};

}  // namespace needlepoint::sampled
