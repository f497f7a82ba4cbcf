#include "runtime/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <csignal>

namespace needlepoint::runtime {

void EventLoop::After(Nanos delay, std::function<void()> callback) {
  AfterWall(clock_.WallDuration(delay), std::move(callback));
}

void EventLoop::AfterWall(Nanos delay, std::function<void()> callback) {
  if (delay <= 0) return net::asio::post(io_, std::move(callback));
  auto timer = std::make_unique<net::asio::steady_timer>(io_, std::chrono::nanoseconds(delay));
  net::asio::steady_timer& waiting = *timer;
  waiting.async_wait(
      [timer = std::move(timer), callback = std::move(callback)](net::ErrorCode) { callback(); });
}

void EventLoop::Every(Nanos period, std::function<void()> callback) {
  AfterWall(period, [this, period, callback = std::move(callback)]() mutable {
    callback();
    Every(period, std::move(callback));
  });
}

void EventLoop::Send(protocol::NodeId to, protocol::Message message) {
  if (sender_) sender_(to, std::move(message));
}

void EventLoop::Offload(std::function<void()> work, std::function<void()> done) {
  if (!pool_) pool_.emplace(pool_threads_);
  Post(*pool_, std::move(work), std::move(done));
}

void EventLoop::OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) {
  Post(lanes_.try_emplace(lane, 1).first->second, std::move(work), std::move(done));
}

void EventLoop::Post(net::asio::thread_pool& pool, std::function<void()> work,
                     std::function<void()> done) {
  net::asio::post(pool, [this, work = std::move(work), done = std::move(done)]() mutable {
    work();
    // `work` goes back too, so that what it holds is released on the role's thread.
    net::asio::post(io_, [work = std::move(work), done = std::move(done)] { done(); });
  });
}

void EventLoop::Drain() {
  if (pool_) pool_->stop();
  for (auto& [lane, thread] : lanes_) thread.stop();
  pool_.reset();
  lanes_.clear();
}

void EventLoop::EndThreads() {
  if (pool_) pool_->join();
  for (auto& [lane, thread] : lanes_) thread.join();
  Drain();
}

void EventLoop::Stop(absl::Status status) {
  NP_CHECK(!status.ok());
  stopped_.Update(std::move(status));
}

void EventLoop::StopOnSignals() {
  signals_.emplace(io_, SIGINT, SIGTERM, SIGHUP);
  signals_->async_wait([this](net::ErrorCode cancelled, int) {
    if (!cancelled) Stop(absl::CancelledError("interrupted"));
  });
}

absl::Status EventLoop::Run() {
  return RunUntil([] { return false; });
}

absl::Status EventLoop::RunUntil(const std::function<bool()>& condition, Nanos timeout) {
  const auto never_idle = net::asio::make_work_guard(io_);
  io_.restart();
  const Nanos began = net::SteadyNow();
  while (stopped_.ok() && !condition()) {
    if (timeout == kNever) {
      io_.run_one();
      continue;
    }
    const Nanos left = timeout - (net::SteadyNow() - began);
    if (left <= 0) return absl::DeadlineExceededError("timed out");
    io_.run_one_for(std::chrono::nanoseconds(left));
  }
  return stopped_;
}

absl::Status EventLoop::Sleep(Nanos duration) {
  RunUntil([] { return false; }, duration).IgnoreError();
  return stopped_;
}

}  // namespace needlepoint::runtime
