#include "switch/catch_up.h"

#include <algorithm>

namespace needlepoint::switches {
namespace {

// Without it, a switch that only just keeps up would stay late, and miss every deadline.
constexpr double kMargin = 2;
// Of a window. The time of a shorter slice is mostly that of waking up.
constexpr int64_t kShortestTimedFraction = 200;

}  // namespace

void CatchUp::NoteSlice(Nanos span, Nanos took) {
  if (span * kShortestTimedFraction < length_) return;
  std::shift_right(costs_.begin(), costs_.end(), 1);
  costs_.front() = static_cast<double>(took) / static_cast<double>(span);
}

double CatchUp::ShareNeeded(Nanos span, Nanos within) const {
  return std::ranges::min(costs_) * static_cast<double>(span) / static_cast<double>(within);
}

bool CatchUp::ShouldGiveUp(Nanos now, Nanos read_until, Nanos end) const {
  if (now < end) return false;
  const double cost = std::ranges::min(costs_);
  const auto left = static_cast<double>(end - read_until);
  const auto late = static_cast<double>(now - end);
  const auto length = static_cast<double>(length_);
  const bool meets_deadline = late + cost * left <= length;
  const bool spares_next = late + kMargin * cost * (left + length) <= 2 * length;
  return !meets_deadline && !spares_next;
}

}  // namespace needlepoint::switches
