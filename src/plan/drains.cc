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

Member InService(const std::vector<Drain>& drains, const Members& members, uint32_t id) {
  Member rest{.terms = {}};
  if (id >= members.switches.size()) return rest;
  const std::string& name = members.topology.switches[id].name;
  for (Member::Term term : members.switches[id].terms) {
    bool remains = true;
    for (const Drain& drain : std::ranges::equal_range(drains, name, std::less(), &Drain::name)) {
      if (drain.last < term.first || drain.first > term.last) continue;
      if (drain.first > term.first) rest.terms.push_back({term.first, drain.first - 1});
      remains = drain.last < term.last;
      if (!remains) break;
      term.first = drain.last + 1;
    }
    if (remains) rest.terms.push_back(term);
  }
  return rest;
}

std::vector<uint32_t> DrainedIn(const std::vector<Drain>& drains, const Members& members,
                                Window last, int64_t windows) {
  if (drains.empty()) return {};
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    const auto applies = [&](const Drain& drain) {
      const Window from = std::max(drain.first, last - windows + 1);
      const Window to = std::min(drain.last, last);
      return from <= to && members.switches[id].ServesIn(from, to);
    };
    const std::string& name = members.topology.switches[id].name;
    const auto own = std::ranges::equal_range(drains, name, std::less(), &Drain::name);
    if (std::ranges::any_of(own, applies)) ids.push_back(id);
  }
  return ids;
}

}  // namespace needlepoint::plan
