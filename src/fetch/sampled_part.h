// The part of a view that sampled switches count. Their readings are estimates, which a ledger adds
// up like any others. This turns such a sum into bounds, once for all of those switches.
#pragma once

#include <optional>
#include <vector>

#include "bounds/sampled_bounds.h"
#include "fetch/query_run.h"
#include "fetch/tally.h"

namespace needlepoint::fetch {

class SampledPart {
 public:
  // Both must outlive it.
  SampledPart(const RunSetup& run, const program::Table& table) : run_(run), table_(table) {}

  void Absorb(uint32_t s, const program::Sampled& sampled);

  bool IsEmpty() const { return by_switch_.empty(); }
  bool Has(uint32_t s) const { return s < by_switch_.size() && by_switch_[s].has_value(); }
  const std::vector<std::optional<program::Sampled>>& by_switch() const { return by_switch_; }

  // Otherwise samples give only lower bounds, as they are read unscaled.
  bool HasEstimates() const { return !IsEmpty() && table_.kind == program::TableKind::kReduce; }

  // These need HasEstimates.
  // `estimated` is the part of `seen` that came from sampled switches.
  Estimate Widen(const Estimate& estimate, const Counts& estimated, const Tally& tally,
                 bool of_many_keys = false) const;
  // The largest estimate that proves a key to have at most `bound`, if there is one.
  std::optional<int64_t> Proving(int64_t bound, size_t measure) const;

 private:
  struct Totals {
    int64_t lost = 0;
    uint32_t longest = 0;
    std::vector<int64_t> undated;  // By measure, like the next two.
    std::vector<int64_t> all_undated;
    std::vector<bounds::SampledBounds> bounds;
  };

  const Totals& totals() const;
  int64_t Most(int64_t estimate, size_t measure, bool of_many_keys = false) const;

  const RunSetup& run_;
  const program::Table& table_;
  std::vector<std::optional<program::Sampled>> by_switch_;
  mutable std::optional<Totals> totals_;  // Unset when out of date.
};

}  // namespace needlepoint::fetch
