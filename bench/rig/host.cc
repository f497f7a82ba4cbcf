#include "rig/host.h"

#include <algorithm>
#include <ctime>
#include <tuple>

#include "base/hash.h"
#include "base/parallel.h"
#include "runtime/transport.h"

namespace needlepoint::rig {
namespace {

// To write or read one message over TLS; see journal/rig.md.
constexpr Nanos kSocketCpu = 9'500;
constexpr size_t kPacketPayloadBytes = 1'448;
constexpr size_t kPacketHeaderBytes = 90;   // Ethernet's with its gap, IP's and TCP's.
constexpr size_t kMessageHeaderBytes = 26;  // A frame's length, and a TLS record's.
constexpr Nanos kCpuClockPeriod = 200'000;

Nanos ReadClock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

// The thread's own clock takes a system call, so the steady clock fills in short spans.
Nanos ThreadCpu() {
  thread_local Nanos steady_then = 0;
  thread_local Nanos cpu_then = 0;
  thread_local Nanos latest = 0;
  const Nanos steady = ReadClock(CLOCK_MONOTONIC);
  if (steady - steady_then > kCpuClockPeriod) {
    steady_then = steady;
    cpu_then = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  }
  return latest = std::max(latest, cpu_then + steady - steady_then);
}

constexpr auto kIsLater = [](const auto& one, const auto& other) {
  return std::tie(one.due, one.serial) > std::tie(other.due, other.serial);
};

}  // namespace

Nanos Host::Now() {
  if (hardware_.charges_cpu && running_) {
    const Nanos cpu = ThreadCpu();
    clock_ += cpu - std::exchange(cpu_at_clock_, cpu);
  }
  return clock_;
}

void Host::After(Nanos delay, std::function<void()> callback) {
  At(Now() + std::max<Nanos>(delay, 0), std::move(callback));
}

void Host::At(Nanos time, std::function<void()> callback) {
  events_.push_back({time, ++serial_, std::move(callback)});
  std::ranges::push_heap(events_, kIsLater);
}

Nanos Host::RunAside(const std::function<void()>& work) {
  Now();
  work();
  if (!hardware_.charges_cpu) return 0;
  const Nanos cpu = ThreadCpu();
  return cpu - std::exchange(cpu_at_clock_, cpu);
}

void Host::Offload(std::function<void()> work, std::function<void()> done) {
  After(0, [this, work = std::move(work), done = std::move(done)]() mutable {
    After(RunAside(work), std::move(done));
  });
}

void Host::OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) {
  After(0, [this, lane, work = std::move(work), done = std::move(done)]() mutable {
    const Nanos took = RunAside(work);
    Nanos& free_at = lanes_free_at_[lane];
    free_at = std::max(free_at, clock_) + took;
    At(free_at, std::move(done));
  });
}

uint64_t Host::Random() { return Mix(id_, ++draws_); }

Nanos Host::TimeOnLink(size_t bytes) const {
  if (hardware_.link_bits_per_second == 0 || clock_ < limited_from_) return 0;
  const size_t payload = bytes + kMessageHeaderBytes;
  const size_t packets = (payload + kPacketPayloadBytes - 1) / kPacketPayloadBytes;
  const auto bits = static_cast<double>(8 * (payload + packets * kPacketHeaderBytes));
  return static_cast<Nanos>(bits * kSecond / hardware_.link_bits_per_second);
}

Nanos Host::Carry(Link& link, Nanos ready, size_t bytes) const {
  link.longest_wait = std::max(link.longest_wait, link.free_at - ready);
  return link.free_at = std::max(link.free_at, ready) + TimeOnLink(bytes);
}

void Host::Post(Host& to, Nanos delay, size_t bytes, std::function<void()> arrive) {
  NP_CHECK(delay >= hardware_.step);
  if (hardware_.charges_cpu) clock_ += kSocketCpu;
  const Nanos now = Now();
  if (now < cut_until_ || out_.free_at - now > TimeOnLink(runtime::kMaxTotalQueuedBytes)) return;
  const Nanos arrives = Carry(out_, now, bytes) + delay;
  const auto lock = LockEagerly(to.inbox_mutex_);
  to.inbox_[arrives / hardware_.step].push_back(
      {arrives, id_, ++serial_, bytes, std::move(arrive)});
}

void Host::TakeArrivals(Nanos end) {
  auto lock = LockEagerly(inbox_mutex_);
  auto due = inbox_.extract(end / hardware_.step - 1);
  lock.unlock();
  if (!due) return;
  std::ranges::sort(due.mapped(), {}, [](const Parcel& parcel) {
    return std::tie(parcel.arrives, parcel.from, parcel.serial);
  });
  for (Parcel& parcel : due.mapped()) {
    if (parcel.arrives < cut_until_) continue;
    const Nanos arrived = Carry(in_, parcel.arrives, parcel.bytes);
    if (hardware_.charges_cpu) At(arrived, [this] { clock_ += kSocketCpu; });
    At(arrived, std::move(parcel.arrive));
  }
}

void Host::RunUntil(Nanos end) {
  TakeArrivals(end);
  const auto has_work = [&] { return !events_.empty() && std::max(events_[0].due, clock_) < end; };
  if (!has_work()) return;
  const Nanos began = cpu_at_clock_ = ThreadCpu();
  running_ = true;
  while (has_work()) {
    std::ranges::pop_heap(events_, kIsLater);
    const Event event = std::move(events_.back());
    events_.pop_back();
    clock_ = std::max(clock_, event.due);
    event.run();
    Now();
  }
  running_ = false;
  cpu_ += ThreadCpu() - began;
}

Stepper::Stepper(std::vector<std::vector<Host*>> groups, size_t threads)
    : groups_(std::move(groups)) {
  while (helpers_.size() + 1 < threads) {
    helpers_.emplace_back([this] {
      for (int seen = 0; seen >= 0; seen = steps_) {
        RunGroups();
        steps_.wait(seen);
      }
    });
  }
}

Stepper::~Stepper() {
  steps_ = -1;
  steps_.notify_all();
}

void Stepper::RunGroups() {
  for (size_t group = next_++; group < groups_.size(); group = next_++) {
    for (Host* host : groups_[group]) host->RunUntil(end_);
    if (--unfinished_ == 0) unfinished_.notify_one();
  }
}

void Stepper::Step(Nanos end) {
  end_ = end;
  unfinished_ = static_cast<int>(groups_.size());
  next_ = 0;
  ++steps_;
  steps_.notify_all();
  RunGroups();
  for (int left = unfinished_; left > 0; left = unfinished_) unfinished_.wait(left);
}

}  // namespace needlepoint::rig
