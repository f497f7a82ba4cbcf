#include "dataflow/bound.h"

#include <algorithm>
#include <bit>

namespace needlepoint::dataflow {

Bound Bound::Of(Value value) {
  if (const auto* number = std::get_if<int64_t>(&value)) return Between(*number, *number);
  Bound bound;
  if (IsAbsent(value)) return bound;
  bound.kind_ = Kind::kOne;
  bound.may_be_absent_ = false;
  bound.value_ = std::move(value);
  return bound;
}

Bound Bound::Between(int64_t low, int64_t high) {
  Bound bound;
  bound.kind_ = Kind::kNumber;
  bound.may_be_absent_ = false;
  bound.low_ = low;
  bound.high_ = high;
  return bound;
}

Bound Bound::Within(const Prefix& prefix) {
  Bound bound = Of(prefix);
  bound.kind_ = Kind::kWithin;
  return bound;
}

Bound Bound::Any(Type type) {
  if (type == Type::kNumber) return Between(kLowest, kHighest);
  Bound bound;
  bound.kind_ = Kind::kAny;
  bound.may_be_absent_ = false;
  return bound;
}

Value Bound::value() const { return IsNumber() ? Value(low_) : value_; }

Bound Bound::OrAbsent(bool absent) const {
  Bound bound = *this;
  bound.may_be_absent_ |= absent;
  return bound;
}

Bound Bound::Present() const {
  Bound bound = *this;
  bound.may_be_absent_ = !MayBePresent();
  return bound;
}

bool Bound::MayEqual(const Bound& other) const {
  if (!MayBePresent() || !other.MayBePresent()) return false;
  if (IsNumber()) return low_ <= other.high_ && other.low_ <= high_;
  if (kind_ == Kind::kOne && other.kind_ == Kind::kOne) return value_ == other.value_;
  return enclosing() == nullptr || other.enclosing() == nullptr ||
         enclosing()->Overlaps(*other.enclosing());
}

void Bound::Widen(const Bound& other) {
  const bool absent = may_be_absent_ || other.may_be_absent_;
  if (!MayBePresent()) {
    *this = other;
  } else if (IsNumber() && other.IsNumber()) {
    low_ = std::min(low_, other.low_);
    high_ = std::max(high_, other.high_);
  } else if (other.MayBePresent() && (kind_ != other.kind_ || value_ != other.value_)) {
    const std::optional<Prefix> common = enclosing() != nullptr && other.enclosing() != nullptr
                                             ? CommonPrefix(*enclosing(), *other.enclosing())
                                             : std::nullopt;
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

}  // namespace needlepoint::dataflow
