#include "emulator/slot_entries.h"

#include <algorithm>

#include "emulator/by_slot.h"

namespace needlepoint::emulator {
namespace {

// Each entry is listed if it and the rest are over a cutoff, so a key with less than this part of
// the rest would only be listed for the others' sake.
constexpr uint64_t kStandingOutDivisor = 4;

using Counters = std::array<uint64_t, program::kMaxMeasures>;

struct HeldKey {
  const uint32_t* key;
  Counters counts;
};

// Every answer waits for this, so the commonest tables have constant widths.
template <typename Widths>
class SlotMerger {
 public:
  SlotMerger(Widths shape, const KeySlots& slots, EntryRows& rows, std::vector<uint32_t>& spills)
      : shape_(shape),
        slots_(slots),
        cells_(std::exchange(rows, {})),
        rows_(rows),
        spills_(spills) {}

  void Run() {
    const uint32_t held = slots_.CountHeld();
    uint32_t end_cell = cells_.slots.empty() ? 0 : cells_.slots.back() + 1;
    BySlot by_cell(held, end_cell + 1,
                   [&](uint32_t i) { return std::min(slots_.Held(i)[kRecordCell], end_cell); });
    // A key becomes an entry or a spill, so there is room for either.
    const size_t most = cells_.slots.size() + held;
    Resize(most);
    const size_t first_spill = spills_.size();
    spills_.resize(first_spill + size_t{held} * (1 + shape_.key_words() + 2 * shape_.measures()));
    spill_ = spills_.data() + first_spill;
    for (size_t entry = 0; entry < cells_.slots.size(); ++entry) {
      const uint32_t cell = cells_.slots[entry];
      Gather(entry, by_cell.RowsIn(cell, cell + 1));
      Write(entry, SortAndCountNamed(entry));
    }
    Resize(entries_);
    spills_.resize(spill_ - spills_.data());
  }

 private:
  void Resize(size_t entries) {
    rows_.slots.resize(entries);
    rows_.keys.resize(entries * shape_.key_words());
    rows_.counted.resize(entries * shape_.measures());
    rows_.totals.resize(entries * shape_.measures());
  }

  bool IsSame(const uint32_t* a, const uint32_t* b) const {
    return std::equal(a, a + shape_.key_words(), b, std::equal_to<>());
  }

  // The cell's incumbent, and then the other keys that it has in slots.
  void Gather(size_t entry, std::span<uint32_t> records) {
    const auto key_of = [&](uint32_t i) { return slots_.Held(i) + kRecordKey; };
    if (records.size() > 1) {
      std::ranges::sort(records, [&](uint32_t a, uint32_t b) {
        return std::lexicographical_compare(key_of(a), key_of(a) + shape_.key_words(), key_of(b),
                                            key_of(b) + shape_.key_words());
      });
    }
    keys_.resize(std::max(keys_.size(), records.size() + 1));
    keys_[0].key = cells_.keys.data() + entry * shape_.key_words();
    for (size_t m = 0; m < shape_.measures(); ++m)
      keys_[0].counts[m] = cells_.counted[entry * shape_.measures() + m];
    count_ = 1;
    for (const uint32_t record : records) {
      const uint32_t* const key = key_of(record);
      HeldKey* known = &keys_[IsSame(key, keys_[0].key) ? 0 : count_ - 1];
      const bool is_new = !IsSame(key, known->key);
      if (is_new) (known = &keys_[count_++])->key = key;
      for (size_t m = 0; m < shape_.measures(); ++m) {
        const uint64_t count = CountAt(key + shape_.key_words(), m);
        known->counts[m] = is_new ? count : shape_.layout.Fold(m, known->counts[m], count);
      }
    }
  }

  size_t SortAndCountNamed(size_t entry) {
    if (count_ == 1) return 1;
    const size_t voting = shape_.voting_measure();
    const auto weight = [&](const HeldKey& held) { return held.counts[voting]; };
    if (count_ > 2)
      std::ranges::sort(keys_.begin() + 1, keys_.begin() + count_, std::greater(), weight);
    uint64_t rest = cells_.totals[entry * shape_.measures() + voting];
    size_t named = 1;
    for (size_t i = 0; i < count_; ++i) {
      rest -= std::min(rest, weight(keys_[i]));
      if (weight(keys_[i]) > rest / kStandingOutDivisor) named = i + 1;
    }
    return named;
  }

  void Write(size_t entry, size_t named) {
    const size_t measures = shape_.measures();
    const uint32_t cell = cells_.slots[entry];
    for (size_t m = 0; m < measures; ++m) {
      uint64_t rest = cells_.totals[entry * measures + m];
      // A saturated total, a minimum and a maximum stay the whole cell's.
      const uint64_t subtracts = AllIf(shape_.Adds(m) && rest != shape_.layout.Ceiling(m));
      for (size_t i = 0; i < named; ++i) rest -= keys_[i].counts[m] & subtracts;
      for (size_t i = 0; i < named; ++i) {
        rows_.counted[(entries_ + i) * measures + m] = keys_[i].counts[m];
        rows_.totals[(entries_ + i) * measures + m] = rest + (keys_[i].counts[m] & subtracts);
      }
    }
    for (size_t i = 0; i < named; ++i, ++entries_) {
      rows_.slots[entries_] = cell;
      for (size_t w = 0; w < shape_.key_words(); ++w)
        rows_.keys[entries_ * shape_.key_words() + w] = keys_[i].key[w];
    }
    for (size_t i = named; i < count_; ++i, spill_ += 2 * measures) {
      *spill_++ = cell;
      for (size_t w = 0; w < shape_.key_words(); ++w) *spill_++ = keys_[i].key[w];
      for (size_t m = 0; m < measures; ++m) SetCount(spill_, m, keys_[i].counts[m]);
    }
  }

  const Widths shape_;
  const KeySlots& slots_;
  const EntryRows cells_;
  EntryRows& rows_;
  std::vector<uint32_t>& spills_;
  size_t entries_ = 0;
  uint32_t* spill_ = nullptr;
  std::vector<HeldKey> keys_;  // Of one cell: the first `count_`.
  size_t count_ = 0;
};

}  // namespace

void AddSlotEntries(const TableLayout& layout, const KeySlots& slots, EntryRows& rows,
                    std::vector<uint32_t>& spills) {
  if (layout.table.kind != program::TableKind::kReduce || slots.CountHeld() == 0) return;
  if (layout.key_words == 1 && layout.measures == 1)
    return SlotMerger(Shape<1, 1>{layout}, slots, rows, spills).Run();
  SlotMerger(Shape<>{layout}, slots, rows, spills).Run();
}

}  // namespace needlepoint::emulator
