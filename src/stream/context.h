// What the parts of a stream node share. It all outlives them.
#pragma once

#include <algorithm>
#include <functional>

#include "protocol/key_book.h"
#include "runtime/environment.h"
#include "stream/node_clock.h"
#include "stream/timing.h"
#include "stream/tuple_budget.h"

namespace needlepoint::stream {

// The ids of those that serve in the latest window.
struct Roster {
  std::vector<uint32_t> switches;
  std::vector<uint32_t> nodes;
  std::vector<uint32_t> witnesses = switches;  // See plan::WitnessesIn.
  uint32_t level = 1;                          // See plan::Members.

  bool IsWitness(uint32_t index) const {
    // Ids have gaps only once a switch has left.
    return (index < witnesses.size() && witnesses[index] == index) ||
           std::ranges::binary_search(witnesses, index);
  }
  // Whether `test` holds for the ids of most witnesses.
  bool HoldsForMost(const auto& test) const {
    return 2 * std::ranges::count_if(witnesses, test) > std::ssize(witnesses);
  }
};

struct Context {
  const runtime::Cluster& cluster;
  uint32_t index = 0;
  runtime::Environment& environment;
  const Timing& timing;
  NodeClock& clock;
  TupleBudget& budget;
  const Roster& roster;
  std::function<void()> wake;  // Has the node look for work soon, before its next tick.
  // To a stream node. A message to this one arrives a moment later, and is no tuple.
  std::function<void(uint32_t node, protocol::PeerMessage)> tell;
  std::shared_ptr<protocol::KeyBook> keys = std::make_shared<protocol::KeyBook>();

  int64_t switches() const { return std::ssize(roster.switches); }
  int64_t nodes() const { return std::ssize(roster.nodes); }
  Nanos PullLead() const { return timing.PullLead(switches()); }
  Nanos SinceClose(Window window) const { return environment.Now() - timing.Close(window); }
  // In awake time, for a pull that leaves now. One that leaves before the close waits at the
  // switch.
  Nanos AnswerableAt(Window window) const {
    return clock.Awake() + std::clamp<Nanos>(-SinceClose(window), 0, PullLead());
  }
};

}  // namespace needlepoint::stream
