#include "bounds/bound.h"

#include <algorithm>
#include <bit>

namespace needlepoint::bounds {

Ceilings Ceilings::For(Nanos window_length) {
  constexpr int64_t kMeanFieldValue = int64_t{1} << 16;  // At most: fields are 16 bits on the wire.
  const int64_t packets = kMaxPacketsPerSecond * (window_length / kSecond + 1);
  return {packets, packets > kMaxSum / kMeanFieldValue ? kMaxSum : packets * kMeanFieldValue};
}

Bound::Bound(Kind kind, const Prefix& prefix)
    : Bound(kind, static_cast<int64_t>(prefix.low), static_cast<int64_t>(prefix.high)) {
  v6_ = prefix.v6;
  length_ = prefix.length;
}

Bound Bound::Of(const Value& value) {
  if (const auto* number = std::get_if<int64_t>(&value)) return Between(*number, *number);
  if (const auto* prefix = std::get_if<Prefix>(&value)) return {Kind::kPrefix, *prefix};
  if (IsAbsent(value)) return {};
  Bound bound(Kind::kText, 0, 0);
  bound.text_ = new Text(std::get<std::string>(value));
  return bound;
}

Bound Bound::Within(const Prefix& prefix) { return {Kind::kWithin, prefix}; }

Bound Bound::Any(Type type) {
  return type == Type::kNumber ? Between(kLowest, kHighest) : Bound(Kind::kAny, 0, 0);
}

Value Bound::value() const {
  if (IsNumber()) return low_;
  if (kind_ == Kind::kText) return text();
  if (const std::optional<Prefix> prefix = enclosing()) return *prefix;
  return {};
}

std::optional<Prefix> Bound::enclosing() const {
  if (kind_ != Kind::kPrefix && kind_ != Kind::kWithin) return std::nullopt;
  return Prefix{v6_, static_cast<uint64_t>(high_), static_cast<uint64_t>(low_), length_};
}

bool Bound::HoldsSame(const Bound& other) const {
  return kind_ == other.kind_ && low_ == other.low_ && high_ == other.high_ && v6_ == other.v6_ &&
         length_ == other.length_ && (text_ == other.text_ || text() == other.text());
}

Bound Bound::OrAbsent(bool absent) const {
  Bound bound = *this;
  bound.AllowAbsent(absent);
  return bound;
}

Bound Bound::Present() const {
  Bound bound = *this;
  bound.AssumePresent();
  return bound;
}

bool Bound::MayEqual(const Bound& other) const {
  if (!MayBePresent() || !other.MayBePresent()) return false;
  if (IsNumber()) return low_ <= other.high_ && other.low_ <= high_;
  if (IsSingle() && other.IsSingle()) return HoldsSame(other);
  const std::optional<Prefix> mine = enclosing();
  const std::optional<Prefix> theirs = other.enclosing();
  return !mine || !theirs || mine->Overlaps(*theirs);
}

void Bound::Widen(const Bound& other) {
  const bool absent = may_be_absent_ || other.may_be_absent_;
  if (!MayBePresent()) {
    *this = other;
  } else if (IsNumber() && other.IsNumber()) {
    low_ = std::min(low_, other.low_);
    high_ = std::max(high_, other.high_);
  } else if (other.MayBePresent() && !HoldsSame(other)) {
    const std::optional<Prefix> mine = enclosing();
    const std::optional<Prefix> theirs = other.enclosing();
    const std::optional<Prefix> common =
        mine && theirs ? CommonPrefix(*mine, *theirs) : std::nullopt;
    *this = common ? Within(*common) : Any(Type::kText);
  }
  may_be_absent_ = absent;
}

std::optional<Prefix> CommonPrefix(const Prefix& a, const Prefix& b) {
  if (a.v6 != b.v6) return std::nullopt;
  const int shared =
      a.high != b.high ? std::countl_zero(a.high ^ b.high) : 64 + std::countl_zero(a.low ^ b.low);
  return a.Truncated(std::min(shared, int{b.length}));
}

}  // namespace needlepoint::bounds
