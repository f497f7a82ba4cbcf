// Asking for memory before it is needed.
#pragma once

#include <cstddef>

namespace needlepoint {

inline void PrefetchAt(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // GCC drops every call to a function that does nothing but prefetch.
}

void Prefetch(const auto& object) {
  constexpr size_t kCacheLineBytes = 64;
  const char* const bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < sizeof(object); offset += kCacheLineBytes) {
    PrefetchAt(bytes + offset);
  }
  PrefetchAt(bytes + sizeof(object) - 1);
}

}  // namespace needlepoint
