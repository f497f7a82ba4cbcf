// Runs a Transport for a role: on the role's own thread, or on one apart.
#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/transport.h"

namespace needlepoint::runtime {

// A thread apart takes sockets, TLS and encoding off a role that has thousands of links; see
// journal/link-thread.md. Messages and orders keep their order, and all callbacks still run on the
// role's thread. That thread alone may call this, and it must outlive the running of the role's
// loop.
class TransportHost {
 public:
  // For the thread apart. Beyond this, messages are dropped, as from any full queue.
  static constexpr size_t kMaxUnsent = 1 << 16;
  // From either of these on it reads no more, so that TCP holds back a peer that floods the role.
  static constexpr size_t kMaxUnheard = 8'192;
  static constexpr size_t kMaxUnheardBytes = 16 << 20;

  // Becomes the loop's sender.
  TransportHost(EventLoop& loop, Transport::Options options, Transport::Receiver receiver,
                bool apart);
  ~TransportHost();
  TransportHost(const TransportHost&) = delete;
  TransportHost& operator=(const TransportHost&) = delete;

  void Send(protocol::NodeId to, protocol::Message message);

  // Calls that method after all that was sent or ordered before, but maybe not yet. The arguments
  // are copied, and a callback among them must come from OnRole.
  template <typename Method, typename... Arguments>
  void Order(Method method, Arguments... arguments) {
    Run([this, method, ... arguments = std::move(arguments)]() mutable {
      std::invoke(method, transport_, std::move(arguments)...);
    });
  }

  // The same, and waits for its value.
  template <typename Method, typename... Arguments>
  auto Call(Method method, Arguments... arguments) {
    std::optional<std::invoke_result_t<Method, Transport&, Arguments...>> value;
    RunAndWait([&] { value.emplace(std::invoke(method, transport_, std::move(arguments)...)); });
    return *std::move(value);
  }

  template <typename Value>
  std::function<void(Value)> OnRole(std::function<void(Value)> callback) {
    if (!own_loop_) return callback;
    return [this, callback = std::move(callback)](Value value) {
      gathered_.push_back({[callback, value = std::move(value)] { callback(value); }});
    };
  }

 private:
  using Task = absl::AnyInvocable<void()>;
  struct Heard {
    Task task;
    size_t bytes = 0;
  };

  // On the role's thread.
  bool Run(Task task, size_t most_waiting = SIZE_MAX);  // False if as many wait.
  void RunAndWait(Task task);
  void Hear();

  // On the thread apart.
  void Serve();
  void Obey();
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes);
  void HandOver();

  EventLoop& loop_;
  const Transport::Receiver receiver_;
  const std::unique_ptr<EventLoop> own_loop_;  // Null unless it is apart.
  Transport transport_;
  Nanos next_warning_ = 0;

  // Only the thread apart uses these.
  std::vector<Heard> gathered_;
  bool ending_ = false;

  std::mutex mutex_;  // For all that follows.
  std::condition_variable changed_;
  std::deque<Task> orders_;    // A call of Obey is due while there are any.
  std::deque<Heard> unheard_;  // A call of Hear is due while there are any.
  size_t unheard_bytes_ = 0;
  bool role_waits_ = false;  // For the thread apart, which must then not wait for it.

  std::thread thread_;
};

// CPU time so far, for admission. From one call to the next, it grows by that of the calling thread
// or of the thread that has its links, whichever was busier: each can use only one core.
Nanos BusierThreadCpu();

}  // namespace needlepoint::runtime
