// Checks a source's samples against its pool, which is the number of packets that it could have
// sampled. Each sample states that, so it shows a shortfall long before slow counters do.
#pragma once

#include <algorithm>
#include <utility>

#include "sampled/audit.h"
#include "sampled/sflow_datagram.h"

namespace needlepoint::sampled {

class PoolCheck {
 public:
  PoolCheck() = default;
  PoolCheck(Nanos now, uint32_t pool) : open_{.from = now}, pool_(pool), last_pool_(pool) {}

  // `lost` is what the samples stand for that the source has lost since its last.
  std::optional<Span> Add(Nanos now, const FlowSample& sample, uint64_t lost) {
    open_.sampled += sample.one_in;
    open_.elsewhere += static_cast<int64_t>(lost);
    open_.one_in = std::max<int64_t>(open_.one_in, sample.one_in);
    // An agent may bring its pool up to date only now and then.
    if (std::exchange(last_pool_, sample.pool) == sample.pool || now - open_.from < kShortestSpan)
      return std::nullopt;
    Span span = std::exchange(open_, {.from = now, .one_in = sample.one_in});
    span.counted = static_cast<int32_t>(sample.pool - std::exchange(pool_, sample.pool));
    if (span.counted < 0 || !is_trusted_) return std::nullopt;
    const std::optional<Span> found = shortfalls_.Add(span);
    short_since_ = found ? std::min(short_since_, now) : kNever;
    return found;
  }

  Nanos short_since() const { return short_since_; }
  void Distrust() { is_trusted_ = false; }

 private:
  static constexpr Nanos kShortestSpan = 500 * kMillisecond;

  Span open_;
  uint32_t pool_ = 0;  // As `open_` began.
  uint32_t last_pool_ = 0;
  ShortfallWatch shortfalls_;
  Nanos short_since_ = kNever;
  bool is_trusted_ = true;
};

}  // namespace needlepoint::sampled
