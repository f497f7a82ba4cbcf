#include "stream/tuple_budget.h"

#include <algorithm>
#include <utility>

namespace needlepoint::stream {
namespace {

constexpr Nanos kTenth = kSecond / 10;
constexpr size_t kMaxTenthsHeld = 36'000;
constexpr int64_t kMostHeadroomFraction = 4;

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

TupleBudget::TupleBudget(NodeClock& clock, const Timing& timing, int64_t limit)
    : clock_(clock), timing_(timing), limit_(limit), share_(limit) {}

void TupleBudget::SetHeadroom(int64_t tuples, int64_t for_digests) {
  share_ = limit_ - std::min(tuples, limit_ / kMostHeadroomFraction) - for_digests;
}

int64_t TupleBudget::Available() {
  return share_ - outstanding_ - lapsing_.At(clock_.Awake()) - recent_.At(clock_.Steady());
}

// Room that comes free can be granted only then, and is used a round trip later.
int64_t TupleBudget::Capacity(Nanos duration) {
  duration = std::max<Nanos>(duration, 0);
  const Nanos cycle = kSecond + 2 * timing_.one_way;
  const int64_t in_the_way = recent_.Outlasting(clock_.Steady() + duration % cycle);
  return std::max<int64_t>((duration / cycle + 1) * share_ - in_the_way, 0);
}

int64_t TupleBudget::FreedBetween(Nanos from, Nanos until) const {
  return recent_.Outlasting(clock_.Steady() + from) - recent_.Outlasting(clock_.Steady() + until);
}

void TupleBudget::LetLapse(int64_t tuples) {
  Release(tuples);
  lapsing_.Add(tuples, clock_.Awake() + timing_.grant_life);
}

void TupleBudget::NoteRequest(int64_t items, size_t bytes) {
  usage_.request_items += items;
  usage_.request_bytes += static_cast<int64_t>(bytes);
}

void TupleBudget::Receive(int64_t tuples, size_t bytes, int64_t granted) {
  const Nanos now = clock_.Steady();
  const Nanos whole_millisecond = (now + kMillisecond - 1) / kMillisecond * kMillisecond;
  recent_.Add(std::min(tuples, granted), whole_millisecond + kSecond);

  usage_.tuples += tuples;
  usage_.tuple_bytes += static_cast<int64_t>(bytes);
  usage_.tuples_by_tenth[clock_.Trace() / kTenth] += tuples;
  if (usage_.tuples_by_tenth.size() > kMaxTenthsHeld) {
    usage_.tuples_by_tenth.erase(usage_.tuples_by_tenth.begin());
  }
  last_second_.Add(tuples, now + kSecond);
  usage_.peak_tuples_per_second = std::max(usage_.peak_tuples_per_second, last_second_.At(now));
}

void TupleBudget::ReceiveDigests(int64_t tuples, size_t bytes, int64_t granted) {
  Receive(tuples, bytes, granted);
  usage_.digests = usage_.digests.value_or(0) + tuples;
}

protocol::UsageReport TupleBudget::TakeUsage() { return std::exchange(usage_, {}); }

}  // namespace needlepoint::stream
