#include "fetch/sampling.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "bounds/bound.h"

namespace needlepoint::fetch {
namespace {

bool IsPlausible(int64_t elements, int64_t sampled, double shift) {
  const auto n = static_cast<double>(elements);
  const auto k = static_cast<double>(sampled);
  const double mean = n / std::exp2(shift);
  const double kept = k > 0 ? k * std::log(k / mean) : 0;
  const double dropped = n > k ? (n - k) * std::log1p((mean - k) / (n - mean)) : 0;
  return kept + dropped < kSamplingExponent - std::log(std::max(n, 1.0));
}

// The first number in [low, high) that fails the test, which all before it pass; or `high`.
int64_t FirstFailing(int64_t low, int64_t high, const auto& test) {
  while (low < high) {
    const int64_t middle = low + (high - low) / 2;
    if (test(middle)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

int64_t Scaled(int64_t count, double shift) {
  return static_cast<int64_t>(std::min(static_cast<double>(count) * std::exp2(shift),
                                       static_cast<double>(bounds::kMaxPacketsPerWindow)));
}

}  // namespace

int64_t FewestElements(int64_t sampled, int shift) {
  if (shift == 0) return sampled;
  return FirstFailing(sampled, Scaled(sampled, shift),
                      [&](int64_t n) { return !IsPlausible(n, sampled, shift); });
}

int64_t MostElements(int64_t sampled, double shift) {
  if (shift == 0) return sampled;
  return FirstFailing(Scaled(sampled, shift), bounds::kMaxPacketsPerWindow,
                      [&](int64_t n) { return IsPlausible(n, sampled, shift); });
}

int64_t SampledProvingAtMost(int64_t elements, double shift) {
  if (shift == 0) return std::max<int64_t>(elements, -1);
  return FirstFailing(0, Scaled(elements, -shift) + 1,
                      [&](int64_t k) { return MostElements(k, shift) <= elements; }) -
         1;
}

// It is a search within a search, and a run asks the same for every key and switch.
int64_t SampledProvingMoreThan(int64_t elements, int shift) {
  constexpr size_t kMostRemembered = 4'096;
  thread_local absl::flat_hash_map<std::pair<int64_t, int>, int64_t> remembered;
  if (remembered.size() == kMostRemembered) remembered.clear();
  const auto [answer, is_new] = remembered.try_emplace({elements, shift});
  if (is_new) {
    answer->second = FirstFailing(elements >> shift, elements + 1,
                                  [&](int64_t k) { return FewestElements(k, shift) <= elements; });
  }
  return answer->second;
}

}  // namespace needlepoint::fetch
