// The tuples that a planner may take from recordings, for all its questions together.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "base/time.h"

namespace needlepoint::past {

// The last second's tuples and the open credits never exceed `per_second`.
class Allowance {
 public:
  explicit Allowance(std::function<int64_t()> per_second) : per_second_(std::move(per_second)) {}

  int64_t PerSecond() const { return per_second_(); }

  int64_t Held(Nanos now) {
    for (; !spent_.empty() && spent_.front().first <= now - kSecond; spent_.pop_front())
      held_ -= spent_.front().second;
    return held_;
  }

  void Grant(int64_t credit) { held_ += credit; }

  // Ends a credit, of which so many tuples have come.
  void Settle(int64_t credit, int64_t tuples, Nanos now) {
    held_ += tuples - credit;
    if (tuples > 0) spent_.emplace_back(now, tuples);
  }

 private:
  const std::function<int64_t()> per_second_;
  std::deque<std::pair<Nanos, int64_t>> spent_;
  int64_t held_ = 0;
};

}  // namespace needlepoint::past
