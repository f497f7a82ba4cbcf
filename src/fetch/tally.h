// Arithmetic on a table's counters.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "bounds/expression.h"
#include "program/readout.h"

namespace needlepoint::fetch {

using program::Counts;

// A key's packets, in two parts. In either, a count of 0 means none at all.
struct Estimate {
  Counts seen;    // Certainly the key's.
  Counts unseen;  // The most that may be its as well; for a min, the least.
};

// A total over switches from which one switch's part can be taken out again. A min or a max cannot
// be, and stays as the looser bound.
struct RunningTotal {
  absl::InlinedVector<bounds::Wide, 2> sums;
  Counts extremes;
};

// Counts and sums stop at their ceilings, which then mean "unknown".
class Tally {
 public:
  Tally(const std::vector<program::Measure>& measures, uint8_t cutoff_measure,
        bounds::Ceilings ceilings);

  const Counts& none() const { return none_; }
  const Counts& unknown() const { return unknown_; }

  // What an entry can hold if it is not over `cutoff`, in a region that samples by `shift`.
  Counts Under(uint64_t cutoff, int shift) const;
  uint64_t Under(uint64_t cutoff, int shift, size_t measure) const {
    if (cutoff == 0 || (cutoff_measure_ == 0 && cutoff >> shift == 0)) return none_[measure];
    if (measure != cutoff_measure_ || cutoff == program::kUnbounded) return unknown_[measure];
    return std::min(cutoff >> shift, unknown_[measure]);
  }

  // What that many packets can hold, whatever they are.
  Counts AnyOf(uint64_t packets) const;

  // A switch's reading, made safe to compute with.
  Counts Read(const Counts& counts) const;

  bool IsNone(const Counts& counts) const;   // Whether it certainly has no packet.
  bool IsPlain(const Counts& counts) const;  // Whether it has a packet, and Read changes nothing.

  void Add(std::span<uint64_t> total, std::span<const uint64_t> more) const;
  void Remove(Counts& total, const Counts& part) const;    // `part` is certainly within `total`.
  void Loosen(Counts& bound, const Counts& other) const;   // To hold whichever is true.
  void Tighten(Counts& bound, const Counts& other) const;  // Both are true.

  RunningTotal Zero() const { return {decltype(RunningTotal::sums)(none_.size()), none_}; }
  void Add(RunningTotal& total, const Counts& part) const;
  void Remove(RunningTotal& total, const Counts& part) const;
  // Replaces one part, which was Under(from), with Under(to).
  void MoveCutoff(RunningTotal& total, uint64_t from, uint64_t to, int shift) const;
  Counts Total(const RunningTotal& total) const;

  // The measure's value, given that the key has a packet.
  bounds::Bound BoundOf(const Estimate& estimate, size_t measure) const;

 private:
  bool Adds(size_t measure) const { return folds_[measure] <= query::Fold::kSum; }

  absl::InlinedVector<query::Fold, 4> folds_;
  uint8_t cutoff_measure_;
  Counts none_;
  Counts unknown_;
  Counts ceilings_;
  Counts most_in_a_packet_;
};

}  // namespace needlepoint::fetch
