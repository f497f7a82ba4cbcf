#include "plan/drains.h"

#include <algorithm>

namespace needlepoint::plan {

bool IsDrained(const std::vector<Drain>& drains, std::string_view name, Window window) {
  return std::ranges::any_of(
      std::ranges::equal_range(drains, name, std::less(), &Drain::name),
      [window](const Drain& drain) { return drain.first <= window && window <= drain.last; });
}

bool HasDrain(const std::vector<Drain>& drains, std::string_view name, Window from) {
  return std::ranges::any_of(
      drains, [&](const Drain& drain) { return drain.name == name && drain.last >= from; });
}

void SetDrained(std::vector<Drain>& drains, const std::string& name, bool drained, Window from) {
  std::erase_if(drains, [&](const Drain& old) { return old.name == name && old.first >= from; });
  bool extended = false;
  for (Drain& old : drains) {
    if (old.name != name || old.last < from - 1) continue;
    old.last = drained ? kNever : from - 1;
    extended = true;
  }
  if (drained && !extended) drains.push_back({name, from});
  std::ranges::sort(drains);
}

std::vector<Drain> DrainsFrom(std::vector<Drain> drains, const Members& members, Window from,
                              int64_t lookback) {
  const Window earliest = from - lookback;
  for (Drain& drain : drains) {
    if (members.SwitchesNamed(drain.name, from).empty())
      drain.last = std::min(drain.last, from - 1);
    if (drain.first <= earliest) drain.first = 0;
  }
  std::erase_if(drains,
                [&](const Drain& drain) { return drain.last < std::max(earliest, drain.first); });
  return drains;
}

bool CountsIn(const std::vector<Drain>& drains, const Members& members, uint32_t id, Window first,
              Window last) {
  const Member& member = members.switches[id];
  const std::string& name = members.topology.switches[id].name;
  for (const Drain& drain : std::ranges::equal_range(drains, name, std::less(), &Drain::name)) {
    if (drain.last < first || drain.first > last) continue;
    if (drain.first > first && member.ServesIn(first, drain.first - 1)) return true;
    if (drain.last >= last) return false;
    first = drain.last + 1;
  }
  return member.ServesIn(first, last);
}

std::vector<uint32_t> DrainedIn(const std::vector<Drain>& drains, const Members& members,
                                Window window) {
  if (drains.empty()) return {};
  std::vector<uint32_t> ids = members.SwitchesIn(window);
  std::erase_if(ids, [&](uint32_t id) {
    return !IsDrained(drains, members.topology.switches[id].name, window);
  });
  return ids;
}

}  // namespace needlepoint::plan
