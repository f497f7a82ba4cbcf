// How long a stream node has been running, and whether other nodes share its time.
#pragma once

#include "runtime/environment.h"
#include "stream/timing.h"

namespace needlepoint::stream {

class NodeClock {
 public:
  NodeClock(runtime::Environment& environment, const Timing& timing)
      : environment_(environment), timing_(timing), now_at_tick_(environment.Now()) {}

  // Call at least `timing.tick` apart. True if the node was paused or its time moved meanwhile.
  bool Tick();

  // Whether the next Tick will say so.
  bool Leaping() const;

  // Decides which windows have closed.
  Nanos Trace() const { return environment_.Now(); }

  // Real time, through pauses too.
  Nanos Steady() const { return environment_.Steady(); }
  Nanos Age() const { return Steady() - began_; }  // Of the process.

  // How long the node has been running, leaving out pauses and steps. It never goes back, and gains
  // at most two ticks on real time. Credits lapse in this time.
  Nanos Awake() const;
  // As it was last read, which each step and each report does. For walks over all switches.
  Nanos last_awake() const { return awake_; }

  // Whether another node's reading of the time agrees, in answer to a message that left at `sent`.
  bool Compare(Nanos sent, Nanos reading);

  // A node that agrees has seen this time go by.
  bool Witnessed(Nanos time) const { return witnessed_ >= time; }

 private:
  runtime::Environment& environment_;
  const Timing& timing_;

  const Nanos began_ = Steady();
  Nanos now_at_tick_;
  Nanos awake_at_tick_ = 0;
  mutable Nanos awake_ = 0;
  Nanos witnessed_ = 0;
};

}  // namespace needlepoint::stream
