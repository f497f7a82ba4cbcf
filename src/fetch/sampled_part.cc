#include "fetch/sampled_part.h"

#include <algorithm>
#include <bit>

#include "program/sampled_measures.h"

namespace needlepoint::fetch {
namespace {

// A sum is bounded by the rung at or over the longest sample. Which that is depends on the samples,
// so each rung gets a share of the chance, and another for the packets that are longer still.
constexpr uint32_t kLowestRung = 96;
constexpr double kRungShares = 2 * 26;

constexpr double kPassesOfARun = 2;  // See second_pass.h.

uint32_t RungOver(uint32_t length) {
  const uint64_t rung = std::bit_ceil((uint64_t{length} + kLowestRung - 1) / kLowestRung);
  return std::min<uint64_t>(rung * kLowestRung, ~0U);
}

int64_t AtMostMaxSum(bounds::Wide value) {
  return static_cast<int64_t>(std::min<bounds::Wide>(value, bounds::kMaxSum));
}

// A result rests on the bounds of each leaf, in its own window and in all that `earlier` reads.
double ChanceOfLeaf(const RunSetup& run) {
  const bounds::SplitQuery& query = *run.layouts[0].query;
  const double windows =
      query::UsesEarlier(query.steps) ? 1 + static_cast<double>(WindowsKept(query)) : 1;
  return run.sampling_chance / kPassesOfARun / windows / static_cast<double>(query.leaves.size());
}

}  // namespace

void SampledPart::Absorb(uint32_t s, const program::Sampled& sampled) {
  if (s >= by_switch_.size()) by_switch_.resize(s + 1);
  if (by_switch_[s] == sampled) return;
  by_switch_[s] = sampled;
  totals_.reset();
}

const SampledPart::Totals& SampledPart::totals() const {
  if (totals_) return *totals_;
  const size_t measures = table_.measures.size();
  Totals all{.undated = std::vector<int64_t>(measures),
             .all_undated = std::vector<int64_t>(measures)};
  int64_t one_in = 1;
  int64_t packets = 0;
  for (const std::optional<program::Sampled>& one : by_switch_) {
    if (!one) continue;
    one_in = std::max<int64_t>(one_in, one->one_in);
    packets = AtMostMaxSum(bounds::Wide{packets} + one->packets + one->lost);
    all.lost = AtMostMaxSum(bounds::Wide{all.lost} + one->lost);
    all.longest = std::max(all.longest, one->longest);
    for (size_t i = 0; i < std::min(measures, one->undated.size()); ++i) {
      all.undated[i] = AtMostMaxSum(bounds::Wide{all.undated[i]} + one->undated[i]);
      const bool has_sum = measures + i < one->undated.size();  // Release 0.8.0 gives none.
      all.all_undated[i] = AtMostMaxSum(bounds::Wide{all.all_undated[i]} +
                                        (has_sum ? one->undated[measures + i] : bounds::kMaxSum));
    }
  }
  const double chance = ChanceOfLeaf(run_) / static_cast<double>(measures);
  for (const program::Measure& measure : table_.measures) {
    all.bounds.emplace_back(measure.fold == query::Fold::kCount ? chance : chance / kRungShares,
                            one_in, packets);
  }
  return totals_.emplace(std::move(all));
}

// A packet that is longer than any sample is rare, or it would have been sampled.
int64_t SampledPart::Most(int64_t estimate, size_t measure, bool of_many_keys) const {
  const Totals& all = totals();
  const bounds::SampledBounds& bounds = all.bounds[measure];
  const int64_t undated = (of_many_keys ? all.all_undated : all.undated)[measure];
  const auto with_each_up_to = [&](int64_t each) {
    return bounds.Most(AtMostMaxSum(bounds::Wide{all.lost} * each + estimate + undated), each);
  };
  const uint32_t rung = RungOver(all.longest);
  const int64_t usual = MostInAPacket(table_.measures[measure], rung);
  const int64_t any =
      MostInAPacket(table_.measures[measure],
                    all.longest > program::kLongestUsualFrame ? rung : program::kLongestUsualFrame);
  if (usual >= any) return with_each_up_to(any);
  const bounds::Wide longer = bounds::Wide{bounds.Most(all.lost)} * (any - usual);
  return std::min(with_each_up_to(any), AtMostMaxSum(with_each_up_to(usual) + longer));
}

// What is unseen is taken to be an estimate too, which allows for more than if it were exact.
Estimate SampledPart::Widen(const Estimate& estimate, const Counts& estimated, const Tally& tally,
                            bool of_many_keys) const {
  Estimate wide{estimate.seen, tally.unknown()};
  for (size_t i = 0; i < wide.seen.size(); ++i) {
    if (!Adds(table_.measures[i])) continue;
    const auto sampled = static_cast<int64_t>(std::min(estimated[i], estimate.seen[i]));
    const int64_t each = MostInAPacket(table_.measures[i], RungOver(totals().longest));
    const int64_t fewest = totals().bounds[i].Fewest(sampled, each);
    wide.seen[i] -= sampled - fewest;
    const int64_t most =
        Most(AtMostMaxSum(bounds::Wide{sampled} + estimate.unseen[i]), i, of_many_keys);
    if (estimate.seen[i] < tally.unknown()[i])
      wide.unseen[i] = std::min<uint64_t>(most - fewest, wide.unseen[i]);
  }
  return wide;
}

std::optional<int64_t> SampledPart::Proving(int64_t bound, size_t measure) const {
  if (Most(0, measure) > bound) return std::nullopt;
  int64_t low = 0;
  for (int64_t high = bound; low < high;) {
    const int64_t middle = high - (high - low) / 2;
    if (Most(middle, measure) <= bound) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

}  // namespace needlepoint::fetch
