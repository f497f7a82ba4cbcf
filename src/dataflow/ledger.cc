#include "dataflow/ledger.h"

#include <algorithm>
#include <utility>

namespace needlepoint::dataflow {
namespace {

using pipeline::Fetch;
using pipeline::Key;
using pipeline::kUnbounded;

// The record of whichever cell holds the key at this switch, if that cell has been read.
template <typename Cell>
auto* ReadCellAt(Cell& cell, uint32_t s) {
  const auto read = [&](Cell& level) {
    auto* found = level.at.Find(s);
    return found != nullptr && !found->rest.empty() ? found : nullptr;
  };
  auto* at = read(cell);
  for (size_t i = 0; at == nullptr && i < cell.parents.size(); ++i) at = read(*cell.parents[i]);
  return at;
}

// Records are far more than the caches hold, so loops ask for them this many turns early.
constexpr size_t kLookAhead = 4;

void Prefetch(const auto& record) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < sizeof(record); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(&record) + offset);
  }
}

void Advance(Held& held, const Fetch& fetch) {
  held.fetched = std::max(held.fetched, std::min(held.count, fetch.skip + fetch.limit));
}

}  // namespace

Ledger::Ledger(const ViewMap& map, uint8_t measure, size_t switches)
    : map_(map),
      measure_(measure),
      tally_(map.table().measures, measure),
      sources_(switches),
      key_of_(0, KeyHash{Mix(map.secret())}) {}

void Ledger::MarkStale(CellRecord& cell) {
  if (!std::exchange(cell.stale, true)) stale_.push_back(&cell);
}

CellRecord* Ledger::Record(const CellId& id, const Key& name) {
  CellRecord*& cell = cell_of_[id];
  if (cell == nullptr) {
    const auto index = static_cast<uint32_t>(cells_.size());
    cell = &cells_.emplace_back(CellRecord{
        .id = id, .name = map_.NameOf(id, name), .index = index, .shift = map_.Shift(id.region)});
  }
  MarkStale(*cell);
  return cell;
}

CellRecord* Ledger::CellNamed(const Key& key) {
  CellRecord* finest = nullptr;
  for (const CellId& id : map_.CellsOf(key)) {
    CellRecord* cell = Record(id, key);
    if (finest != nullptr && cell->parents.empty()) {
      cell->parents = finest->parents;
      cell->parents.push_back(finest);
    }
    finest = cell;
  }
  return finest;
}

KeyRecord& Ledger::Track(const Key& key) {
  KeyRecord*& record = key_of_[key];
  if (record == nullptr) {
    const auto index = static_cast<uint32_t>(keys_.size());
    record = &keys_.emplace_back(KeyRecord{.key = key, .index = index, .cell = CellNamed(key)});
    // What is not a key at all is certainly not there, and must not be unpacked.
    if (key.size() != pipeline::WordsOf(map_.table().keys)) record->cell = nullptr;
    record->estimate = {tally_.none(), tally_.none()};
    if (record->cell == nullptr) return *record;
    record->shift = record->cell->shift;
    record->cell->keys.push_back(record);
  }
  if (record->cell != nullptr) MarkStale(*record->cell);
  return *record;
}

// Each turn takes three later items one link further: to the index, the record, what it points to.
void Ledger::LookAhead(const std::vector<pipeline::Reading>& items, size_t i) const {
  if (i + 3 * kLookAhead >= items.size()) return;
  key_of_.prefetch(items[i + 3 * kLookAhead].key);
  if (const auto far = key_of_.find(items[i + 2 * kLookAhead].key); far != key_of_.end()) {
    Prefetch(*far->second);
  }
  if (const auto near = key_of_.find(items[i + kLookAhead].key); near != key_of_.end()) {
    const KeyRecord& key = *near->second;
    if (key.cell != nullptr) Prefetch(*key.cell);
    key.at.Prefetch();
  }
}

void Ledger::Absorb(uint32_t switch_index, const pipeline::Ask& ask,
                    const pipeline::Section& section) {
  AbsorbScan(switch_index, ask, section);
  AbsorbProbes(switch_index, ask, section);
  AbsorbSpills(switch_index, ask, section);
}

