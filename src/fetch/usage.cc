#include "fetch/usage.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/saturating.h"

namespace needlepoint::fetch {
namespace {

constexpr size_t kMaxCrowdedPrefixes = 8;

}  // namespace

void LeafUsage::AddDoubts(const LeafUsage& other) {
  crowded_cells += other.crowded_cells;
  keys_in_doubt += other.keys_in_doubt;
  pins_wanted += other.pins_wanted;
  for (const Prefix& prefix : other.crowded_prefixes) AddCrowded(prefix);
  close_hosts.insert(close_hosts.end(), other.close_hosts.begin(), other.close_hosts.end());
}

// Parts may have different busiest switches, so those sums can be too high.
void LeafUsage::AddLoad(const LeafUsage& other) {
  measured &= other.measured;
  AddSaturating(packets, other.packets);
  AddSaturating(cell_volume, other.cell_volume);
  AddSaturating(busiest_packets, other.busiest_packets);
  AddSaturating(busiest_spills_wanted, other.busiest_spills_wanted);
  AddSaturating(busiest_entries_used, other.busiest_entries_used);
  threshold = std::max(threshold, other.threshold);
}

void LeafUsage::AddCrowded(const Prefix& prefix) {
  if (crowded_prefixes.size() < kMaxCrowdedPrefixes &&
      std::ranges::count(crowded_prefixes, prefix) == 0) {
    crowded_prefixes.push_back(prefix);
  }
}

std::string FormatUsage(const Usage& usage) {
  std::string text = fmt::format("{}{}, {} tuples, {} rounds", usage.exact ? "exact" : "inexact",
                                 usage.throttled ? ", throttled" : "", usage.tuples, usage.rounds);
  for (const LeafUsage& leaf : usage.leaves) {
    text += fmt::format("; threshold {}, {} pins, {} cells and {} keys in doubt", leaf.threshold,
                        leaf.pins_wanted, leaf.crowded_cells, leaf.keys_in_doubt);
    if (!leaf.measured) continue;
    text += fmt::format(", {} in cells, at most {} packets, {} spills and {} entries a switch",
                        leaf.cell_volume, leaf.busiest_packets, leaf.busiest_spills_wanted,
                        leaf.busiest_entries_used);
  }
  return text;
}

}  // namespace needlepoint::fetch
