#include "emulator/helpers.h"

namespace needlepoint::emulator {

bool Helpers::Join(uint64_t round, absl::FunctionRef<void()> work) {
  std::unique_lock lock(mutex_);
  if (round <= begun_) {
    while (ended_ < round) taken_ < count_ ? TakeJobs(lock) : changed_.wait(lock);
    return false;
  }
  begun_ = round;
  lock.unlock();
  work();
  lock.lock();
  ended_ = round;
  changed_.notify_all();
  return true;
}

void Helpers::Share(size_t count, absl::FunctionRef<void(size_t)> job) {
  std::unique_lock lock(mutex_);
  job_ = &job;
  count_ = count;
  taken_ = done_ = 0;
  changed_.notify_all();
  TakeJobs(lock);
  changed_.wait(lock, [this] { return done_ == count_; });
  job_ = nullptr;
}

void Helpers::TakeJobs(std::unique_lock<std::mutex>& lock) {
  while (taken_ < count_) {
    const size_t number = taken_++;
    const absl::FunctionRef<void(size_t)> job = *job_;
    lock.unlock();
    job(number);
    lock.lock();
    if (++done_ == count_) changed_.notify_all();
  }
}

}  // namespace needlepoint::emulator
