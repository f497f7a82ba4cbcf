// Room that tables keyed by destination keep for a surge, which may aim at any live network,
// whatever its usual traffic. Each amount is for the whole network.
#pragma once

#include "allocate/sizing.h"

namespace needlepoint::allocate {

// Whether its pinned keys get bitmaps, which a flood on a few of a key's elements cannot upset.
bool HasPinBitmaps(const Tap& tap);

// Cells, so that few victims share one before they are pinned.
double SurgeCells(const Tap& tap, const Network& network);

// Cache slots, for a count of hosts that must hold every victim of a flood at once.
double SurgeCacheSlots(const Tap& tap, const Network& network);

// Shared slots, for the victims that do not win their cells' seats.
double SurgeSlots(const Tap& tap, const Network& network);

// Pins, in the table's pool.
double SurgePins(const Tap& tap, const Network& network);

// Entries for the victims that a table keyed by something else, such as the source, can skip.
double SurgeSkips(const Tap& tap, const Network& network);

// The spills that one region keeps in reserve, if it has that share of the live networks.
int64_t SurgeReserve(const Tap& tap, double net_share, const Network& network);

// As a band's is. Spare room is spread over all of its prefixes, so little of that is where an
// attack falls.
bool HasScatteredScope(const Tap& tap);

// Spills for the whole scope, that only its pinned keys may take.
int64_t PinnedReserve(const Tap& tap);

}  // namespace needlepoint::allocate
