// Spreading independent jobs over threads.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/status.h"

namespace needlepoint {

// The cores that this process may run on. hardware_concurrency() counts all of the machine's.
inline size_t CoreCount() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof(allowed), &allowed) == 0) return CPU_COUNT(&allowed);
  return std::max(1U, std::thread::hardware_concurrency());
}

// What different threads write should lie this far apart.
inline constexpr size_t kLineBytes = 64;

// For a mutex that is held for microseconds, where a sleep would take far longer than the wait.
inline std::unique_lock<std::mutex> LockEagerly(std::mutex& mutex) {
  constexpr int kTriesBeforeSleep = 1'000;
  for (int tries = 0; tries < kTriesBeforeSleep; ++tries) {
    if (mutex.try_lock()) return {mutex, std::adopt_lock};
  }
  return std::unique_lock(mutex);
}

// Calls `absl::Status job(index, thread)` for each index below `count`, where `thread` is below
// `threads` and belongs to one call at a time. A failure stops it; the lowest index's is returned.
template <typename Job>
absl::Status ParallelFor(size_t count, size_t threads, const Job& job) {
  std::vector<absl::Status> outcomes(count);
  std::atomic<size_t> next = 0;
  const auto work = [&](size_t thread) {
    for (size_t index = next++; index < count; index = next++) {
      outcomes[index] = job(index, thread);
      if (!outcomes[index].ok()) next = count;
    }
  };
  {
    std::vector<std::jthread> others;
    for (size_t thread = 1; thread < std::min(threads, count); ++thread) {
      others.emplace_back(work, thread);
    }
    work(0);
  }
  for (const absl::Status& outcome : outcomes) NP_RETURN_IF_ERROR(outcome);
  return absl::OkStatus();
}

}  // namespace needlepoint
