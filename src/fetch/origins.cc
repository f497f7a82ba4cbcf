#include "fetch/origins.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/saturating.h"
#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {
namespace {

const std::string& NameOf(Field origin, const Topology& topology, uint32_t s) {
  const Topology::Switch& one = topology.switches[s];
  return origin == Field::kSwitch ? one.name : topology.sites[one.site];
}

}  // namespace

std::vector<std::vector<uint32_t>> SwitchesByOrigin(const bounds::Leaf& leaf,
                                                    const Topology& topology) {
  if (leaf.origins.empty()) return {bounds::FirstColumns(topology.switches.size())};
  // In the order of their first switches, so that readers keep their hints when a switch joins.
  std::vector<std::vector<uint32_t>> groups;
  std::map<std::vector<std::string_view>, size_t> group_of;
  for (uint32_t s = 0; s < topology.switches.size(); ++s) {
    std::vector<std::string_view> names;
    names.reserve(leaf.origins.size());
    for (const Field origin : leaf.origins) names.emplace_back(NameOf(origin, topology, s));
    const auto [group, is_new] = group_of.try_emplace(std::move(names), groups.size());
    if (is_new) groups.emplace_back();
    groups[group->second].push_back(s);
  }
  return groups;
}

void AddRowsOfOrigin(const bounds::Leaf& leaf, const Topology& topology,
                     std::span<const uint32_t> switches, bounds::Relation own,
                     bounds::Relation& all) {
  if (leaf.origins.empty()) {
    all = std::move(own);
    return;
  }
  bounds::Cells names;
  for (const Field origin : leaf.origins) {
    names.push_back(bounds::Bound::Of(NameOf(origin, topology, switches[0])));
  }
  for (bounds::Row& row : own.rows) {
    row.cells.insert(row.cells.begin(), names.begin(), names.end());
    all.rows.push_back(std::move(row));
  }
  all.key = bounds::FirstColumns(leaf.key_count);
}

// A pin holds at every switch, so each reader's most important ones go first.
program::Focus FocusOf(std::span<Reader* const> readers) {
  std::vector<program::Focus> each;
  size_t longest = 0;
  for (const Reader* reader : readers) {
    each.push_back(dynamic_cast<const KeyedReader&>(*reader).Focus());
    longest = std::max(longest, each.back().pins.size());
  }
  if (each.size() == 1) return std::move(each[0]);
  program::Focus all;
  std::set<program::Key> known;
  for (size_t i = 0; i < longest; ++i) {
    for (const program::Focus& focus : each) {
      if (i < focus.pins.size() && known.insert(focus.pins[i]).second) {
        all.pins.push_back(focus.pins[i]);
      }
    }
  }
  for (const program::Focus& focus : each) {
    all.zooms.insert(all.zooms.end(), focus.zooms.begin(), focus.zooms.end());
  }
  return all;
}

void ReportAll(std::span<Reader* const> readers, LeafUsage& usage) {
  for (Reader* reader : readers) {
    LeafUsage own;
    reader->Report(own);
    usage.AddDoubts(own);
    usage.measured |= own.measured;
    AddSaturating(usage.packets, own.packets);
    AddSaturating(usage.cell_volume, own.cell_volume);
    usage.busiest_packets = std::max(usage.busiest_packets, own.busiest_packets);
    usage.busiest_spills_wanted = std::max(usage.busiest_spills_wanted, own.busiest_spills_wanted);
    usage.busiest_entries_used = std::max(usage.busiest_entries_used, own.busiest_entries_used);
    usage.threshold = std::max(usage.threshold, own.threshold);
  }
  // Many may want the same pins.
  if (readers.size() > 1) usage.pins_wanted = FocusOf(readers).pins.size();
}

}  // namespace needlepoint::fetch
