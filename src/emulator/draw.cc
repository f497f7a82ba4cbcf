#include "emulator/draw.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace needlepoint::emulator {
namespace {

struct DrawnRecord {
  static constexpr uint32_t kNoSpill = ~0U;

  uint64_t place = 0;  // In the order of the answer. A pair's is its hash.
  uint32_t entry = 0;
  uint32_t serial = kNoSpill;  // None if the record is of an entry that is not whole.
};

// Of the entry's region, in the view's.
uint32_t PositionOf(const SealedTable& table, const program::View& view, uint32_t entry) {
  const auto holds_it = [&, slot = table.SlotOf(entry)](uint32_t region) {
    const RegionLayout& slots = table.refinement().regions()[region];
    return slot >= slots.first_slot && slot < slots.EndSlot();
  };
  return std::ranges::find_if(view.regions, holds_it) - view.regions.begin();
}

std::vector<DrawnRecord> ChooseRecords(SealedTable& table, const program::View& view,
                                       std::span<const SealedTable::Entries> runs,
                                       const program::Draw& draw,
                                       const absl::flat_hash_set<program::Key>& known) {
  const auto is_asked = [&](uint64_t place) { return place >= draw.from && place < draw.below; };
  absl::flat_hash_set<program::Key> named;
  if (draw.of_keys) named.insert(draw.cells.begin(), draw.cells.end());
  const auto is_wanted = [&](Words words) {
    const program::Key key(words.begin(), words.end());
    return !known.contains(key) && (!draw.of_keys || named.contains(key));
  };
  std::vector<DrawnRecord> records;
  for (const auto [first, end] : runs) {
    const Words serials = table.SpillsOf({first, end});
    for (uint32_t entry = first; entry < end; ++entry) {
      if (!table.IsWhole(entry) && is_asked(entry) &&
          draw.below > table.WholeBelow(view.regions[PositionOf(table, view, entry)]))
        records.push_back({entry, entry});
      for (const uint32_t& serial : table.SpillsOf({entry, entry + 1})) {
        table.PrefetchAhead(serial, serials);
        const uint64_t hash = table.HashOfSpill(serial);
        if (is_asked(hash) && is_wanted(table.KeyOfSpill(serial)))
          records.push_back({hash, entry, serial});
      }
    }
  }
  std::ranges::sort(records, {}, &DrawnRecord::place);
  const auto repeats = std::ranges::unique(records, [&](const auto& one, const auto& next) {
    if (one.place != next.place) return false;
    if (one.serial == next.serial) return true;
    return std::max(one.serial, next.serial) != DrawnRecord::kNoSpill &&
           std::ranges::equal(table.KeyOfSpill(one.serial), table.KeyOfSpill(next.serial)) &&
           std::ranges::equal(table.TailOfSpill(one.serial), table.TailOfSpill(next.serial));
  });
  records.erase(repeats.begin(), repeats.end());
  return records;
}

program::Drawn Unspilled(SealedTable& table, const program::View& view, uint32_t entry,
                         const absl::flat_hash_set<program::Key>& known) {
  const uint32_t slot = table.SlotOf(entry);
  program::Drawn drawn{table.NameOf(entry, view, PositionOf(table, view, entry)),
                       table.Most(entry, 0), !table.refinement().KeyOfPin(slot).empty()};
  if (drawn.unspilled != program::kUnbounded && known.contains(drawn.key))
    drawn.unspilled = std::max<uint64_t>(drawn.unspilled - table.Counted(entry, 0), 1);
  return drawn;
}

}  // namespace

std::vector<program::Drawn> DrawFrom(SealedTable& table, const program::View& view,
                                     std::span<const SealedTable::Entries> runs,
                                     const program::Draw& draw, uint32_t limit,
                                     program::Withheld& withheld) {
  const absl::flat_hash_set<program::Key> known(draw.known.begin(), draw.known.end());
  const std::vector<DrawnRecord> records = ChooseRecords(table, view, runs, draw, known);
  const size_t sent = std::min<size_t>(records.size(), limit);
  std::vector<program::Drawn> drawn;
  drawn.reserve(sent);
  for (const auto& [place, entry, serial] : std::span(records).first(sent)) {
    if (serial == DrawnRecord::kNoSpill) {
      drawn.push_back(Unspilled(table, view, entry, known));
    } else {
      const Words key = table.KeyOfSpill(serial);
      drawn.push_back({program::Key(key.begin(), key.end())});
    }
  }
  withheld.drawn = records.size() - sent;
  if (sent < records.size()) withheld.draw_from = records[sent].place;
  return drawn;
}

}  // namespace needlepoint::emulator
