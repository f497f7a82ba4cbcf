#include "capture/lane_lengths.h"

#include <algorithm>
#include <utility>

namespace needlepoint {
namespace {

constexpr size_t kMostListed = 64;
constexpr size_t kBins = 2'048;
constexpr uint32_t kMostCounted = 8'192;

}  // namespace

int64_t LaneLengths::Append(uint32_t length) {
  in_order_.push_back(length);
  return forgotten_ + std::ssize(in_order_) - 1;
}

std::span<const uint32_t> LaneLengths::Between(int64_t first, int64_t end) const {
  const auto at = [&](int64_t position) {
    return in_order_.begin() + std::clamp<int64_t>(position - forgotten_, 0, std::ssize(in_order_));
  };
  return {at(first), at(end)};
}

void LaneLengths::Forget() { forgotten_ += std::ssize(std::exchange(in_order_, {})); }

void LaneLengths::Count(uint32_t length) {
  if (total_ == kMostCounted) {
    total_ = 0;
    for (uint16_t& count : counts_) total_ += count /= 2;
  }
  ++total_;
  if (!counts_.empty()) {
    ++counts_[length % kBins];
    return;
  }
  first_.push_back(length);
  if (first_.size() < kMostListed) return;
  counts_.resize(kBins);
  for (const uint32_t listed : std::exchange(first_, {})) ++counts_[listed % kBins];
}

double LaneLengths::Share(LengthRange range) const {
  int64_t count = range.CountIn(first_);
  if (!counts_.empty()) {
    for (int64_t length = range.least; length <= range.most; ++length) {
      count += counts_[static_cast<size_t>(length) % kBins];
    }
  }
  return static_cast<double>(1 + count) / (1 + total_);
}

}  // namespace needlepoint
