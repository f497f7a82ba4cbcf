// What each table of a plan spilled in one window, and what it lost.
#pragma once

#include "allocate/allocation.h"
#include "emulator/data_plane.h"

namespace needlepoint {

// `snapshots` are by switch, and null for one that did not count.
void PrintSpills(const allocate::Allocation& plan, const SwitchLimits& limits,
                 std::span<const std::unique_ptr<emulator::Snapshot>> snapshots);

}  // namespace needlepoint
