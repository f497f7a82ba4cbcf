#include "spill_report.h"

#include <fmt/core.h>

#include <set>

#include "emulator/sealed_window.h"

namespace needlepoint {
namespace {

struct TableSpills {
  uint64_t wanted = 0;  // At the switch with most, like the next.
  uint64_t held = 0;
  std::set<uint32_t> lossy;  // Regions, at any switch.

  // Returns the spills that the switch holds.
  uint64_t Add(const emulator::SealedTable& table) {
    uint64_t wanted_here = 0;
    uint64_t held_here = 0;
    for (uint32_t region = 0; region < table.layout().regions.size(); ++region) {
      const auto entries = table.EntriesOf(region);
      wanted_here += table.SpillsWanted(region);
      held_here += table.CountMetered(entries);
      for (uint32_t entry = entries.first; entry < entries.end; ++entry) {
        if (!table.contents().rows.Repeats(entry) && !table.IsWhole(entry)) lossy.insert(region);
      }
    }
    wanted = std::max(wanted, wanted_here);
    held = std::max(held, held_here);
    return held_here;
  }
};

// Of one of the table's readers.
std::string LeafName(const allocate::Allocation& plan, uint32_t table) {
  const auto view = std::ranges::find(plan.program.views, table, &program::View::table);
  for (const allocate::AllocatedQuery& query : plan.queries) {
    const auto tap = std::ranges::find(query.taps, view->tap, &allocate::Tap::id);
    if (tap != query.taps.end()) return fmt::format("{}/{}", query.name, tap - query.taps.begin());
  }
  return "";
}

}  // namespace

void PrintSpills(const allocate::Allocation& plan, const SwitchLimits& limits,
                 std::span<const std::unique_ptr<emulator::Snapshot>> snapshots) {
  constexpr std::string_view kLine = "{:>6}{:>6}{:>7}{:>11}{:>8}  {}\n";
  fmt::print(kLine, "views", "lossy", "kbit", "wanted", "held", "table");
  std::vector<uint64_t> held(snapshots.size());
  for (uint32_t t = 0; t < plan.program.tables.size(); ++t) {
    TableSpills spills;
    for (size_t s = 0; s < snapshots.size(); ++s) {
      if (const auto* sealed = dynamic_cast<const emulator::SealedWindow*>(snapshots[s].get()))
        held[s] += spills.Add(sealed->table(t));
    }
    const auto is_lossy = [&](const program::View& view) {
      const auto lost = [&](uint32_t region) { return spills.lossy.contains(region); };
      return view.table == t && std::ranges::any_of(view.regions, lost);
    };
    int64_t bits = 0;
    for (const program::Array& array : program::ArraysOf(plan.program.tables[t], limits))
      bits += array.Bits();
    fmt::print(kLine, std::ranges::count(plan.program.views, t, &program::View::table),
               std::ranges::count_if(plan.program.views, is_lossy), bits / 1'000, spills.wanted,
               spills.held, LeafName(plan, t));
  }
  const auto most = std::ranges::max_element(held);
  fmt::print("switch {} holds most spills: {}\n", most - held.begin(), *most);
}

}  // namespace needlepoint
