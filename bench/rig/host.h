// Machines on virtual time, each with a clock of its own, so that many threads can run them.
//
// All take one step together. Nothing that a host sends arrives in the same step, so they need not
// hear of each other until its end, and a run does not depend on the number of threads.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/environment.h"

namespace needlepoint::rig {

struct Hardware {
  Nanos step = 5 * kMillisecond;    // Also the delay between any two hosts that are not switches.
  double link_bits_per_second = 0;  // Each way. 0 is without limit.
  // A callback takes the CPU time that it really took, and a message that of a socket besides.
  // Off, as runs then differ from each other. Turn it on for delivery times. See journal/rig.md.
  bool charges_cpu = false;
};

// Its callbacks run one at a time. Each piece of offloaded work, or lane of it, has its own core.
class Host : public runtime::Environment {
 public:
  // `id` is unique.
  Host(const Hardware& hardware, uint32_t id, Nanos start)
      : hardware_(hardware), id_(id), clock_(start) {}

  Nanos Now() override;
  Nanos Steady() override { return Now(); }
  void After(Nanos delay, std::function<void()> callback) override;
  void Send(protocol::NodeId /*to*/, protocol::Message /*message*/) override {}
  void Offload(std::function<void()> work, std::function<void()> done) override;
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override;
  uint64_t Random() override;

  // Runs `arrive` on the other host, once so many bytes have passed this host's link, the `delay`
  // of at least a step, and the other's link. It is lost if either is cut off, or if the queue here
  // is full.
  void Post(Host& to, Nanos delay, size_t bytes, std::function<void()> arrive);

  // `end` is a multiple of the step, and one step after the last.
  void RunUntil(Nanos end);

  // These are for between steps.
  void At(Nanos time, std::function<void()> callback);
  void DropCallbacks() { events_.clear(); }
  void LimitLinkFrom(Nanos time) { limited_from_ = time; }
  void PauseUntil(Nanos time) { clock_ = std::max(clock_, time); }
  void CutOffUntil(Nanos time) { cut_until_ = std::max(cut_until_, time); }

  const Hardware& hardware() const { return hardware_; }
  Nanos cpu() const { return cpu_; }  // Really taken, so without sockets.
  Nanos longest_queue() const { return std::max(out_.longest_wait, in_.longest_wait); }

 private:
  struct Event {
    Nanos due = 0;
    uint64_t serial = 0;
    std::function<void()> run;
  };
  struct Parcel {
    Nanos arrives = 0;
    uint32_t from = 0;
    uint64_t serial = 0;
    size_t bytes = 0;
    std::function<void()> arrive;
  };
  struct Link {
    Nanos free_at = 0;
    Nanos longest_wait = 0;
  };

  Nanos TimeOnLink(size_t bytes) const;
  Nanos Carry(Link& link, Nanos ready, size_t bytes) const;  // When it has passed.
  void TakeArrivals(Nanos end);
  Nanos RunAside(const std::function<void()>& work);  // How long it takes on its own core.

  const Hardware hardware_;
  const uint32_t id_;
  Nanos clock_;
  Nanos cpu_at_clock_ = 0;  // The thread's, when the clock was last moved.
  bool running_ = false;
  Nanos cpu_ = 0;
  Nanos cut_until_ = 0;
  Nanos limited_from_ = 0;
  uint64_t serial_ = 0;
  uint64_t draws_ = 0;
  std::vector<Event> events_;  // A heap.
  std::map<size_t, Nanos> lanes_free_at_;
  Link out_;
  Link in_;

  std::mutex inbox_mutex_;
  std::map<int64_t, std::vector<Parcel>> inbox_;  // By the step in which they arrive.
};

// Runs hosts on threads. The hosts of one group share something, so one thread runs them in turn.
// A step is often shorter than a thread takes to wake, so it waits only for those that took a
// group.
class Stepper {
 public:
  Stepper(std::vector<std::vector<Host*>> groups, size_t threads);
  ~Stepper();

  void Step(Nanos end);  // See Host::RunUntil.

 private:
  void RunGroups();

  const std::vector<std::vector<Host*>> groups_;
  std::atomic<Nanos> end_ = 0;
  std::atomic<size_t> next_ = groups_.size();
  std::atomic<int> unfinished_ = 0;
  std::atomic<int> steps_ = 0;  // Below 0 to stop.
  std::vector<std::jthread> helpers_;
};

}  // namespace needlepoint::rig
