// How many bits a table's counters get. A counter that saturates gives only a lower bound. So cells
// are narrow only where that bound settles whether the key is a row, and the key can then get a
// pin, which counts it whole.
#pragma once

#include <span>

#include "allocate/sizing.h"
#include "program/program.h"

namespace needlepoint::allocate {

// Whether narrow cells would gain anything, where the busiest switch has so many packets a window.
bool LacksCells(double busiest_packets, const Network& network);

// Makes its taps' cells count as far as the query's tests need, or else gives them full widths.
// True if that changed any.
bool WidenCellsToDecide(AllocatedQuery& query);

// However deeply its room is cut.
uint32_t FewestPins(const Tap& tap);

// Leaves the table as it is if one of its taps needs full counters.
void NarrowCells(std::span<const Tap* const> taps, program::Table& table);

}  // namespace needlepoint::allocate