void Ledger::AbsorbScan(uint32_t s, const pipeline::Ask& ask, const pipeline::Section& section) {
  Source& source = sources_[s];
  for (size_t i = 0; i < section.entries.size(); ++i) {
    LookAhead(section.entries, i);
    const pipeline::Reading& entry = section.entries[i];
    if (map_.IsCellName(entry.key)) {
      AbsorbAnonymous(s, entry);
    } else {
      AbsorbReading(s, entry, false);
    }
  }

  const auto proved = [&](uint64_t asked) {
    return section.more_entries > 0 ? std::max({asked, section.withheld, uint64_t{1}}) : asked;
  };
  absl::flat_hash_set<const CellRecord*> named;
  for (const pipeline::Cutoff& cutoff : ask.cell_cutoffs) {
    CellRecord* cell = CellNamed(cutoff.key);
    if (cell == nullptr) continue;
    if (ask.cutoff != kUnbounded) named.insert(cell);
    if (cell->cutoffs.Find(s) == nullptr) source.cells.push_back(cell);
    uint64_t& own = cell->cutoffs.Get(s, source.cutoff);
    own = std::min(own, proved(cutoff.value));
  }
  if (ask.cutoff == kUnbounded) return;
  all_stale_ = true;
  source.cutoff = std::min(source.cutoff, proved(ask.cutoff));
  source.more_entries = section.more_entries;
  source.scanned = true;
  source.entries_scanned += section.entries.size();
  for (CellRecord* cell : source.cells) {
    uint64_t& own = cell->cutoffs.Get(s);
    if (!named.contains(cell)) own = std::min(own, proved(ask.cutoff));
  }
}

void Ledger::AbsorbProbes(uint32_t s, const pipeline::Ask& ask, const pipeline::Section& section) {
  for (const pipeline::Reading& reading : section.keys) AbsorbReading(s, reading, true);
  for (size_t i = 0; i < std::min<size_t>(section.probes_done, ask.probes.size()); ++i) {
    KeyRecord& key = Track(ask.probes[i].key);
    if (key.cell == nullptr) continue;
    key.cutoffs.resize(sources_.size(), kUnbounded);
    key.cutoffs[s] = std::min(key.cutoffs[s], ask.probes[i].value);
  }
}

void Ledger::AbsorbAnonymous(uint32_t s, const pipeline::Reading& entry) {
  CellRecord* cell = CellNamed(entry.key);
  if (cell == nullptr) return;
  CellRecord::AtSwitch& at = cell->at.Get(s);
  if (std::exchange(at.listed, true)) return;
  cell->read = true;
  at.rest = tally_.Read(entry.rest);
  at.largest = std::max(at.largest, at.rest[measure_]);
  at.spills = {entry.spills, 0, entry.whole};
  sources_[s].listed.push_back(entry.key);
}

void Ledger::AbsorbReading(uint32_t s, const pipeline::Reading& reading, bool probed) {
  KeyRecord& key = Track(reading.key);
  if (key.cell == nullptr) return;
  CellRecord* cell = key.cell;
  for (CellRecord* parent : key.cell->parents) {
    if (parent->id.index == reading.zoom_length) cell = parent;
  }
  CellRecord::AtSwitch& in_cell = cell->at.Get(s);
  KeyRecord::AtSwitch& at = key.at.Get(s);
  at.counted = tally_.Read(reading.counted);
  const Counts rest = tally_.Read(reading.rest);
  (reading.pinned ? at.pin_overflow : in_cell.rest) = rest;
  cell->read = true;

  if (probed || reading.pinned) {
    at.probed = true;
    at.spills = {reading.spills, at.spills.fetched, reading.whole};
  } else {
    in_cell.listed = true;
    in_cell.spills = {reading.spills, in_cell.spills.fetched, reading.whole};
  }
  if ((probed && !reading.pinned) || std::exchange(at.listed, true)) return;
  sources_[s].listed.push_back(key.key);
  if (!probed) in_cell.largest = std::max(in_cell.largest, at.counted[measure_] + rest[measure_]);
}

