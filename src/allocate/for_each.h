// Spreads the pricing of many queries over a few threads.
#pragma once

#include "base/parallel.h"

namespace needlepoint::allocate {

template <typename Job>
void ForEach(size_t count, const Job& job) {
  constexpr size_t kMaxThreads = 8;
  const auto never_fails = [&](size_t index, size_t /*thread*/) {
    job(index);
    return absl::OkStatus();
  };
  ParallelFor(count, std::min(CoreCount(), kMaxThreads), never_fails).IgnoreError();
}

}  // namespace needlepoint::allocate
