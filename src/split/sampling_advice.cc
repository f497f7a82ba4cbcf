#include "split/sampling_advice.h"

#include <cmath>

#include "base/time_format.h"
#include "bounds/sampled_bounds.h"
#include "program/sampled_measures.h"
#include "query/rates.h"
#include "query/windows.h"
#include "split/split.h"

namespace needlepoint::split {
namespace {

// A run's bounds depend on the traffic, and on how many share the chance. These are on the safe
// side.
constexpr int64_t kSamplesInAWindow = 100'000'000;
constexpr double kSharesOfChance = 1'000;

// The lowest threshold that a run rules keys out for, in samples that each add the most.
int64_t LowestUsefulThreshold(const bounds::SampledBounds& bounds, int64_t one_in) {
  int64_t samples = 1;
  while (bounds.Most(samples * one_in / bounds::kLowestProofDivisor) > samples * one_in) ++samples;
  return (samples + 9) / 10 * 10;
}

}  // namespace

bool NeedsEveryPacket(const bounds::SplitQuery& query) {
  return std::ranges::any_of(query.leaves, [](const bounds::Leaf& leaf) {
    return leaf.kind != program::TableKind::kReduce;
  });
}

std::string AdviceOnSampling(const query::Query& written, const Topology& topology,
                             const Sampling& sampling) {
  const Split split =
      SplitAt(Depth::kAggregates, query::ForWindow(written, sampling.window_length), topology);
  if (NeedsEveryPacket(split.query)) {
    return "it counts distinct values or reads single packets, which samples bound only from "
           "below. "
           "Beside a sampled switch it can miss rows, and can rule no key out.";
  }
  const bounds::SampledBounds bounds(sampling.chance / kSharesOfChance, sampling.one_in,
                                     sampling.one_in * kSamplesInAWindow);
  const int64_t useful = LowestUsefulThreshold(bounds, sampling.one_in) * sampling.one_in;
  std::string advice;
  for (uint32_t leaf = 0; leaf < split.sources.size(); ++leaf) {
    const std::vector<program::Measure>& measures = split.sources[leaf].shape.measures;
    for (uint8_t i = 0; i < measures.size() && !split.query.leaves[leaf].bag; ++i) {
      const int64_t threshold =
          Adds(measures[i]) ? bounds::QuietBound(split.query, leaf, i).value_or(0) : 0;
      if (threshold <= 0) continue;
      const int64_t each = MostInAPacket(measures[i], program::kLongestUsualFrame);
      if (threshold / each >= useful) return "";
      if (!advice.empty()) continue;
      const double would_do = static_cast<double>(useful) * static_cast<double>(each);
      const double windows =
          std::ceil(would_do / static_cast<double>(threshold)) *
          static_cast<double>(query::PeriodOf(written, sampling.window_length).windows);
      advice = fmt::format(
          "at 1 in {}, its threshold of {} is too few samples to rule a key out, and a key is "
          "certain only from about {}. A threshold of {:.0f} would do",
          sampling.one_in, threshold, bounds.ProvedOver(threshold, each), would_do);
      if (const double length = windows * static_cast<double>(sampling.window_length);
          length <= kLongestQueryWindow)
        advice += fmt::format(", or the same rate with `every {}`",
                              FormatDuration(static_cast<Nanos>(length)));
      advice += '.';
    }
  }
  return advice;
}

}  // namespace needlepoint::split
