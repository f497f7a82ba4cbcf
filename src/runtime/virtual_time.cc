#include "runtime/virtual_time.h"

#include <algorithm>

#include "base/hash.h"

namespace needlepoint::runtime {

void VirtualTime::After(Nanos delay, std::function<void()> event) {
  events_.emplace(now_ + std::max<Nanos>(delay, 0), std::move(event));
}

void VirtualTime::RunUntil(Nanos time) {
  while (!events_.empty() && events_.begin()->first <= time) {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = std::max(now_, time);
}

void VirtualEnvironment::After(Nanos delay, std::function<void()> callback) {
  time_.After(delay, [this, alive = std::weak_ptr(alive_), run = std::move(callback)]() mutable {
    if (!alive.expired()) Deliver(std::move(run));
  });
}

void VirtualEnvironment::Send(protocol::NodeId to, protocol::Message message) {
  if (sender_) sender_(to, std::move(message));
}

void VirtualEnvironment::Offload(std::function<void()> work, std::function<void()> done) {
  Post(thread_, std::move(work), std::move(done));
}

void VirtualEnvironment::OffloadApart(size_t lane, std::function<void()> work,
                                      std::function<void()> done) {
  Post(lanes_[lane], std::move(work), std::move(done));
}

void VirtualEnvironment::Post(Thread& thread, std::function<void()> work,
                              std::function<void()> done) {
  thread.free_at = std::max(thread.free_at, time_.Now()) + thread.work_time.value_or(offload_time_);
  After(thread.free_at - time_.Now(), [work = std::move(work), done = std::move(done)] {
    work();
    done();
  });
}

uint64_t VirtualEnvironment::Random() { return Mix(seed_, ++draws_); }

void VirtualEnvironment::Resume() {
  paused_ = false;
  for (auto& callback : std::exchange(held_, {})) After(0, std::move(callback));
}

void VirtualEnvironment::Deliver(std::function<void()> callback) {
  if (paused_) {
    held_.push_back(std::move(callback));
  } else {
    callback();
  }
}

}  // namespace needlepoint::runtime
