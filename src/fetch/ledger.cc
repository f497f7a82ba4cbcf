#include "fetch/ledger.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <utility>

namespace needlepoint::fetch {
namespace {

using program::Fetch;
using program::Key;
using program::kUnbounded;

// A shorter list is cheap to keep in full, and where a key was seen steers later questions.
constexpr size_t kFewestBulkEntries = 256;

uint64_t HashOf(const CellId& id) {
  return Mix((uint64_t{id.region} << 32 | id.index) ^ Mix(id.prefix.high ^ id.prefix.low));
}

void Advance(Held& held, uint32_t reached) {
  held.fetched = std::max(held.fetched, std::min(held.count, reached));
}

}  // namespace

Ledger::Ledger(const ViewMap& map, uint8_t measure, size_t switches, bounds::Ceilings ceilings)
    : map_(map),
      measure_(measure),
      tally_(map.table().measures, measure, ceilings),
      sources_(switches),
      table_(program::WordsOf(map.table().keys), tally_.none(), map.secret()),
      stray_{.estimate = {tally_.none(), tally_.none()}} {}

void Ledger::MarkStale(CellRecord& cell) {
  if (!std::exchange(cell.stale, true)) stale_.push_back(&cell);
}

CellRecord* Ledger::Record(const CellId& id, const Key& name) {
  const uint32_t index =
      cell_index_.FindOrAdd(HashOf(id), [&](uint32_t known) { return cells_[known].id == id; });
  if (index == cells_.size()) {
    cells_.emplace_back(CellRecord{
        .id = id, .name = map_.NameOf(id, name), .index = index, .shift = map_.Shift(id.region)});
  }
  CellRecord& cell = cells_[index];
  MarkStale(cell);
  return &cell;
}

const CellRecord* Ledger::Find(const CellId& id) const {
  const uint32_t index =
      cell_index_.Find(HashOf(id), [&](uint32_t known) { return cells_[known].id == id; });
  return index == bounds::HashIndex::kNone ? nullptr : &cells_[index];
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
  return table_.IsKey(key) ? RecordAt(table_.RowOf(key, table_.Hash(key))) : stray_;
}

KeyRecord& Ledger::RecordAt(uint32_t row) {
  KeyRecord*& record = table_.RecordAt(row);
  if (record == nullptr) {
    record = &keys_.emplace_back();
    record->key.assign(table_.KeyAt(row).begin(), table_.KeyAt(row).end());
    record->index = keys_.size() - 1;
    record->row = row;
    record->cell = CellNamed(record->key);
    record->estimate = {tally_.none(), tally_.none()};
    if (record->cell == nullptr) return *record;
    record->shift = record->cell->shift;
    record->cell->keys.push_back(record);
  }
  if (record->cell != nullptr) MarkStale(*record->cell);
  return *record;
}

void Ledger::AskForCell(const CellRecord& cell, uint32_t s, uint64_t cutoff,
                        program::Ask& ask) const {
  ask.cell_cutoffs.push_back({cell.name, cutoff});
  const CellRecord::AtSwitch* in_cell = cell.at.Find(s);
  if (in_cell == nullptr || cutoff == kUnbounded) return;
  if (map_.table().anonymous && in_cell->listed) ask.except.push_back(cell.name);
  for (const KeyRecord* key : cell.keys) {
    const KeyRecord::AtSwitch* at = key->at.Find(s);
    if (at != nullptr && at->listed) ask.except.push_back(key->key);
  }
}

void Ledger::AskForView(uint32_t s, uint64_t cutoff, program::Ask& ask) const {
  const Source& source = sources_[s];
  ask.cutoff = cutoff;
  ask.listed_over = source.cutoff;
  absl::flat_hash_set<Key> named;
  for (size_t i = 0; !source.cells.empty() && i < ask.cell_cutoffs.size(); ++i) {
    named.insert(ask.cell_cutoffs[i].key);
  }
  // A cell that had a higher cutoff may hold entries over `listed_over` that were never sent.
  for (const CellRecord* cell : source.cells) {
    if (CutoffAt(*cell, s) > source.cutoff && !named.contains(cell->name))
      AskForCell(*cell, s, cutoff, ask);
  }
  for (const Listed& entry : source.listed) {
    if (entry.value <= ask.listed_over) ask.except.push_back(entry.key);
  }
}

void Ledger::NoteListed(uint32_t s, const program::Reading& entry, int shift) {
  const uint64_t total = entry.Most(measure_);
  sources_[s].listed.push_back(
      {entry.key, total > kUnbounded >> shift ? kUnbounded : total << shift});
}

void Ledger::Absorb(uint32_t switch_index, const program::Ask& ask,
                    const program::Section& section) {
  if (IsBulk(switch_index, ask, section)) {
    AbsorbBulk(switch_index, section);
  } else {
    AbsorbDeferred(switch_index);
    AbsorbEntries(switch_index, section.entries, false);
  }
  AbsorbCutoffs(switch_index, ask, section);
  AbsorbProbes(switch_index, ask, section);
  AbsorbSpills(switch_index, section);
  AbsorbFetches(switch_index, ask, section);
}

// Whether it is part of a long list of the whole view, in which no entry can be a repeat. Sums hold
// no estimates.
bool Ledger::IsBulk(uint32_t s, const program::Ask& ask, const program::Section& section) const {
  const Source& source = sources_[s];
  const auto is_excepted = [&](const Listed& entry) { return entry.value <= ask.listed_over; };
  return section.entries.size() + source.deferred.size() >= kFewestBulkEntries && ask.cutoff == 0 &&
         ask.cell_cutoffs.empty() && ask.probes.empty() && ask.fetches.empty() &&
         std::ranges::count_if(source.listed, is_excepted) == std::ssize(ask.except) &&
         !source.summed && !IsDistinct() && !map_.Zooms() && !section.sampled;
}

void Ledger::AbsorbBulk(uint32_t s, const program::Section& section) {
  Source& source = sources_[s];
  if (section.withheld) {
    for (const program::Reading& entry : section.entries) NoteListed(s, entry, 0);
    source.deferred.insert(source.deferred.end(), section.entries.begin(), section.entries.end());
    return;
  }
  AbsorbEntries(s, std::exchange(source.deferred, {}), true);
  AbsorbEntries(s, section.entries, true);
  source.summed = true;
}

void Ledger::AbsorbDeferred(uint32_t s) {
  Source& source = sources_[s];
  if (source.deferred.empty()) return;
  source.listed.resize(source.listed.size() - source.deferred.size());
  AbsorbEntries(s, std::exchange(source.deferred, {}), false);
}

// Whether its cell holds nothing else at that switch. A pinned key keeps its record, to stay
// pinned.
bool Ledger::IsExact(const program::Reading& reading) const {
  return !reading.pinned && tally_.IsNone(reading.rest) && tally_.IsPlain(reading.counted);
}

void Ledger::AbsorbEntries(uint32_t s, std::span<const program::Reading> entries, bool sum) {
  const auto hash_of = [&](size_t i) { return table_.Hash(entries[i].key); };
  const auto prefetch = [&](uint32_t row) { table_.Prefetch(row); };
  bounds::ForEachHashed(table_.index(), entries.size(), hash_of, prefetch,
                        [&](size_t i, uint64_t hash) {
                          const program::Reading& entry = entries[i];
                          if (!table_.IsKey(entry.key)) {
                            if (map_.IsCellName(entry.key)) AbsorbAnonymous(s, entry);
                            return;
                          }
                          const uint32_t row = table_.RowOf(entry.key, hash);
                          if (sum && IsExact(entry) && !HasRead(row, s)) {
                            tally_.Add(table_.SumsAt(row), entry.counted);
                          } else {
                            AbsorbReading(s, entry, row, false);
                          }
                        });
}

bool Ledger::HasRead(uint32_t row, uint32_t s) const {
  const KeyRecord* key = table_.RecordAt(row);
  return key != nullptr && key->at.Find(s) != nullptr;
}

void Ledger::AbsorbCutoffs(uint32_t s, const program::Ask& ask, const program::Section& section) {
  Source& source = sources_[s];
  const program::Withheld withheld = section.withheld.value_or(program::Withheld{});
  const auto proved = [&](uint64_t asked) {
    return withheld.entries > 0 ? std::max({asked, withheld.largest, uint64_t{1}}) : asked;
  };
  absl::flat_hash_set<const CellRecord*> named;
  for (const program::Cutoff& cutoff : ask.cell_cutoffs) {
    CellRecord* cell = CellNamed(cutoff.key);
    if (cell == nullptr) continue;
    if (ask.cutoff != kUnbounded) named.insert(cell);
    if (cell->cutoffs.Find(s) == nullptr) source.cells.push_back(cell);
    uint64_t& own = cell->cutoffs.Get(s, source.cutoff);
    own = std::min(own, proved(cutoff.value));
  }
  if (ask.cutoff == kUnbounded) return;
  all_stale_ = true;
  const uint64_t shown = proved(section.exhausted ? 0 : ask.cutoff);
  source.cutoff = std::min(source.cutoff, shown);
  source.more_entries = withheld.entries;
  if (!std::exchange(source.scanned, true))
    source.entries_found = section.entries.size() + withheld.entries;
  for (CellRecord* cell : source.cells) {
    uint64_t& own = cell->cutoffs.Get(s);
    if (!named.contains(cell)) own = std::min(own, shown);
  }
}

void Ledger::AbsorbProbes(uint32_t s, const program::Ask& ask, const program::Section& section) {
  for (const program::Reading& reading : section.keys) {
    if (!table_.IsKey(reading.key)) continue;
    AbsorbReading(s, reading, table_.RowOf(reading.key, table_.Hash(reading.key)), true);
  }
  const size_t cut_off = section.withheld ? section.withheld->probes : 0;
  probed_.resize(std::max(probed_.size(), ask.probes.size()), &stray_);
  for (size_t i = 0; i + cut_off < ask.probes.size(); ++i) {
    const Key& name = ask.probes[i].key;
    if (probed_[i] == &stray_ || !std::ranges::equal(probed_[i]->key, name, std::equal_to<>()))
      probed_[i] = &Track(name);
    KeyRecord& key = *probed_[i];
    if (key.cell == nullptr) continue;
    MarkStale(*key.cell);
    key.cutoffs.resize(sources_.size(), kUnbounded);
    key.cutoffs[s] = std::min(key.cutoffs[s], ask.probes[i].value);
  }
}

void Ledger::AbsorbAnonymous(uint32_t s, const program::Reading& entry) {
  CellRecord* cell = CellNamed(entry.key);
  if (cell == nullptr) return;
  CellRecord::AtSwitch& at = cell->at.Get(s);
  if (std::exchange(at.listed, true)) return;
  cell->read = true;
  at.rest = tally_.Read(entry.rest);
  at.largest = std::max(at.largest, at.rest[measure_]);
  at.spills = {entry.entry_spills, at.spills.fetched, entry.whole};
  NoteListed(s, entry, cell->shift);
}

void Ledger::AbsorbReading(uint32_t s, const program::Reading& reading, uint32_t row, bool probed) {
  if (sources_[s].summed && IsExact(reading) && !HasRead(row, s)) return;  // It is in the sums.
  KeyRecord& key = RecordAt(row);
  if (key.cell == nullptr) return;
  CellRecord* cell = key.cell;
  for (CellRecord* parent : key.cell->parents) {
    if (parent->id.index == reading.zoom_length) cell = parent;
  }
  CellRecord::AtSwitch& in_cell = cell->at.Get(s);
  KeyRecord::AtSwitch& at = key.at.Get(s);
  at.counted = tally_.Read(reading.counted);
  at.pinned |= reading.pinned;
  const Counts rest = tally_.Read(reading.rest);
  (reading.pinned ? at.pin_overflow : in_cell.rest) = rest;
  cell->read = true;

  at.probed = true;
  at.spills = {reading.spills, at.spills.fetched, reading.whole, reading.thinner};
  if (!reading.pinned)
    in_cell.spills = {reading.entry_spills, in_cell.spills.fetched, reading.whole};

  // A key that was counted under its own name has the entry, however it was asked for.
  const bool has_entry = !probed || reading.pinned || at.counted[0] > 0;
  if (!has_entry || std::exchange(at.listed, true)) return;
  in_cell.listed |= !reading.pinned;
  NoteListed(s, reading, key.shift);
  in_cell.largest = std::max(in_cell.largest, at.counted[measure_] + rest[measure_]);
}

void Ledger::AbsorbSpills(uint32_t s, const program::Section& section) {
  for (const program::Spill& spill : section.spills) {
    KeyRecord& key = Track(spill.key);
    if (key.cell == nullptr || !sources_[s].serials.insert(spill.serial).second) continue;
    KeyRecord::AtSwitch& at = key.at.Get(s);
    ++at.spills_seen;
    at.pinned |= spill.pinned;
    if (IsDistinct()) {
      key.elements.insert(spill.element);
    } else {
      if (at.spilled.empty()) at.spilled = tally_.none();
      tally_.Add(at.spilled, tally_.Read(spill.counts));
    }
  }
}

void Ledger::AbsorbFetches(uint32_t s, const program::Ask& ask, const program::Section& section) {
  if (ask.fetches.empty()) return;
  absl::flat_hash_map<Key, uint32_t> sent;
  for (const program::Spill& spill : section.spills) ++sent[spill.key];
  const size_t cut_off = section.withheld ? section.withheld->fetches : 0;
  // The first one that was cut off counts as far as it got, or it would be asked for ever.
  for (size_t i = 0; i < ask.fetches.size() && i + cut_off <= ask.fetches.size(); ++i) {
    const Fetch& fetch = ask.fetches[i];
    const bool is_cut = i + cut_off == ask.fetches.size();
    const uint32_t reached = is_cut ? section.withheld->resume_at : fetch.skip + fetch.limit;
    CellRecord* cell = CellNamed(fetch.key);
    if (cell == nullptr) continue;
    if (fetch.of != Fetch::Of::kKey) {
      CellRecord::AtSwitch* at = cell->ReadAt(s);
      if (at == nullptr || fetch.sample_shift > 0) continue;
      Advance(at->spills, reached);
      for (size_t k = 0; HasEveryPair(*at) && k < cell->keys.size(); ++k) {
        KeyRecord::AtSwitch* own = cell->keys[k]->at.Find(s);
        if (own != nullptr && (own->probed || own->spills_seen > 0)) own->drained |= !own->pinned;
      }
      continue;
    }
    KeyRecord::AtSwitch& at = Track(fetch.key).at.Get(s);
    const bool through = !is_cut && sent[fetch.key] < fetch.limit;
    if (fetch.sample_shift > 0) {
      if (through && (at.sample_taken == 0 || fetch.sample_shift < at.sample_taken))
        at.sample_taken = fetch.sample_shift;
      continue;
    }
    Advance(at.spills, reached);
    at.drained |= through;
    at.lossless |= through && fetch.tell_loss && !at.probed && IsDistinct();
  }
}

}  // namespace needlepoint::fetch
