// Names thousands of keys whose counts are sampled, without listing or reading any. Spills carry
// their keys, so a very thin sample of the whole view shows which are heavy. For each of those the
// sample is then doubled, until it proves the count or shows that it will not.
#pragma once

#include <functional>
#include <vector>

#include "dataflow/ledger.h"
#include "dataflow/round_builder.h"

namespace needlepoint::dataflow {

class Trawl {
 public:
  // The arguments are a reader's, and outlive it.
  Trawl(Ledger& ledger, const pipeline::Ask& blank, const std::vector<uint32_t>& askable)
      : ledger_(ledger), blank_(blank), askable_(askable) {}

  // Whether the switches keep a sample of the view that a surge leaves whole.
  bool Suits(int64_t quiet) const;

  // Asks for the first sample. `volume_at` gives a switch's pairs, unsampled.
  void Cast(int64_t quiet, const std::function<uint64_t(uint32_t)>& volume_at, RoundBuilder& round);
  bool IsCast() const { return shift_ > 0; }

  // Gives a skim to each key that the first sample shows to be heavy.
  void SortCatch();

  // Whether those are so many that they are left to the next two.
  bool IsFull() const;
  bool IsWorthDeepening(const KeyRecord& key) const;
  void Deepen(KeyRecord& key, RoundBuilder& round) const;

 private:
  int ThinnestShift() const;

  Ledger& ledger_;
  const pipeline::Ask& blank_;
  const std::vector<uint32_t>& askable_;
  int64_t quiet_ = 0;
  int shift_ = 0;  // Of the first sample.
  int64_t caught_ = 0;
};

}  // namespace needlepoint::dataflow
