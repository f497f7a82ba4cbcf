// IP prefixes of either version. An address is a prefix of full length.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace needlepoint {

struct Prefix {
  bool v6 = false;
  uint64_t high = 0;  // Left-aligned: an IPv4 address is the top 32 bits. Bits past `length` are 0.
  uint64_t low = 0;
  uint8_t length = 0;

  static constexpr Prefix V4(uint32_t address) { return {false, uint64_t{address} << 32, 0, 32}; }
  static constexpr Prefix V6(uint64_t high, uint64_t low) { return {true, high, low, 128}; }
  static constexpr Prefix All(bool v6) { return {v6, 0, 0, 0}; }

  constexpr int MaxLength() const { return v6 ? 128 : 32; }
  constexpr bool IsAddress() const { return length == MaxLength(); }

  // The prefix of at most `bits` that holds this one.
  constexpr Prefix Truncated(int bits) const {
    if (bits >= length) return *this;
    const auto top = [](int n) { return n <= 0 ? 0 : n >= 64 ? ~0ULL : ~0ULL << (64 - n); };
    return {v6, high & top(bits), low & top(bits - 64), static_cast<uint8_t>(bits)};
  }

  // The lower or upper half. Needs !IsAddress().
  constexpr Prefix Half(bool upper) const {
    Prefix half = *this;
    (length < 64 ? half.high : half.low) |= uint64_t{upper} << (63 - length % 64);
    ++half.length;
    return half;
  }

  constexpr bool Contains(const Prefix& other) const { return other.Truncated(length) == *this; }
  constexpr bool Overlaps(const Prefix& other) const {
    return Contains(other) || other.Contains(*this);
  }

  // Orders a prefix directly before all that it contains.
  constexpr auto operator<=>(const Prefix&) const = default;

  template <typename H>
  friend H AbslHashValue(H state, const Prefix& p) {
    return H::combine(std::move(state), p.v6, p.high, p.low, p.length);
  }
};

// Reads "192.0.2.1", "192.0.2.0/24" or the IPv6 forms. Refuses bits set past the length.
std::optional<Prefix> ParsePrefix(std::string_view text);
std::string FormatAddress(const Prefix& prefix);  // Without the length.
std::string FormatPrefix(const Prefix& prefix);   // With it.

}  // namespace needlepoint
