#include "runtime/transport_host.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <ctime>

namespace needlepoint::runtime {
namespace {

// Waking a thread costs more than a message. So after any work the thread apart naps, where nothing
// wakes it, and it wakes the role's no more often than that.
constexpr Nanos kNap = kMillisecond;
// Sockets and timers have their turn between so many.
constexpr size_t kTasksInATurn = 128;
constexpr Nanos kWarningGap = 10 * kSecond;

struct ThreadMeter {
  // Since the last call.
  Nanos Take() {
    timespec time{};
    clock_gettime(clock, &time);
    const Nanos now = time.tv_sec * kSecond + time.tv_nsec;
    return now - std::exchange(last, now);
  }

  clockid_t clock = CLOCK_THREAD_CPUTIME_ID;
  Nanos last = 0;
};

thread_local std::optional<ThreadMeter> links_meter;

template <typename T>
std::vector<T> TakeTurn(std::deque<T>& queue) {
  const auto end = queue.begin() + static_cast<ptrdiff_t>(std::min(queue.size(), kTasksInATurn));
  std::vector<T> turn(std::move_iterator(queue.begin()), std::move_iterator(end));
  queue.erase(queue.begin(), end);
  return turn;
}

}  // namespace

TransportHost::TransportHost(EventLoop& loop, Transport::Options options,
                             Transport::Receiver receiver, bool apart)
    : loop_(loop),
      receiver_(std::move(receiver)),
      own_loop_(apart ? std::make_unique<EventLoop>() : nullptr),
      transport_(apart ? *own_loop_ : loop, std::move(options),
                 apart ? std::bind_front(&TransportHost::Receive, this) : receiver_) {
  if (!apart) return;
  loop_.SetSender(std::bind_front(&TransportHost::Send, this));
  thread_ = std::thread([this] { Serve(); });
  pthread_getcpuclockid(thread_.native_handle(), &links_meter.emplace().clock);
}

TransportHost::~TransportHost() {
  if (!own_loop_) return;
  loop_.SetSender(nullptr);
  links_meter.reset();
  RunAndWait([this] { ending_ = true; });
  thread_.join();
}

void TransportHost::Send(protocol::NodeId to, protocol::Message message) {
  if (!own_loop_) return transport_.Send(to, std::move(message));
  auto send = [this, to, one = std::move(message)]() mutable {
    transport_.Send(to, std::move(one));
  };
  if (Run(std::move(send), kMaxUnsent) || net::SteadyNow() < next_warning_) return;
  next_warning_ = net::SteadyNow() + kWarningGap;
  spdlog::warn("dropped a message: the thread for links is short of CPU time");
}

bool TransportHost::Run(Task task, size_t most_waiting) {
  if (!own_loop_) {
    task();
    return true;
  }
  std::unique_lock lock(mutex_);
  const size_t waiting = orders_.size();
  if (waiting >= most_waiting) return false;
  orders_.push_back(std::move(task));
  lock.unlock();
  if (waiting == 0) net::asio::post(own_loop_->io(), [this] { Obey(); });
  return true;
}

void TransportHost::RunAndWait(Task task) {
  if (!own_loop_) return task();
  std::unique_lock lock(mutex_);
  role_waits_ = true;
  changed_.notify_all();
  lock.unlock();
  Run([&] {
    task();
    const std::scoped_lock inner(mutex_);
    role_waits_ = false;
    changed_.notify_all();
  });
  lock.lock();
  changed_.wait(lock, [this] { return !role_waits_; });
}

void TransportHost::Hear() {
  std::unique_lock lock(mutex_);
  std::vector<Heard> turn = TakeTurn(unheard_);
  for (const Heard& one : turn) unheard_bytes_ -= one.bytes;
  const bool has_more = !unheard_.empty();
  lock.unlock();
  changed_.notify_all();
  for (Heard& one : turn) one.task();
  if (has_more) net::asio::post(loop_.io(), [this] { Hear(); });
}

void TransportHost::Serve() {
  net::asio::io_context& io = own_loop_->io();
  const auto never_idle = net::asio::make_work_guard(io);
  Nanos handed_over = 0;
  bool napped = false;
  while (!ending_) {
    const bool worked = (napped ? io.run_one() : io.poll_one()) > 0;
    if (const Nanos now = net::SteadyNow(); !worked || now - handed_over >= kNap) {
      HandOver();
      handed_over = now;
    }
    napped = !worked;
    if (napped) std::this_thread::sleep_for(std::chrono::nanoseconds(kNap));
  }
}

void TransportHost::Obey() {
  std::unique_lock lock(mutex_);
  std::vector<Task> turn = TakeTurn(orders_);
  const bool has_more = !orders_.empty();
  lock.unlock();
  for (Task& task : turn) task();
  if (has_more) net::asio::post(own_loop_->io(), [this] { Obey(); });
}

void TransportHost::Receive(protocol::NodeId from, protocol::Message message, size_t bytes) {
  gathered_.push_back({[this, from, bytes, one = std::move(message)]() mutable {
                         receiver_(from, std::move(one), bytes);
                       },
                       bytes});
}

void TransportHost::HandOver() {
  if (gathered_.empty()) return;
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] {
    return ending_ || role_waits_ ||
           (unheard_.size() < kMaxUnheard && unheard_bytes_ < kMaxUnheardBytes);
  });
  const bool is_due = !unheard_.empty();
  for (Heard& one : gathered_) {
    unheard_bytes_ += one.bytes;
    unheard_.push_back(std::move(one));
  }
  lock.unlock();
  gathered_.clear();
  if (!is_due) net::asio::post(loop_.io(), [this] { Hear(); });
}

Nanos BusierThreadCpu() {
  thread_local ThreadMeter own_meter;
  thread_local Nanos sum = 0;
  return sum += std::max(own_meter.Take(), links_meter ? links_meter->Take() : 0);
}

}  // namespace needlepoint::runtime
