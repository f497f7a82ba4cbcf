// The windows in which results leave a switch's packets out.
#pragma once

#include <string>
#include <vector>

#include "plan/members.h"

namespace needlepoint::plan {

// From this level on, switches hear of drains, and leave drained windows out of their long tables.
inline constexpr uint32_t kHeardDrainLevel = 2;

bool IsDrained(const std::vector<Drain>& drains, std::string_view name, Window window);
bool HasDrain(const std::vector<Drain>& drains, std::string_view name, Window from);  // Or later.

// From that window on, in place of what was scheduled for the switch then or later.
void SetDrained(std::vector<Drain>& drains, const std::string& name, bool drained, Window from);

// For a plan that starts at `from`, and whose results read so many windows before their own:
// without those that are over by then. A drain ends when its switch has left.
std::vector<Drain> DrainsFrom(std::vector<Drain> drains, const Members& members, Window from,
                              int64_t lookback);

// The switch with its drains cut out of its terms. Its long tables count in the windows that
// remain.
Member InService(const std::vector<Drain>& drains, const Members& members, uint32_t id);

// The ids of the switches that are drained members in any of so many windows up to `last`, in
// order.
std::vector<uint32_t> DrainedIn(const std::vector<Drain>& drains, const Members& members,
                                Window last, int64_t windows = 1);

}  // namespace needlepoint::plan
