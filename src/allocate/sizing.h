// Turns a query's loads into the room that it needs and the tuples that it will cost.
#pragma once

#include "allocate/allocation.h"
#include "config/config.h"

namespace needlepoint::allocate {

inline constexpr int64_t kMostNeedDivisor = 16;
inline constexpr double kPinReach = 8;  // Keys within this factor of the threshold are pinned.
// One lost spill leaves a distinct follower's key undecided, and a cache that was cut lets repeats
// through.
inline constexpr double kFollowerSpillMargin = 3;

// What all of planning is done for.
struct Network {
  Config config;
  Topology topology;
  size_t removed_switches = 0;  // They keep their places in the topology.
  uint32_t level = 1;           // Of the protocol that its members speak.

  double Switches() const {
    return std::max(1.0, static_cast<double>(topology.switches.size() - removed_switches));
  }
  bool IsBaseline() const { return config.strategy != Strategy::kNeedlepoint; }

  bool HasDirectRoutes() const;  // See program/direct_routes.h.

  double SpillsPerWindow() const;  // At each switch.

  // Whether a switch with so many packets a window can afford to hold them for every table.
  bool IsSmall(double busiest_packets) const;
};

// Sets the taps' rooms, sampling and thinning and the query's tuples, from the taps' loads and the
// query's coarseness.
void Size(AllocatedQuery& query, const Network& network);

// The fewest with which a tap that leads, or is read whole, seldom has to fetch spills.
int64_t NeededCells(const Tap& tap);

// The sized query with needs of a `divisor`th, for switches that are short of registers. Its cells
// may then be crowded, so it is priced for listing more of them and fetching spills.
AllocatedQuery WithLessRoom(AllocatedQuery query, int64_t divisor, const Network& network);

// Of what the tap's busiest switch sees, the part at a busy switch that is not its home.
double AwayShare(const Tap& tap, const Network& network);

// The regions that a sized tap's scope should be cut into.
uint32_t PartsFor(const Tap& tap, const Network& network);

// Null if there is none.
const Tap* LeaderOf(const AllocatedQuery& query);

// Of the leaves that read the tap, the one that leads, or else the one of the latest window.
uint32_t MainLeafOf(const Tap& tap, const AllocatedQuery& query);

}  // namespace needlepoint::allocate
