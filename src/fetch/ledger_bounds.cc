// Adding up a ledger's facts into bounds on each key and cell.
#include <algorithm>
#include <utility>

#include "fetch/ledger.h"

namespace needlepoint::fetch {
namespace {

using program::kUnbounded;

// Records are far more than the caches hold, so loops ask for them this many turns early.
constexpr size_t kLookAhead = 4;

}  // namespace

uint32_t Ledger::SpillsAccounted(const KeyRecord::AtSwitch& at) {
  return std::max(at.spills_seen, at.drained ? at.spills.count : at.spills.fetched);
}

// The key may be an entry that was not listed, or hide in the rest of a cell that was.
Counts Ledger::UnnamedAt(const CellRecord& cell, uint32_t switch_index) const {
  Counts bound = tally_.Under(CutoffAt(cell, switch_index), cell.shift);
  if (const auto* at = cell.ReadAt(switch_index)) tally_.Loosen(bound, at->unexplained);
  return bound;
}

bool Ledger::IsSilent(const KeyRecord& key, uint32_t s) const {
  return key.at.Find(s) == nullptr && key.cell->ReadAt(s) == nullptr;
}

uint64_t Ledger::UnseenAt(const KeyRecord& key, uint32_t switch_index, size_t measure) const {
  if (!IsSilent(key, switch_index)) return UnseenAt(key, switch_index)[measure];
  const uint64_t cutoff = std::min(CutoffAt(*key.cell, switch_index), key.CutoffAt(switch_index));
  return tally_.Under(cutoff, key.shift, measure);
}

Counts Ledger::UnseenAt(const KeyRecord& key, uint32_t switch_index) const {
  const KeyRecord::AtSwitch* found = key.at.Find(switch_index);
  if (found != nullptr && found->lossless) return tally_.none();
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
    const auto* in_cell = key.cell->ReadAt(switch_index);
    bound = in_cell != nullptr ? in_cell->unexplained : tally_.unknown();
  }
  if (IsDistinct()) {
    // What the switch counted are pairs that seemed new: only their spills show which were.
    tally_.Add(bound, Counts{at.counted[0] - std::min<uint64_t>(at.counted[0], accounted)});
    if (at.spills.whole) tally_.Tighten(bound, {at.spills.count - accounted});
  }
  return bound;
}

// Takes the key's spills out of the rest of its cells.
void Ledger::Explain(const KeyRecord& key) {
  for (const auto& [s, at] : key.at) {
    if (SpillsAccounted(at) == 0 || at.pinned) continue;
    CellRecord::AtSwitch* in_cell = key.cell->ReadAt(s);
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
  tally_.Add(named, table_.SumsAt(key.row));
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
      if (cutoff < before) tally_.MoveCutoff(unseen, before, cutoff, key.shift);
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

bool Ledger::NeedsRecord(uint32_t row, const Counts& unrecorded) const {
  const KeyTable::Words key = table_.KeyAt(row);
  const auto cells = map_.CellsOf({key.begin(), key.end()});
  if (cells.empty()) return true;
  const CellRecord* cell = Find(cells[0]);
  const Counts& unseen = cell != nullptr ? cell->unnamed : unrecorded;
  if (!negligible_) return unseen[0] > 0;
  return std::cmp_greater(table_.SumsAt(row)[measure_] + unseen[measure_], *negligible_);
}

void Ledger::Settle(const std::vector<bool>& absent, std::optional<int64_t> negligible) {
  for (uint32_t s = 0; s < sources_.size(); ++s) AbsorbDeferred(s);
  SettleSilences(absent);
  // Only a scan adds to sums, and only a change of silence can loosen a bound.
  const bool review = std::exchange(negligible_, negligible) != negligible || all_stale_;
  SettleStale();
  if (!review || table_.size() == keys_.size()) return;
  const Counts unrecorded = Unrecorded(0);
  std::vector<uint32_t> needy;
  for (uint32_t row = 0; row < table_.size(); ++row) {
    if (table_.RecordAt(row) == nullptr && NeedsRecord(row, unrecorded)) needy.push_back(row);
  }
  for (const uint32_t row : needy) RecordAt(row);
  SettleStale();
}

void Ledger::SettleStale() {
  // The levels of a table that zooms rest on each other.
  if (std::exchange(all_stale_, false) || (map_.Zooms() && !stale_.empty())) {
    stale_.clear();
    for (CellRecord& cell : cells_) stale_.push_back(&cell);
  }
  const auto explain = [&](CellRecord& cell) {
    for (auto& [s, at] : cell.at) at.unexplained = HasEveryPair(at) ? tally_.none() : at.rest;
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

}  // namespace needlepoint::fetch
