// Draws a seed's faults, and schedules them.
#pragma once

#include <string>
#include <vector>

#include "sim/world.h"

namespace needlepoint::sim {

// Each includes the faults of those before it. docs/reference/results.md has the promises for each.
enum class Severity : uint8_t {
  kNodes,     // Two stream nodes and one planner at a time, and elections in the store.
  kSwitches,  // Any switches, and a network that loses, repeats, reorders and delays.
  kAnything,  // Any number of nodes, outages of the store, overload, and a restart of everything.
};

struct Schedule {
  struct Fault {
    NodeId node;
    Nanos start = 0;
    Nanos end = 0;
    bool slow_link = false;
  };

  Severity severity = Severity::kNodes;
  std::vector<std::string> log;  // A line for each fault.
  std::vector<Fault> faults;     // Those that strike one node.
};

// Makes some switches seal some windows late, until kHealWindow. Call it before the world is made.
void SlowDownSwitches(Workload& workload, Dice dice);

// Every fault has ended when kHealWindow starts.
Schedule ScheduleFaults(World& world, Dice dice);

}  // namespace needlepoint::sim
