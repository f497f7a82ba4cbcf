#include "stream/tuple_budget.h"

#include <utility>

namespace needlepoint::stream {
namespace {

constexpr Nanos kTenth = kSecond / 10;
constexpr size_t kMaxTenthsHeld = 36'000;

}  // namespace

void SlidingSum::Add(int64_t amount, Nanos until) {
  sum_ += amount;
  if (parts_.empty() || parts_.back().until < until) parts_.push_back({.until = until});
  parts_.back().amount += amount;
}

int64_t SlidingSum::At(Nanos now) {
  for (; !parts_.empty() && parts_.front().until <= now; parts_.pop_front()) {
    sum_ -= parts_.front().amount;
  }
  return sum_;
}

int64_t SlidingSum::Outlasting(Nanos time) const {
  int64_t sum = sum_;
  for (auto part = parts_.begin(); part != parts_.end() && part->until <= time; ++part) {
    sum -= part->amount;
  }
  return sum;
}

std::optional<Nanos> SlidingSum::NextEnd() const {
  return parts_.empty() ? std::nullopt : std::optional(parts_.front().until);
}

TupleBudget::TupleBudget(NodeClock& clock, const Timing& timing, int64_t share, int64_t headroom)
    : clock_(clock), limit_(share), share_(share - headroom), span_(kSecond + 2 * timing.tick) {}

int64_t TupleBudget::Available() { return share_ - outstanding_ - recent_.At(clock_.Metered()); }

int64_t TupleBudget::Capacity(Nanos duration) {
  duration = std::max<Nanos>(duration, 0);
  const int64_t in_the_way = recent_.Outlasting(clock_.Metered() + duration % span_);
  return std::max<int64_t>((duration / span_ + 1) * share_ - in_the_way, 0);
}

// The headroom covers a second of pings. But a replay's clock stands still while nodes compute, and
// they ping by the wall clock, so any number can fall in one instant. There a message that does not
// fit is taken in later, at the cost of the runs' time.
void TupleBudget::AwaitRoom(int64_t tuples) {
  while (last_second_.At(clock_.Metered()) + tuples > limit_ && last_second_.NextEnd()) {
    clock_.SkipTo(*last_second_.NextEnd());
  }
}

void TupleBudget::Receive(int64_t tuples, size_t bytes) {
  if (clock_.unpaced()) AwaitRoom(tuples);
  const Nanos whole_millisecond = (clock_.Metered() / kMillisecond + 1) * kMillisecond;
  recent_.Add(tuples, whole_millisecond + span_);

  usage_.tuples += tuples;
  usage_.tuple_bytes += static_cast<int64_t>(bytes);
  usage_.tuples_by_tenth[clock_.Trace() / kTenth] += tuples;
  if (usage_.tuples_by_tenth.size() > kMaxTenthsHeld) {
    usage_.tuples_by_tenth.erase(usage_.tuples_by_tenth.begin());
  }
  const Nanos now = clock_.Metered();
  last_second_.Add(tuples, now + kSecond);
  usage_.peak_tuples_per_second = std::max(usage_.peak_tuples_per_second, last_second_.At(now));
}

messages::UsageReport TupleBudget::TakeUsage() { return std::exchange(usage_, {}); }

}  // namespace needlepoint::stream
