// Replaces a query's loads from training with what live usage shows.
#pragma once

#include <optional>

#include "allocate/sizing.h"
#include "allocate/usage_log.h"

namespace needlepoint::allocate {

// The first ones are dearer, until hints are learned.
inline constexpr int64_t kWindowsToPrice = 4;

struct Revision {
  AllocatedQuery query;  // Sized anew.
  bool urgent = false;   // Its results are inexact, or its room was only a guess.
};

// What the query takes in a window, by a history that is not empty. A window that was throttled or
// lacked a switch never lowers that.
int64_t UsualTuples(const AllocatedQuery& query, const History& history);

// The most packets that a switch was last seen to count for one of the query's taps.
double BusiestPackets(const History& history);

// None if the query is laid out well enough. `small` says that the network still is.
std::optional<Revision> Revise(const AllocatedQuery& query, const History& history, bool small,
                               const program::Program& program, const Network& network);

}  // namespace needlepoint::allocate