void Ledger::AbsorbSpills(uint32_t s, const pipeline::Ask& ask, const pipeline::Section& section) {
  for (const pipeline::Spill& spill : section.spills) {
    KeyRecord& key = Track(spill.key);
    if (key.cell == nullptr || !sources_[s].serials.insert(spill.serial).second) continue;
    KeyRecord::AtSwitch& at = key.at.Get(s);
    ++at.spills_seen;
    if (IsDistinct()) {
      key.elements.insert(spill.element);
    } else {
      if (at.spilled.empty()) at.spilled = tally_.none();
      tally_.Add(at.spilled, tally_.Read(spill.counts));
    }
  }
  for (size_t i = 0; i < std::min<size_t>(section.fetches_done, ask.fetches.size()); ++i) {
    const Fetch& fetch = ask.fetches[i];
    CellRecord* cell = CellNamed(fetch.key);
    if (cell == nullptr || fetch.sample_shift > 0) continue;
    if (fetch.of == Fetch::Of::kKey) {
      Advance(Track(fetch.key).at.Get(s).spills, fetch);
    } else if (CellRecord::AtSwitch* at = ReadCellAt(*cell, s)) {
      Advance(at->spills, fetch);
    }
  }
}

uint32_t Ledger::SpillsAccounted(const KeyRecord::AtSwitch& at) {
  return std::max(at.spills_seen, at.spills.fetched);
}

// The key may be an entry that was not listed, or hide in the rest of a cell that was.
Counts Ledger::UnnamedAt(const CellRecord& cell, uint32_t switch_index) const {
  Counts bound = tally_.Under(CutoffAt(cell, switch_index), cell.shift);
  if (const auto* at = ReadCellAt(cell, switch_index)) tally_.Loosen(bound, at->unexplained);
  return bound;
}

bool Ledger::IsSilent(const KeyRecord& key, uint32_t s) const {
  return key.at.Find(s) == nullptr && ReadCellAt(std::as_const(*key.cell), s) == nullptr;
}

uint64_t Ledger::UnseenAt(const KeyRecord& key, uint32_t switch_index, size_t measure) const {
  if (!IsSilent(key, switch_index)) return UnseenAt(key, switch_index)[measure];
  const uint64_t cutoff = std::min(CutoffAt(*key.cell, switch_index), key.CutoffAt(switch_index));
  return tally_.Under(cutoff, key.shift, measure);
}

Counts Ledger::UnseenAt(const KeyRecord& key, uint32_t switch_index) const {
  const KeyRecord::AtSwitch* found = key.at.Find(switch_index);
  if (found == nullptr || found->counted.empty()) {
    Counts bound = UnnamedAt(*key.cell, switch_index);
    tally_.Tighten(bound, tally_.Under(key.CutoffAt(switch_index), key.shift));
    return bound;
  }
  const KeyRecord::AtSwitch& at = *found;
  const uint32_t accounted = SpillsAccounted(at);
  if (at.spills.whole && accounted >= at.spills.count) return tally_.none();
  Counts bound = at.pin_overflow;
  if (bound.empty()) {
    const auto* in_cell = ReadCellAt(*key.cell, switch_index);
    bound = in_cell != nullptr ? in_cell->unexplained : tally_.unknown();
  }
  if (IsDistinct()) {
    // What the switch counted are pairs that seemed new: only their spills show which were.
    tally_.Add(bound, {at.counted[0] - std::min<uint64_t>(at.counted[0], accounted)});
    if (at.spills.whole) tally_.Tighten(bound, {at.spills.count - accounted});
  }
  return bound;
}

// Takes the key's spills out of the rest of its cells.
void Ledger::Explain(const KeyRecord& key) {
  for (const auto& [s, at] : key.at) {
    if (SpillsAccounted(at) == 0 || !at.pin_overflow.empty()) continue;
    CellRecord::AtSwitch* in_cell = ReadCellAt(*key.cell, s);
    if (in_cell == nullptr) continue;
    if (!IsDistinct()) {
      if (!at.spilled.empty()) tally_.Remove(in_cell->unexplained, at.spilled);
    } else if (!at.counted.empty() || in_cell->listed) {
      const uint64_t counted = at.counted.empty() ? 0 : at.counted[0];
      tally_.Remove(in_cell->unexplained,
                    {std::max<uint64_t>(SpillsAccounted(at), counted) - counted});
    }
  }
}

