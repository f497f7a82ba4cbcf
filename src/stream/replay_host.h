// Runs a stream node on virtual time, for an unpaced replay.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "stream/stream_node.h"

namespace needlepoint::stream {

// The node cannot tell this from a clock. A switch is always `Timing::one_way` away, computing
// takes no time, and the store answers at once: time stands still until the real answer has come.
//
// All the cluster's hosts keep time together, in the conductor's protocol::Step.
class ReplayHost : public runtime::Node, private runtime::Environment, private store::Store {
 public:
  // `real` and `store` outlive it.
  ReplayHost(const runtime::Cluster& cluster, uint32_t index, runtime::Environment& real,
             store::Store& store, RunFactory make_run = fetch::QueryRun::Create);

  // Whether a switch is out of reach at any moment between two virtual times.
  using Unreachable = std::function<bool(uint32_t switch_index, Nanos from, Nanos to)>;
  // Messages to and from such a switch are lost. A switch cannot see to that itself, as it does not
  // know the virtual time.
  void SetUnreachable(Unreachable unreachable) { unreachable_ = std::move(unreachable); }
  // The switch then answers for each window only so long after its close. Null is no delay.
  void SlowDown(uint32_t switch_index, std::function<Nanos(Window)> delay) {
    if (delay) delays_[switch_index] = std::move(delay);
  }

  void Start() override;
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) override;

 private:
  struct Event {
    std::function<void()> run;
    std::string waits_for;  // Empty once it can run.
  };
  using SharedEvent = std::shared_ptr<Event>;
  struct Flight {
    protocol::NodeId to;
    protocol::Pull pull;  // Kept, as the real network may lose it.
    Nanos answered = 0;   // In virtual time.
    SharedEvent arrival;
    bool lapses = false;  // Before a slow switch seals its window.
    Nanos sent = 0;       // In real time.
    int losses = 0;
    uint64_t id = pull.id;  // The node's. Each try has its own, as a switch answers an id once.
  };

  Nanos Now() override { return elapsed_ + skipped_; }
  Nanos Steady() override { return Now(); }
  void After(Nanos delay, std::function<void()> callback) override;
  void Send(protocol::NodeId to, protocol::Message message) override;
  void Offload(std::function<void()> work, std::function<void()> done) override;
  void OffloadApart(size_t lane, std::function<void()> work, std::function<void()> done) override;
  uint64_t Random() override { return real_.Random(); }

  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) override;
  void Wait(store::KeyRange range, store::Revision after,
            std::function<void(absl::StatusOr<store::Changes>)> done) override;
  void Compact(store::Revision revision) override;

  SharedEvent Schedule(Nanos delay, std::string waits_for);
  void Allow(const SharedEvent& event, std::function<void()> run);
  void Transact(store::Txn txn, bool repeated, const SharedEvent& event,
                std::function<void(absl::StatusOr<store::TxnResult>)> done);
  void Excuse(protocol::NodeId from, const protocol::Pull& pull);
  Nanos DelayOf(uint32_t switch_index, Window window) const;
  void Launch(Flight flight);
  void Land(protocol::NodeId from, protocol::Report report, size_t bytes);
  void ProbeLateSwitches();
  void Take(protocol::NodeId conductor, protocol::Step step);
  void Proceed();

  const Timing timing_;
  const Topology topology_;
  runtime::Environment& real_;
  store::Store& store_;
  Unreachable unreachable_ = [](uint32_t, Nanos, Nanos) { return false; };
  std::map<uint32_t, std::function<Nanos(Window)>> delays_;  // By switch.
  Nanos elapsed_ = 0;                                        // Timers go by this.
  Nanos skipped_;                                            // What the clock is ahead of that.
  std::multimap<Nanos, SharedEvent> events_;
  std::map<uint64_t, Flight> flights_;                     // By the pull's id.
  std::map<uint32_t, std::pair<uint64_t, Nanos>> probes_;  // By switch: the id, and when it left.

  protocol::NodeId conductor_;
  protocol::Stepped stepped_;  // The answer to the latest step, once it is taken.
  bool stepping_ = false;
  Nanos idle_until_ = 0;  // The clock then skips most of the step; 0 if it does not.
  StreamNode node_;
};

}  // namespace needlepoint::stream
