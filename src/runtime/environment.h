// All that a role may touch besides the store. The real event loop and the simulator provide it.
#pragma once

#include <functional>

#include "config/config.h"
#include "plan/members.h"
#include "protocol/messages.h"

namespace needlepoint::runtime {

// What every node knows from the start.
struct Cluster {
  Config config;
  Topology topology;
  Timeline timeline;
  // Under a conductor (protocol::Proceed), Now is the wall clock and says nothing about windows.
  bool unpaced = false;
  // Those of the cluster file, for plans from before plans named their members.
  std::optional<plan::Members> listed;
  double speed = 1;                        // Trace time for each unit of real time, if it is paced.
  std::vector<std::string> planner_zones;  // By planner, or empty.
  int64_t store_quota_bytes = int64_t{8} << 30;
  Nanos (*process_cpu)() = [] { return Nanos{0}; };  // So far, like the next.
  Nanos (*thread_cpu)() = [] { return Nanos{0}; };
  protocol::Host host;
};

// Callbacks run one at a time on the role's thread, never from inside the call that set them up,
// and never after the role is destroyed.
class Environment {
 public:
  virtual ~Environment() = default;

  // Trace time. It can step either way.
  virtual Nanos Now() = 0;

  // Runs at the same rate from an arbitrary origin, also through a pause, and never steps.
  virtual Nanos Steady() = 0;

  // The delay is in trace time, and clock steps do not change it.
  virtual void After(Nanos delay, std::function<void()> callback) = 0;

  // Never blocks. The message is dropped if the peer is unreachable or its queue is full.
  virtual void Send(protocol::NodeId to, protocol::Message message) = 0;

  // Runs `work` on another thread, then `done` on the role's.
  virtual void Offload(std::function<void()> work, std::function<void()> done) = 0;
  // Likewise, on a thread that runs only the work of `lane`, so that no other work waits for it.
  virtual void OffloadApart(size_t lane, std::function<void()> work,
                            std::function<void()> done) = 0;

  virtual uint64_t Random() = 0;
};

class Node {
 public:
  virtual ~Node() = default;
  virtual void Start() = 0;
  // `bytes` is the message's size on the wire.
  virtual void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) = 0;
};

}  // namespace needlepoint::runtime
