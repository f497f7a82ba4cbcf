#include "emulator/sealed_table.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// A search of all entries misses the cache at each step, and one of so many stays in a line or two.
constexpr uint32_t kEntriesInBlock = 8;

}  // namespace

uint32_t SpillWords(const TableLayout& layout) {
  if (layout.table.kind == program::TableKind::kMirror) return 1 + kPacketWords + 2;
  if (layout.table.kind == program::TableKind::kDistinct) return 1 + layout.sources.size();
  return 1 + layout.key_words + 2 * layout.measures;
}

SealedTable::SealedTable(const TableLayout& layout, std::shared_ptr<const Refinement> refinement,
                         Contents contents)
    : layout_(layout),
      refinement_(std::move(refinement)),
      contents_(std::move(contents)),
      spill_words_(SpillWords(layout)),
      first_spill_(contents_.rows.slots.size() + 1),
      by_entry_(contents_.spills.size() / spill_words_),
      all_held_(contents_.rows.slots.size()) {
  const uint32_t entries = contents_.rows.slots.size();
  block_shift_ =
      static_cast<int>(std::bit_width(refinement_->slots() / (entries / kEntriesInBlock + 2)));
  for (uint32_t entry = 0; entry < entries; ++entry) {
    while (first_entry_.size() <= SlotOf(entry) >> block_shift_) first_entry_.push_back(entry);
  }
  first_entry_.push_back(entries);

  // The meter comes after the registers, so no cell can record that one of its spills was dropped.
  // The agent finds that out by checking off the packets that the spills stand for.
  const bool reduces = layout.table.kind == program::TableKind::kReduce;
  const uint32_t spills = by_entry_.size();
  const uint32_t* const rows = contents_.spills.data();
  const size_t words = spill_words_;
  // By slot: first how many spills it has, and then where its next goes in `by_entry_`.
  std::vector<uint32_t> places(spills == 0 ? 0 : refinement_->slots());
  std::vector<uint64_t> packets(reduces ? places.size() : 0);
  for (size_t serial = 0; serial < spills; ++serial) {
    const uint32_t* const row = rows + serial * words;
    ++places[row[0]];
    if (reduces) packets[row[0]] += CountAt(row + 1 + layout.key_words, 0);
  }
  for (uint32_t entry = 0; entry < entries; ++entry) {
    uint64_t held = 0;
    first_spill_[entry + 1] = first_spill_[entry];
    if (const uint32_t slot = SlotOf(entry); spills > 0 && !contents_.rows.Repeats(entry)) {
      held = reduces ? packets[slot] : places[slot];
      first_spill_[entry + 1] += std::exchange(places[slot], first_spill_[entry]);
    }
    all_held_[entry] = held == Total(entry, 0) - (reduces ? Counted(entry, 0) : 0);
  }
  NP_CHECK(first_spill_.back() == spills);
  for (uint32_t serial = 0; serial < spills; ++serial)
    by_entry_[places[rows[serial * words]]++] = serial;
}

SealedTable::Entries SealedTable::EntriesOf(uint32_t region) const {
  const RegionLayout& slots = refinement_->regions()[region];
  return EntriesIn(slots.first_slot, slots.EndSlot());
}

SealedTable::Entries SealedTable::EntriesIn(uint32_t first_slot, uint32_t end_slot) const {
  return {FirstEntryFrom(first_slot), FirstEntryFrom(end_slot)};
}

uint32_t SealedTable::FirstEntryFrom(uint32_t slot) const {
  const size_t block = slot >> block_shift_;
  if (block + 1 >= first_entry_.size()) return first_entry_.back();
  const auto slots = contents_.rows.slots.begin();
  return std::lower_bound(slots + first_entry_[block], slots + first_entry_[block + 1], slot) -
         slots;
}

void SealedTable::AppendPinsOf(uint32_t region, uint32_t first_cell, uint32_t end_cell,
                               std::vector<Entries>& runs) {
  const auto [found, is_new] = by_cell_.try_emplace(region);
  std::vector<PinInCell>& pins = found->second;
  if (is_new) {
    const RegionLayout& slots = refinement_->regions()[region];
    const auto [first, end] = EntriesIn(slots.FirstPin(), slots.EndSlot());
    for (uint32_t entry = first; entry < end; ++entry) {
      const uint64_t hash = program::HashKey(KeyOf(entry), layout_.secret);
      pins.push_back({program::CellOf(hash, layout_.table.regions[region]), entry});
    }
    std::ranges::sort(pins, {}, &PinInCell::cell);
  }
  auto pin = std::ranges::lower_bound(pins, first_cell, {}, &PinInCell::cell);
  for (; pin != pins.end() && pin->cell < end_cell; ++pin)
    runs.push_back({pin->entry, pin->entry + 1});
}

std::optional<uint32_t> SealedTable::EntryAt(uint32_t slot) const {
  const uint32_t found = FirstEntryFrom(slot);
  if (found == contents_.rows.slots.size() || SlotOf(found) != slot) return std::nullopt;
  return found;
}

uint32_t SealedTable::EntryFor(uint32_t first, Words key) const {
  const EntryRows& rows = contents_.rows;
  for (uint32_t entry = first + 1; entry < rows.slots.size() && rows.Repeats(entry); ++entry) {
    if (std::ranges::equal(key, KeyOf(entry))) return entry;
  }
  return first;
}

