#include "plan/members.h"

#include <algorithm>
#include <map>

namespace needlepoint::plan {
namespace {

std::vector<uint32_t> Serving(const std::vector<Member>& members, Window window) {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < members.size(); ++id) {
    if (members[id].Serves(window)) ids.push_back(id);
  }
  return ids;
}

// A node without a zone may be in any.
int64_t MostStreamsInAZone(const Members& members) {
  std::map<std::string_view, int64_t> sizes;
  int64_t most = 0;
  for (const uint32_t id : members.StreamsIn(kNever)) ++sizes[members.streams[id].zone];
  const int64_t anywhere = sizes[""];
  for (const auto& [zone, size] : sizes) most = std::max(most, zone.empty() ? 1 : size + anywhere);
  return most;
}

}  // namespace

bool Member::ServesIn(Window first, Window last) const {
  return std::ranges::any_of(
      terms, [&](const Term& term) { return term.first <= last && first <= term.last; });
}

bool Member::ServesThroughout(Window first, Window last) const {
  return std::ranges::any_of(
      terms, [&](const Term& term) { return term.first <= first && last <= term.last; });
}

std::vector<uint32_t> Members::SwitchesIn(Window window) const { return Serving(switches, window); }
std::vector<uint32_t> Members::StreamsIn(Window window) const { return Serving(streams, window); }

std::optional<uint32_t> FindSwitch(const Topology& topology, std::string_view name) {
  for (uint32_t id = topology.switches.size(); id-- > 0;) {
    if (topology.switches[id].name == name) return id;
  }
  return std::nullopt;
}

std::optional<uint32_t> Members::FindSwitchAt(std::string_view name, std::string_view address,
                                              std::string_view site) const {
  for (uint32_t id = switches.size(); id-- > 0;) {
    const Topology::Switch& entry = topology.switches[id];
    if (entry.name != name || switches[id].address != address) continue;
    if (site.empty() || topology.sites[entry.site] == site) return id;
  }
  return std::nullopt;
}

std::vector<uint32_t> Members::SwitchesNamed(std::string_view name, Window from) const {
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; id < switches.size(); ++id) {
    if (topology.switches[id].name == name && switches[id].ServesFrom(from)) ids.push_back(id);
  }
  return ids;
}

// A file cannot undo a request. Otherwise it alone says where the switch is.
std::optional<uint32_t> Members::FindSeat(std::string_view name, std::string_view address,
                                          std::string_view site, Window from) const {
  const std::optional<uint32_t> last = FindSwitchAt(name, address, "");
  if (!last || !switches[*last].ServesFrom(from)) return last;
  if (switches[*last].IsRemoved() || WasSitedByRequest(*last)) {
    return site.empty() || HasBeenIn(topology, name, site) ? last : std::nullopt;
  }
  if (site.empty() && switches[*last].site_by_request) return last;
  const bool stays = SiteOf(*last) == (site.empty() ? name : site);
  return stays ? last : std::nullopt;
}

bool Members::WasSitedByRequest(uint32_t id) const {
  const Topology::Switch& entry = topology.switches[id];
  for (uint32_t earlier = id + 1; earlier-- > 0;) {
    if (topology.switches[earlier].name != entry.name) continue;
    if (topology.switches[earlier].site != entry.site) break;
    if (!switches[earlier].site_by_request) return false;
  }
  return true;
}

Window LastRemoval(const Members& members, Window from, Window until) {
  Window last = 0;
  for (size_t id = 0; id < members.switches.size(); ++id) {
    for (const Member::Term& term : members.switches[id].terms) {
      if (term.last >= until || term.last < last) continue;
      const Window next = term.last + 1;
      const Window needed = std::max(next, from);
      const auto serves = [&](uint32_t other) { return members.switches[other].Serves(needed); };
      if (std::ranges::none_of(members.SwitchesNamed(members.topology.switches[id].name, needed),
                               serves))
        last = next;
    }
  }
  return last;
}

bool HasBeenIn(const Topology& topology, std::string_view name, std::string_view site) {
  return std::ranges::any_of(topology.switches, [&](const Topology::Switch& entry) {
    return entry.name == name && topology.sites[entry.site] == site;
  });
}

Config ConfigFor(Config config, const Members& members) {
  const int64_t nodes = std::ssize(members.StreamsIn(kNever));
  const int64_t own = config.budget / config.stream_nodes;
  config.budget += own * (nodes - config.stream_nodes);
  if (members.share.value_or(own) != own) config.budget = *members.share * nodes;
  config.stream_nodes = nodes;
  if (config.spare_zone) config.spare_stream_nodes = MostStreamsInAZone(members);
  return config;
}

Members FirstMembers(const Topology& topology, int64_t stream_nodes) {
  return {topology, std::vector<Member>(topology.switches.size()),
          std::vector<Member>(stream_nodes)};
}

}  // namespace needlepoint::plan
