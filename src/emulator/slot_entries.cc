#include "emulator/slot_entries.h"

#include <algorithm>

#include "program/readout.h"

namespace needlepoint::emulator {
namespace {

// Each entry is listed if it and the rest are over a cutoff, so a key with less than this part of
// the rest would only be listed for the others' sake.
constexpr uint64_t kStandingOutDivisor = 4;

struct HeldKey {
  Words key;
  program::Counts counts;
};

// One cell's incumbent, and then the other keys that it has in slots.
class CellKeys {
 public:
  explicit CellKeys(const TableLayout& layout) : layout_(layout) {}

  void Start(const EntryRows& rows, size_t entry) {
    const auto counters = [&](const std::vector<uint64_t>& all) {
      const auto own = std::span(all).subspan(entry * layout_.measures, layout_.measures);
      return program::Counts(own.begin(), own.end());
    };
    cell_ = rows.slots[entry];
    rest_ = counters(rows.totals);
    keys_ = {{Words(rows.keys).subspan(entry * layout_.key_words, layout_.key_words),
              counters(rows.counted)}};
  }

  // Those of one key come together.
  void Add(Words record) {
    const Words key = record.subspan(kRecordKey, layout_.key_words);
    const uint32_t* counts = &record[kRecordKey + layout_.key_words];
    HeldKey* known = std::ranges::equal(key, keys_[0].key) ? &keys_.front() : &keys_.back();
    if (!std::ranges::equal(key, known->key)) {
      known = &keys_.emplace_back(HeldKey{key});
      for (uint32_t m = 0; m < layout_.measures; ++m) known->counts.push_back(CountAt(counts, m));
      return;
    }
    for (uint32_t m = 0; m < layout_.measures; ++m)
      known->counts[m] = layout_.Fold(m, known->counts[m], CountAt(counts, m));
  }

  void Finish(EntryRows& rows, std::vector<uint32_t>& spills) {
    const size_t named = SortAndCountNamed();
    for (const HeldKey& held : std::span(keys_).first(named)) {
      for (uint32_t m = 0; m < layout_.measures; ++m) rest_[m] -= Subtracts(m) ? held.counts[m] : 0;
    }
    for (const auto& [key, counts] : std::span(keys_).first(named)) {
      rows.slots.push_back(cell_);
      rows.keys.insert(rows.keys.end(), key.begin(), key.end());
      rows.counted.insert(rows.counted.end(), counts.begin(), counts.end());
      for (uint32_t m = 0; m < layout_.measures; ++m)
        rows.totals.push_back(rest_[m] + (Subtracts(m) ? counts[m] : 0));
    }
    for (const auto& [key, counts] : std::span(keys_).subspan(named)) {
      spills.push_back(cell_);
      spills.insert(spills.end(), key.begin(), key.end());
      for (const uint64_t count : counts) SetCount(&*spills.insert(spills.end(), 2, 0), 0, count);
    }
  }

 private:
  // A saturated total, a minimum and a maximum stay the whole cell's.
  bool Subtracts(uint32_t m) const {
    return program::Adds(layout_.table.measures[m]) && rest_[m] != layout_.Ceiling(m);
  }

  size_t SortAndCountNamed() {
    const auto weight = [&](const HeldKey& held) { return held.counts[layout_.voting_measure]; };
    std::ranges::sort(keys_.begin() + 1, keys_.end(), std::greater(), weight);
    uint64_t rest = rest_[layout_.voting_measure];
    size_t named = 1;
    for (size_t i = 0; i < keys_.size(); ++i) {
      rest -= std::min(rest, weight(keys_[i]));
      if (weight(keys_[i]) > rest / kStandingOutDivisor) named = i + 1;
    }
    return named;
  }

  const TableLayout& layout_;
  uint32_t cell_ = 0;
  program::Counts rest_;
  std::vector<HeldKey> keys_;
};

}  // namespace

void AddSlotEntries(const TableLayout& layout, const KeySlots& slots, EntryRows& rows,
                    std::vector<uint32_t>& spills) {
  if (layout.table.kind != program::TableKind::kReduce) return;
  const std::vector<Words> held = slots.Held();
  if (held.empty()) return;
  const EntryRows cells = std::exchange(rows, {});
  CellKeys keys(layout);
  auto record = held.begin();
  for (size_t entry = 0; entry < cells.slots.size(); ++entry) {
    keys.Start(cells, entry);
    for (; record != held.end() && (*record)[kRecordCell] <= cells.slots[entry]; ++record) {
      if ((*record)[kRecordCell] == cells.slots[entry]) keys.Add(*record);
    }
    keys.Finish(rows, spills);
  }
}

}  // namespace needlepoint::emulator