program::Key SealedTable::NameOf(uint32_t entry, const program::View& view,
                                 uint32_t position) const {
  const RegionLayout& slots = refinement_->regions()[view.regions[position]];
  if (layout_.table.anonymous && SlotOf(entry) < slots.FirstPin())
    return program::MakeCellName(layout_.table, {position, SlotOf(entry) - slots.first_slot});
  const Words key = KeyOf(entry);
  return {key.begin(), key.end()};
}

bool SealedTable::IsWhole(uint32_t entry) const {
  for (uint32_t measure = 0; measure < layout_.measures; ++measure) {
    if (Total(entry, measure) == layout_.Ceiling(measure)) return false;
  }
  return all_held_[entry];
}

uint64_t SealedTable::WholeBelow(uint32_t region) {
  const RegionLayout& limits = layout_.regions[region];
  if (!limits.ReservesSamples() || contents_.thin_pairs.empty()) return 0;
  if (limits.thinning > 1 || layout_.table.pin_bitmaps) return 0;  // Some pairs bypass the meter.
  const auto [below, is_new] = whole_below_.try_emplace(region);
  if (is_new) {
    const uint64_t thin = uint64_t{1} << (64 - limits.sample_shift - program::kReserveShift);
    const auto held = std::ranges::count_if(
        SpillsOf(EntriesOf(region)), [&](uint32_t serial) { return HashOfSpill(serial) < thin; });
    if (std::cmp_equal(held, contents_.thin_pairs[region])) below->second = thin;
  }
  return below->second;
}

Words SealedTable::SpillsOf(Entries entries) const {
  const uint32_t first = first_spill_[entries.first];
  return Words(by_entry_).subspan(first, first_spill_[entries.end] - first);
}

uint32_t SealedTable::CountMetered(Entries entries) const {
  const Words serials = SpillsOf(entries);
  if (contents_.slot_spills == 0) return serials.size();
  const size_t metered = by_entry_.size() - contents_.slot_spills;
  return std::ranges::count_if(serials, [&](uint32_t serial) { return serial < metered; });
}

Words SealedTable::SpillsOf(uint32_t entry, Words key) {
  const Words all = SpillsOf({entry, entry + 1});
  if (all.empty() || std::ranges::equal(refinement_->KeyOfPin(SlotOf(entry)), key)) return all;
  const auto key_of = [this](uint32_t serial) { return KeyOfSpill(serial); };
  const auto less = [](Words a, Words b) { return std::ranges::lexicographical_compare(a, b); };
  const auto [sorted, is_new] = by_key_.try_emplace(entry, all.begin(), all.end());
  if (is_new) std::ranges::stable_sort(sorted->second, less, key_of);
  return {std::ranges::lower_bound(sorted->second, key, less, key_of),
          std::ranges::upper_bound(sorted->second, key, less, key_of)};
}

uint64_t SealedTable::HashOfSpill(uint32_t serial) const {
  return HashWords(Row(serial).subspan(1), contents_.sample_seed);
}

bool SealedTable::IsInSample(uint32_t serial, int sample_shift) const {
  return program::IsSampled(HashOfSpill(serial), sample_shift);
}

program::Spill SealedTable::ReadSpill(uint32_t serial) const {
  const Words key = KeyOfSpill(serial);
  const Words tail = TailOfSpill(serial);
  program::Spill spill{.serial = serial,
                       .key = program::Key(key.begin(), key.end()),
                       .pinned = !refinement_->KeyOfPin(Row(serial)[0]).empty()};
  if (layout_.table.kind == program::TableKind::kDistinct) {
    spill.element.assign(tail.begin(), tail.end());
  } else {
    for (size_t m = 0; m < layout_.measures; ++m) spill.counts.push_back(CountAt(tail.data(), m));
  }
  return spill;
}

program::CarriedValues SealedTable::ReadMirrored(uint32_t serial, const Topology& names) const {
  const Words tail = TailOfSpill(serial);
  Packet packet;
  std::ranges::copy(tail.first(kPacketWords), packet.words.begin());
  const std::string_view payload =
      std::string_view(contents_.payloads).substr(tail[kPacketWords], tail[kPacketWords + 1]);
  const Topology::Switch& self = names.switches[0];
  program::CarriedValues values;
  for (const Field field : layout_.table.carried) {
    if (Info(field).storage == Storage::kOrigin) {
      values.emplace_back(field == Field::kSwitch ? self.name : names.sites[self.site]);
    } else {
      values.push_back(ReadField(field, packet, payload));
    }
  }
  return values;
}

int64_t SealedTable::Bytes() const {
  const auto bytes = [](const auto&... lists) { return (std::span(lists).size_bytes() + ...); };
  // `by_key_` can grow to the size of `by_entry_`.
  return refinement_->Bytes() +
         static_cast<int64_t>(sizeof(*this) +
                              bytes(contents_.rows.slots, contents_.rows.totals,
                                    contents_.rows.counted, contents_.rows.keys, contents_.spills,
                                    contents_.payloads, contents_.spills_wanted,
                                    contents_.skip_hits, contents_.prefixes.counts,
                                    contents_.prefixes.zooms, first_spill_, by_entry_, by_entry_));
}

}  // namespace needlepoint::emulator
