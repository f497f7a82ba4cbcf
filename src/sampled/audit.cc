#include "sampled/audit.h"

#include <algorithm>
#include <utility>

#include "bounds/sampled_bounds.h"

namespace needlepoint::sampled {
namespace {

constexpr double kChanceOfFalseFinding = 1e-6;
// That a span lacks more than its shortfall is taken to be. It is far below any result's chance.
constexpr double kChanceOfLargerShortfall = 1e-32;
// Counters and samplers do not see quite the same packets. Spans that differ by less than these
// parts are not added up.
constexpr int64_t kUsualLackDivisor = 20;
constexpr int64_t kUsualExcessDivisor = 4;
// A shortfall goes on while spans lack this much of what it did. Noise alone must not prolong it.
constexpr double kLastingPartOfLack = 1.0 / 3;
constexpr Nanos kOldestCounters = 2 * kSecond;

bool LacksSome(const Span& span) {
  const int64_t known = span.sampled + span.elsewhere;
  return span.counted > known + known / kUsualLackDivisor;
}

// Only for a span that lacks some.
double PartLacked(const Span& span) {
  return 1 - static_cast<double>(span.sampled + span.elsewhere) / static_cast<double>(span.counted);
}

int64_t MostReceived(const Span& span) {
  const int64_t received = span.counted + span.refused;
  return received + received / kUsualExcessDivisor;
}

}  // namespace

Span& Span::operator+=(const Span& later) {
  from = std::min(from, later.from);
  counted += later.counted;
  refused += later.refused;
  sampled += later.sampled;
  unclear += later.unclear;
  hairpins += later.hairpins;
  elsewhere += later.elsewhere;
  one_in = std::max(one_in, later.one_in);
  return *this;
}

bool Span::FallsShort() const {
  const int64_t known = sampled + elsewhere;
  return counted > known &&
         counted > bounds::SampledBounds(kChanceOfFalseFinding, one_in, known).Most(known);
}

bool Span::IsExceededBy(int64_t estimate) const {
  return estimate > MostReceived(*this) &&
         bounds::SampledBounds(kChanceOfFalseFinding, one_in, estimate).Fewest(estimate) >
             counted + refused;
}

uint64_t Span::MostMissed() const {
  return counted - bounds::SampledBounds(kChanceOfLargerShortfall, one_in, sampled).Fewest(sampled);
}

// A count may be some seconds old, so that one span has another's packets. Each test therefore
// takes in the span before.
std::optional<Span> ShortfallWatch::Add(const Span& span) {
  const Span last = std::exchange(last_, span);
  if (found_ && LacksSome(span) && PartLacked(span) > kLastingPartOfLack * PartLacked(*found_))
    return span;
  if (std::exchange(found_, std::nullopt)) run_ = {};
  if (run_.from == kNever) before_run_ = last;
  run_ += span;
  if (span.FallsShort() && (last + span).FallsShort()) return found_ = span;
  if (!LacksSome(run_)) run_ = {};
  if (LacksSome(span) && run_.FallsShort() && (before_run_ + run_).FallsShort()) found_ = run_;
  return found_;
}

std::optional<Span> ExcessWatch::Add(const Span& span) {
  if (span.sampled <= MostReceived(span)) {
    *this = {};
    return std::nullopt;
  }
  since_ = std::min(since_, span.from);
  if (span.from >= since_ + kOldestCounters) run_ += span;
  const bool lasts = run_.IsExceededBy(run_.sampled);
  is_in_doubt_ = !lasts && span.IsExceededBy(span.sampled);
  return lasts ? std::optional(run_) : std::nullopt;
}

}  // namespace needlepoint::sampled
