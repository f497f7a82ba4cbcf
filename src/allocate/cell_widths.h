// How many bits a table's counters get. A counter that saturates only widens a bound, so the
// widths suit the expected traffic, and a key that outgrows them is counted whole once it is
// pinned.
#pragma once

#include <span>

#include "allocate/sizing.h"
#include "program/program.h"

namespace needlepoint::allocate {

// Whether narrow cells would gain anything, where the busiest switch has so many packets a window.
bool LacksCells(double busiest_packets, const Network& network);

// Leaves the table as it is if one of its taps needs full counters.
void NarrowCells(std::span<const Tap* const> taps, program::Table& table);

}  // namespace needlepoint::allocate
