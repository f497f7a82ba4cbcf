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
  Severity severity = Severity::kNodes;
  std::vector<std::string> log;  // A line for each fault.
};

// Every fault has ended when kHealWindow starts.
Schedule ScheduleFaults(World& world, Dice dice);

}  // namespace needlepoint::sim
