#include "reference/trial_shares.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::reference {
namespace {

constexpr double kFirstSights = 0.9;  // Of the rows tried. The others find their bits already set.
constexpr double kDeviations = 3;     // So that a sample seldom overstates a key by more.

}  // namespace

TrialShares::TrialShares(const KeyCells::SampleSizes& sampled, std::span<const int64_t> tests)
    : shares_(kCells, ShareFor(0, tests)) {
  for (const auto& [key_hash, size] : sampled) shares_[key_hash % kCells] = 0;
  for (const auto& [key_hash, size] : sampled) {
    uint8_t& share = shares_[key_hash % kCells];
    share = std::max(share, ShareFor(size, tests));
  }
  for (const auto& [key_hash, size] : sampled) {
    rows_ += size * KeyCells::kRowsPerSampledRow * shares_[key_hash % kCells] / kWhole;
  }
}

uint8_t TrialShares::ShareFor(size_t sampled, std::span<const int64_t> tests) {
  const auto size = static_cast<double>(sampled);
  const double most = (size + std::sqrt(size) + 2) * KeyCells::kRowsPerSampledRow;
  const double least = (size - kDeviations * std::sqrt(size)) * KeyCells::kRowsPerSampledRow;
  double needed = 0;
  for (const int64_t test : tests) {
    const double over = static_cast<double>(test) + 1;
    if (over <= most) needed = std::max(needed, over / kFirstSights);
  }
  if (needed == 0) return 0;
  return needed >= least ? kWhole : static_cast<uint8_t>(std::ceil(kWhole * needed / least));
}

}  // namespace needlepoint::reference
