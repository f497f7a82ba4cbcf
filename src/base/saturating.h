#pragma once

#include <concepts>
#include <limits>
#include <type_traits>

namespace needlepoint {

// For totals over switches, nodes or windows, whose parts may each stand for "unknown" by being
// huge. The total stops at the ends of its type.
template <std::integral T>
constexpr void AddSaturating(T& total, std::type_identity_t<T> more) {
  if (__builtin_add_overflow(total, more, &total))
    total = more > 0 ? std::numeric_limits<T>::max() : std::numeric_limits<T>::min();
}

}  // namespace needlepoint
