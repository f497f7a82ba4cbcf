// What is known of one value.
#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/hash.h"
#include "base/time.h"
#include "packet/value.h"

namespace needlepoint::bounds {

inline constexpr int64_t kLowest = std::numeric_limits<int64_t>::min();
inline constexpr int64_t kHighest = std::numeric_limits<int64_t>::max();

// A network carries at most this many packets a second, 17 times those of a 26 Tbit/s backbone.
inline constexpr int64_t kMaxPacketsPerSecond = int64_t{1} << 36;
// Of any length, up to a day.
inline constexpr int64_t kMaxPacketsPerWindow = kMaxPacketsPerSecond << 17;

// No field adds up to more in one window. At the full rate, that binds only past 17 minutes.
inline constexpr int64_t kMaxSum = kHighest / 2;

// What one window can hold, network-wide. Finite ceilings let `2 * unknown` be bounded, which it
// could not be if it might wrap around.
struct Ceilings {
  int64_t packets = 0;
  int64_t sum = 0;  // Of one field. Plans of earlier releases can have more than kMaxSum.

  static Ceilings For(Nanos window_length);
};

// Rows are made of these by the million, so one is four words and copies without allocating.
class Bound {
 public:
  Bound() = default;  // Certainly absent.
  static Bound Of(const Value& value);
  static Bound Between(int64_t low, int64_t high) { return {Kind::kNumber, low, high}; }
  static Bound Within(const Prefix& prefix);  // Some address or prefix inside it.
  static Bound Any(Type type);                // Present.

  bool MayBeAbsent() const { return may_be_absent_; }
  bool MayBePresent() const { return kind_ != Kind::kNothing; }
  bool IsNumber() const { return kind_ == Kind::kNumber; }
  // One value, certainly present.
  bool IsPoint() const { return !may_be_absent_ && IsSingle(); }
  // One value, if it is present.
  bool IsSingle() const {
    return IsNumber() ? low_ == high_ : kind_ == Kind::kPrefix || kind_ == Kind::kText;
  }
  bool IsText() const { return kind_ == Kind::kText; }  // A single one.
  bool IsExact() const { return !MayBePresent() || IsPoint(); }

  int64_t low() const { return low_; }  // These two are for numbers.
  int64_t high() const { return high_; }
  Value value() const;                                     // Needs IsSingle() or !MayBePresent().
  const std::string& text() const { return text_->text; }  // Needs a single text.
  std::optional<Prefix> enclosing() const;

  void AllowAbsent(bool absent) { may_be_absent_ |= absent; }
  void AssumePresent() { may_be_absent_ = !MayBePresent(); }
  Bound OrAbsent(bool absent = true) const;
  Bound Present() const;

  // Whether the two could be the same present value.
  bool MayEqual(const Bound& other) const;
  void Widen(const Bound& other);

  template <typename Archive>
  void serialize(Archive& archive) {  // NOLINT(readability-identifier-naming): cereal's name.
    std::string content = text_ ? text() : "";
    archive(kind_, may_be_absent_, v6_, length_, low_, high_, content);
    if (Archive::is_loading::value) text_ = kind_ == Kind::kText ? new Text(content) : nullptr;
  }

  // Of a single value.
  uint64_t Hash(uint64_t seed) const {
    if (kind_ == Kind::kText) return HashBytes(text(), seed);
    return Mix(Mix(seed ^ static_cast<uint64_t>(low_)) ^ (static_cast<uint64_t>(high_) + length_));
  }

 private:
  enum class Kind : uint8_t { kNothing, kNumber, kPrefix, kText, kWithin, kAny };
  struct Text : boost::intrusive_ref_counter<Text> {
    explicit Text(std::string content) : text(std::move(content)) {}
    const std::string text;
  };

  Bound(Kind kind, int64_t low, int64_t high)
      : kind_(kind), may_be_absent_(false), low_(low), high_(high) {}
  Bound(Kind kind, const Prefix& prefix);
  bool HoldsSame(const Bound& other) const;

  Kind kind_ = Kind::kNothing;
  bool may_be_absent_ = true;
  bool v6_ = false;  // A prefix is these two and the next two.
  uint8_t length_ = 0;
  int64_t low_ = 0;
  int64_t high_ = 0;
  boost::intrusive_ptr<const Text> text_;
};

// The narrowest prefix that holds both, if they are of one version.
std::optional<Prefix> CommonPrefix(const Prefix& a, const Prefix& b);

}  // namespace needlepoint::bounds
