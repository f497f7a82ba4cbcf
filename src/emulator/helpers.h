// Lets idle threads help one thread with its work.
//
// Unlike threads that are started and joined, a helper is waited for only while it has a job in
// hand. So one that gets no core delays nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace needlepoint::emulator {

class Helpers {
 public:
  // Any number of threads may call it for a round. The first runs `work`, and only it gets true.
  // The others help with that until it has ended. A round may begin only when the last has ended,
  // and needs a higher number.
  bool Join(uint64_t round, absl::FunctionRef<void()> work);

  // Calls `job` with each number below `count`, the lowest first. One thread at a time may call it.
  void Share(size_t count, absl::FunctionRef<void(size_t)> job);

 private:
  void TakeJobs(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t begun_ = 0;  // Rounds, like the next.
  uint64_t ended_ = 0;
  const absl::FunctionRef<void(size_t)>* job_ = nullptr;
  size_t count_ = 0;
  size_t taken_ = 0;
  size_t done_ = 0;
};

}  // namespace needlepoint::emulator
