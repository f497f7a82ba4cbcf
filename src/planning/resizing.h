// Replaces a query's loads from training with what live usage shows.
#pragma once

#include <optional>

#include "planning/sizing.h"
#include "planning/usage_log.h"

namespace needlepoint::planning {

struct Revision {
  PlannedQuery query;   // Sized anew.
  bool urgent = false;  // Its results are inexact, or its room was only a guess.
};

// The most packets that a switch was last seen to count for one of the query's taps.
double BusiestPackets(const History& history);

// None if the query is laid out well enough. `small` says that the network still is.
std::optional<Revision> Revise(const PlannedQuery& query, const History& history, bool small,
                               const pipeline::Program& program, const Network& network);

}  // namespace needlepoint::planning
