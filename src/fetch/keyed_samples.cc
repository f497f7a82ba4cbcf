// What a reader does differently where some switches give estimates.
#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {
namespace {

// So that the next window's bound is seldom lower, which would take another scan.
constexpr int64_t kSampledQuietSlackDivisor = 32;

}  // namespace

// An estimate that is just within the quiet bound proves nothing, so the bound is lowered.
void KeyedReader::AllowForSampling() {
  if (!own_quiet_ || style_.top > 0 || quiet_ != style_.quiet) return;
  const std::optional<int64_t> proving = sampled_.Proving(*own_quiet_, style_.measure);
  sampled_quiet_.reset();
  if (!proving || *proving < *own_quiet_ / bounds::kLowestProofDivisor) return;
  sampled_quiet_ = *proving - *proving / kSampledQuietSlackDivisor;
  if (quiet_ <= proving) return;
  style_.quiet = sampled_quiet_;
  SetQuiet(style_.quiet);
}

bounds::Bound KeyedReader::WidenSum(const bounds::Bound& sum, const bounds::Bound& sampled,
                                    size_t measure, Assume assume) const {
  const Tally& tally = ledger_.tally();
  const auto within = [&](int64_t value) {
    return std::min<uint64_t>(std::max<int64_t>(value, 0), tally.unknown()[measure]);
  };
  Estimate estimate{tally.none(), tally.none()};
  Counts estimated = tally.none();
  estimate.seen[measure] = within(sum.low());
  estimate.unseen[measure] = within(sum.high()) - estimate.seen[measure];
  estimated[measure] = sampled.high();
  Estimate wide = sampled_.Widen(estimate, estimated, tally, /*of_many_keys=*/true);
  if (assume == Assume::kLeast) wide.unseen = estimate.unseen;
  if (const uint64_t missed = MostMissed(assume); missed > 0)
    tally.Add(wide.unseen, tally.AnyOf(missed));
  return tally.BoundOf(wide, measure);
}

Counts KeyedReader::EstimatedOf(const KeyRecord& key) const {
  const Tally& tally = ledger_.tally();
  Counts estimated = tally.none();
  for (const auto& [s, at] : key.at) {
    if (!sampled_.Has(s)) continue;
    if (!at.counted.empty()) tally.Add(estimated, at.counted);
    if (!at.spilled.empty()) tally.Add(estimated, at.spilled);
  }
  return estimated;
}

}  // namespace needlepoint::fetch
