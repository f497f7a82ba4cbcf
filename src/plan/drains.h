// The windows in which results leave a switch's packets out.
#pragma once

#include <string>
#include <vector>

#include "plan/members.h"

namespace needlepoint::plan {

// By name, so that it follows a switch that moves. Lists of them are in order.
struct Drain {
  std::string name;
  Window first = 0;  // 0 once it is in force in the earliest window that its plan reads.
  Window last = kNever;
  auto operator<=>(const Drain&) const = default;
};

bool IsDrained(const std::vector<Drain>& drains, std::string_view name, Window window);
bool HasDrain(const std::vector<Drain>& drains, std::string_view name, Window from);  // Or later.

// From that window on, in place of what was scheduled for the switch then or later.
void SetDrained(std::vector<Drain>& drains, const std::string& name, bool drained, Window from);

// For a plan that starts at `from`, and whose results read so many windows before their own:
// without those that are over by then. A drain ends when its switch has left.
std::vector<Drain> DrainsFrom(std::vector<Drain> drains, const Members& members, Window from,
                              int64_t lookback);

// Whether the switch is a member, and not drained, in any of those windows. A long window counts it
// if so, as a switch cannot take some windows' packets out of its long tables again.
bool CountsIn(const std::vector<Drain>& drains, const Members& members, uint32_t id, Window first,
              Window last);

// The ids of the window's members that are drained in it, in order.
std::vector<uint32_t> DrainedIn(const std::vector<Drain>& drains, const Members& members,
                                Window window);

}  // namespace needlepoint::plan
