// What the parts of a stream node share. It all outlives them.
#pragma once

#include <functional>

#include "net/environment.h"
#include "stream/node_clock.h"
#include "stream/timing.h"
#include "stream/tuple_budget.h"

namespace needlepoint::stream {

struct Context {
  const net::Cluster& cluster;
  uint32_t index = 0;
  net::Environment& environment;
  const Timing& timing;
  NodeClock& clock;
  TupleBudget& budget;
  std::function<void()> wake;  // Has the node look for work soon, before its next tick.

  uint32_t switches() const { return static_cast<uint32_t>(cluster.topology.switches.size()); }
  uint32_t nodes() const { return static_cast<uint32_t>(cluster.config.stream_nodes); }

  // How long an answer may take to leave, and to arrive.
  Nanos PullLife() const { return cluster.unpaced ? timing.unpaced_pull_life : timing.pull_life; }
  Nanos GrantLife() const { return timing.grant_life - timing.pull_life + PullLife(); }
};

}  // namespace needlepoint::stream
