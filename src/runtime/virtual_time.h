// Time that passes only when told to, for tests and the simulator.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/environment.h"

namespace needlepoint::runtime {

// Runs events in time order, and those of one instant in the order that they were added.
class VirtualTime {
 public:
  explicit VirtualTime(Nanos start = 0) : now_(start) {}

  Nanos Now() const { return now_; }
  void After(Nanos delay, std::function<void()> event);

  void RunUntil(Nanos time);
  void RunFor(Nanos duration) { RunUntil(now_ + duration); }

 private:
  Nanos now_;
  std::multimap<Nanos, std::function<void()>> events_;
};

// One node's view of a VirtualTime. Destroying it drops the node's pending callbacks.
class VirtualEnvironment : public Environment {
 public:
  using Sender = std::function<void(protocol::NodeId to, protocol::Message message)>;

  // `time` outlives this. Without a `sender`, messages are lost.
  explicit VirtualEnvironment(VirtualTime& time, Sender sender = nullptr, uint64_t seed = 0)
      : time_(time), sender_(std::move(sender)), seed_(seed) {}

  Nanos Now() override { return time_.Now() + clock_error_; }
  Nanos Steady() override { return time_.Now() - began_; }
  void After(Nanos delay, std::function<void()> callback) override;
  void Send(protocol::NodeId to, protocol::Message message) override;
  void Offload(std::function<void()> work, std::function<void()> done) override;
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override;
  uint64_t Random() override;

  void SetClockError(Nanos error) { clock_error_ = error; }
  // Offloaded work then takes so long each, one at a time: in each lane, and outside them.
  void SetOffloadTime(Nanos time) { offload_time_ = time; }
  // Overrides that for one lane.
  void SetLaneTime(size_t lane, Nanos time) { lanes_[lane].work_time = time; }

  // Callbacks that fall due while the node is paused run, in order, when it resumes.
  void Pause() { paused_ = true; }
  void Resume();

 private:
  struct Thread {
    std::optional<Nanos> work_time;
    Nanos free_at = 0;
  };

  void Post(Thread& thread, std::function<void()> work, std::function<void()> done);
  void Deliver(std::function<void()> callback);

  VirtualTime& time_;
  const Nanos began_ = time_.Now();
  Sender sender_;
  uint64_t seed_;
  uint64_t draws_ = 0;
  Nanos clock_error_ = 0;
  Nanos offload_time_ = 0;
  Thread thread_;
  std::map<size_t, Thread> lanes_;
  bool paused_ = false;
  std::vector<std::function<void()>> held_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace needlepoint::runtime
