#include "emulator/refinement.h"

#include <functional>
#include <numeric>

#include "emulator/key_numbers.h"
#include "emulator/prefix_row.h"
#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// Up to 32 bits of an address, from bit `from` to before bit `to`.
uint32_t BitsBetween(const uint32_t* address, int from, int to) {
  if (from == to) return 0;
  const uint64_t both = uint64_t{address[from / 32]} << 32 | address[(to - 1) / 32];
  return (both << from % 32) >> (64 - (to - from));
}

}  // namespace

Refinement::Refinement(const TableLayout& layout, std::span<const Pin> pins,
                       std::span<const Prefix> zooms, SkipList skips, std::vector<Loan> loans)
    : layout_(layout),
      regions_(layout.regions),
      skips_(std::move(skips)),
      loans_(std::move(loans)) {
  AddPins(pins);
  const program::Table& table = layout.table;
  if (layout.prefix_row != nullptr) row_zooms_ = GrantZooms(table, *layout.prefix_row, zooms);
  if (table.zoom_levels.empty()) return;
  zoom_word_ = program::WordsOf(std::span(table.keys).first(table.zoom_key));
  cells_taken_ = 1U << table.zoom_levels[0];
  blocks_.resize(regions_[0].cells);
  for (const Prefix& prefix : zooms) Zoom(prefix);
}

std::vector<uint32_t> Refinement::KeysOnLoan() const {
  std::vector<uint32_t> keys;
  for (const Loan& loan : loans_) {
    for (uint32_t host = 0; host < (loan.is_net ? program::kBlockCounters : 1); ++host) {
      for (uint32_t w = 0; w < layout_.key_words; ++w)
        keys.push_back(loan.key[w] + (w == layout_.prefix_word ? host : 0));
    }
  }
  return keys;
}

void Refinement::AddPins(std::span<const Pin> own) {
  const std::vector<uint32_t> lent = KeysOnLoan();
  NP_CHECK(lent.size() <= size_t{layout_.lendable} * layout_.key_words);
  std::vector<Pin> pins;
  for (size_t at = 0; at < lent.size(); at += layout_.key_words) {
    const Words key = Words(lent).subspan(at, layout_.key_words);
    if (const uint32_t region = layout_.RegionOf(key); region != program::kNoRegion)
      pins.push_back({region, key});
  }
  const size_t most = pins.size() + std::min<size_t>(own.size(), layout_.pins);
  std::vector<PinIndex::Pin> added;
  added.reserve(most);
  KeyNumbers known(layout_.key_words, most);
  for (const std::span<const Pin> some : {std::span<const Pin>(pins), own}) {
    for (const auto& [region, key] : some) {
      if (added.size() == most) break;
      if (!known.Add(key, region)) continue;
      added.push_back(
          {region, key, program::HashKey(key, layout_.secret), regions_[region].pins++});
    }
  }
  for (size_t r = 1; r < regions_.size(); ++r) regions_[r].first_slot = regions_[r - 1].EndSlot();
  std::vector<uint32_t> pins_before(regions_.size());
  std::transform_exclusive_scan(regions_.begin(), regions_.end(), pins_before.begin(), 0U,
                                std::plus(), std::mem_fn(&RegionLayout::pins));
  pin_slots_.resize(added.size());
  pin_keys_.resize(added.size() * layout_.key_words);
  for (PinIndex::Pin& pin : added) {
    const size_t place = pins_before[pin.region] + pin.slot;
    pin_slots_[place] = pin.slot += regions_[pin.region].FirstPin();
    for (size_t w = 0; w < layout_.key_words; ++w)
      pin_keys_[place * layout_.key_words + w] = pin.key[w];
  }
  pin_index_ = {added, layout_.key_words};
}

Words Refinement::KeyOfPin(uint32_t slot) const {
  const auto pin = std::ranges::lower_bound(pin_slots_, slot);
  if (pin == pin_slots_.end() || *pin != slot) return {};
  return Words(pin_keys_).subspan((pin - pin_slots_.begin()) * layout_.key_words,
                                  layout_.key_words);
}

void Refinement::Zoom(const Prefix& prefix) {
  const program::Table& table = layout_.table;
  const auto next = std::ranges::upper_bound(table.zoom_levels, prefix.length);
  if (next == table.zoom_levels.end()) return;
  if (prefix.v6 != (Info(table.keys[table.zoom_key].field).present == kHasIpv6)) return;
  Packet holder{};
  holder.SetAddress(Field::kNetSrc, prefix);
  const Cell cell = Descend(&holder.words[kSrcWord], prefix.length);
  if (cell.zoom_length != prefix.length || blocks_[cell.slot] != 0) return;
  const uint32_t cells = 1U << (*next - prefix.length);
  if (cells > blocks_.size() - cells_taken_) return;
  blocks_[cell.slot] = cells_taken_;
  cells_taken_ += cells;
}

Refinement::Cell Refinement::Descend(const uint32_t* address, int length) const {
  const std::vector<uint8_t>& levels = layout_.table.zoom_levels;
  uint32_t slot = BitsBetween(address, 0, levels[0]);
  size_t level = 0;
  for (; blocks_[slot] != 0 && levels[level] < length; ++level) {
    slot = blocks_[slot] + BitsBetween(address, levels[level], levels[level + 1]);
  }
  return {slot, levels[level]};
}

Refinement::Cell Refinement::CellOf(uint32_t region, Words key, uint64_t key_hash) const {
  if (Zooms()) return ZoomedCellOf(key);
  return {regions_[region].first_slot + program::CellOf(key_hash, layout_.table.regions[region])};
}

int64_t Refinement::Bytes() const {
  return skips_.Bytes() + pin_index_.Bytes() +
         static_cast<int64_t>(std::span(pin_slots_).size_bytes() +
                              std::span(pin_keys_).size_bytes() + std::span(blocks_).size_bytes() +
                              std::span(regions_).size_bytes());
}

}  // namespace needlepoint::emulator
