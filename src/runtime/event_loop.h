// The real Environment: one thread's event loop, a trace clock and a pool for offloaded work.
#pragma once

#include <utility>  // Boost 1.81's Asio needs it first.
//
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <optional>
#include <random>

#include "net/socket.h"
#include "net/trace_clock.h"
#include "runtime/environment.h"

namespace needlepoint::runtime {

// Callbacks run only inside Run, RunUntil, Sleep and Await. Call Drain before destroying anything
// that offloaded work uses.
class EventLoop : public Environment {
 public:
  using Sender = std::function<void(protocol::NodeId to, protocol::Message message)>;

  // The pool's threads start with the first Offload.
  explicit EventLoop(size_t pool_threads = 1) : pool_threads_(pool_threads) {}
  ~EventLoop() override { Drain(); }

  Nanos Now() override { return clock_.At(net::WallNow()); }
  Nanos Steady() override { return clock_.TraceDuration(net::BootNow() - began_); }
  void After(Nanos delay, std::function<void()> callback) override;
  void Send(protocol::NodeId to, protocol::Message message) override;
  void Offload(std::function<void()> work, std::function<void()> done) override;
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override;
  uint64_t Random() override { return random_(); }

  net::asio::io_context& io() { return io_; }
  const net::TraceClock& clock() const { return clock_; }
  void SetClock(net::TraceClock clock) { clock_ = std::move(clock); }
  // Without one, messages are lost.
  void SetSender(Sender sender) { sender_ = std::move(sender); }

  // These take wall durations, whatever the clock's speed.
  void AfterWall(Nanos delay, std::function<void()> callback);
  void Every(Nanos period, std::function<void()> callback);

  // Makes the call that is running the loop, and every later one, return `status`.
  void Stop(absl::Status status);
  // SIGINT, SIGTERM and SIGHUP then stop the loop with kCancelled.
  void StopOnSignals();

  absl::Status Run();
  // Asks after each callback. kDeadlineExceeded if `timeout` passes first. Never nest these.
  absl::Status RunUntil(const std::function<bool()>& condition, Nanos timeout = kNever);
  absl::Status Sleep(Nanos duration);

  // Calls `start` with a callback, and runs the loop until that gets its value.
  template <typename T, typename Start>
  T Await(Start&& start) {
    const auto value = std::make_shared<std::optional<T>>();
    start([value](T result) { value->emplace(std::move(result)); });
    if (absl::Status ran = RunUntil([&] { return value->has_value(); }); !ran.ok()) return ran;
    return std::move(**value);
  }

  // Waits for the offloaded work that has begun, and drops the rest.
  void Drain();
  // Waits for all of it. The next Offload starts new threads.
  void EndThreads();

 private:
  void Post(net::asio::thread_pool& pool, std::function<void()> work, std::function<void()> done);

  net::asio::io_context io_;
  std::optional<net::asio::signal_set> signals_;
  net::TraceClock clock_;
  const Nanos began_ = net::BootNow();
  Sender sender_;
  absl::Status stopped_;
  std::mt19937_64 random_{std::random_device{}() ^ static_cast<uint64_t>(net::WallNow())};
  const size_t pool_threads_;
  std::optional<net::asio::thread_pool> pool_;
  std::map<size_t, net::asio::thread_pool> lanes_;
};

}  // namespace needlepoint::runtime
