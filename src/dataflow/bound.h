// What is known of one value.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "packet/value.h"

namespace needlepoint::dataflow {

inline constexpr int64_t kLowest = std::numeric_limits<int64_t>::min();
inline constexpr int64_t kHighest = std::numeric_limits<int64_t>::max();

// No window holds more than this, network-wide. Finite ceilings let `2 * unknown` be bounded, which
// it could not be if it might wrap around.
inline constexpr int64_t kMaxPacketsPerWindow = int64_t{1} << 40;
inline constexpr int64_t kMaxSumPerWindow = int64_t{1} << 54;

class Bound {
 public:
  Bound() = default;  // Certainly absent.
  static Bound Of(Value value);
  static Bound Between(int64_t low, int64_t high);
  static Bound Within(const Prefix& prefix);  // Some address or prefix inside it.
  static Bound Any(Type type);                // Present.

  bool MayBeAbsent() const { return may_be_absent_; }
  bool MayBePresent() const { return kind_ != Kind::kNothing; }
  bool IsNumber() const { return kind_ == Kind::kNumber; }
  // One value, certainly present.
  bool IsPoint() const { return !may_be_absent_ && IsSingle(); }
  // One value, if it is present.
  bool IsSingle() const { return kind_ == Kind::kOne || (IsNumber() && low_ == high_); }
  bool IsExact() const { return !MayBePresent() || IsPoint(); }

  int64_t low() const { return low_; }
  int64_t high() const { return high_; }
  Value value() const;  // Needs IsSingle() or !MayBePresent().
  const Prefix* enclosing() const { return std::get_if<Prefix>(&value_); }

  Bound OrAbsent(bool absent = true) const;
  Bound Present() const;

  // Whether the two could be the same present value.
  bool MayEqual(const Bound& other) const;
  void Widen(const Bound& other);

  template <typename Archive>
  void serialize(Archive& archive) {  // NOLINT(readability-identifier-naming): cereal's name.
    archive(kind_, may_be_absent_, low_, high_, value_);
  }

 private:
  enum class Kind : uint8_t { kNothing, kNumber, kOne, kWithin, kAny };

  Kind kind_ = Kind::kNothing;
  bool may_be_absent_ = true;
  int64_t low_ = 0;
  int64_t high_ = 0;
  Value value_;
};

// The narrowest prefix that holds both, if they are of one version.
std::optional<Prefix> CommonPrefix(const Prefix& a, const Prefix& b);

}  // namespace needlepoint::dataflow