void Ledger::SettleCell(CellRecord& cell) {
  const int shift = cell.shift;
  cell.unnamed_parts = silences_.at(shift);
  const auto replace_silence = [&](uint32_t s) {
    if (absent_[s]) return;
    tally_.Remove(cell.unnamed_parts, tally_.Under(sources_[s].cutoff, shift));
    tally_.Add(cell.unnamed_parts, UnnamedAt(cell, s));
  };
  if (map_.Zooms()) {
    for (uint32_t s = 0; s < sources_.size(); ++s) replace_silence(s);
  } else {
    for (const auto& [s, at] : cell.at) replace_silence(s);
    for (const auto& [s, cutoff] : cell.cutoffs) {
      if (absent_[s] || cell.at.Find(s) != nullptr) continue;
      tally_.MoveCutoff(cell.unnamed_parts, sources_[s].cutoff, cutoff, shift);
    }
  }
  // An unread level of a table that zooms is covered by the level above it.
  cell.unnamed = cell.read || !map_.Zooms() ? tally_.Total(cell.unnamed_parts) : tally_.none();
}

void Ledger::SettleKey(KeyRecord& key) {
  Counts named = tally_.none();
  RunningTotal unseen = key.cell->unnamed_parts;
  key.occurs = false;
  const auto narrow = [&](uint32_t s) {
    tally_.Remove(unseen, UnnamedAt(*key.cell, s));
    tally_.Add(unseen, UnseenAt(key, s));
  };
  for (uint32_t s = 0; s < key.cutoffs.size(); ++s) {
    const uint64_t cutoff = key.cutoffs[s];
    if (cutoff == kUnbounded || absent_[s] || key.at.Find(s) != nullptr) continue;
    if (IsSilent(key, s)) {
      const uint64_t before = CutoffAt(*key.cell, s);
      tally_.MoveCutoff(unseen, before, std::min(before, cutoff), key.shift);
    } else {
      narrow(s);
    }
  }
  for (const auto& [s, at] : key.at) {
    if (!absent_[s]) narrow(s);
    if (!at.counted.empty()) tally_.Add(named, at.counted);
    if (!at.spilled.empty()) tally_.Add(named, at.spilled);
    key.occurs |= at.spills.count > 0 || at.spills_seen > 0;
  }
  key.occurs |= named[0] > 0;
  key.estimate.seen = IsDistinct() ? Counts{key.elements.size()} : named;
  key.weight = std::max(named[measure_], key.estimate.seen[measure_]);
  key.estimate.unseen = tally_.Total(unseen);
}

void Ledger::SettleSilences(const std::vector<bool>& absent) {
  all_stale_ |= absent != absent_;
  if (!all_stale_) return;
  absent_ = absent;
  for (const int shift : map_.shifts()) {
    RunningTotal& silence = silences_[shift] = tally_.Zero();
    for (uint32_t s = 0; s < sources_.size(); ++s) {
      if (!absent[s]) tally_.Add(silence, tally_.Under(sources_[s].cutoff, shift));
    }
  }
}

void Ledger::Settle(const std::vector<bool>& absent) {
  SettleSilences(absent);
  // The levels of a table that zooms rest on each other.
  if (std::exchange(all_stale_, false) || (map_.Zooms() && !stale_.empty())) {
    stale_.clear();
    for (CellRecord& cell : cells_) stale_.push_back(&cell);
  }
  const auto explain = [&](CellRecord& cell) {
    for (auto& [s, at] : cell.at) at.unexplained = at.rest;
    for (const KeyRecord* key : cell.keys) Explain(*key);
  };
  for (size_t i = 0; map_.Zooms() && i < stale_.size(); ++i) explain(*stale_[i]);  // Widest first.
  for (size_t i = 0; i < stale_.size(); ++i) {
    if (i + 3 * kLookAhead < stale_.size()) {
      Prefetch(*stale_[i + 3 * kLookAhead]);
      stale_[i + 2 * kLookAhead]->at.Prefetch();
      for (const KeyRecord* key : stale_[i + 2 * kLookAhead]->keys) Prefetch(*key);
      for (const KeyRecord* key : stale_[i + kLookAhead]->keys) key->at.Prefetch();
    }
    CellRecord* cell = stale_[i];
    if (!map_.Zooms()) explain(*cell);
    SettleCell(*cell);
    for (KeyRecord* key : cell->keys) SettleKey(*key);
    cell->stale = false;
  }
  stale_.clear();
}

}  // namespace needlepoint::dataflow
