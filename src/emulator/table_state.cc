#include "emulator/table_state.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

size_t WholeLines(size_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes * kLineBytes; }

size_t SlotBytes(const TableLayout& layout, size_t slots) {
  const size_t each = layout.table.anonymous ? sizeof(uint64_t)
                                             : SlotView::Bytes(layout.key_words, layout.measures);
  return WholeLines(slots * each);
}

size_t CacheBytes(const TableLayout& layout) {
  return WholeLines(layout.sets * SetWords(layout.sources.size()) * sizeof(uint32_t));
}

size_t CopiesFor(size_t workers) { return workers > 1 ? workers : 0; }

}  // namespace

bool TouchLog::MoveTo(std::vector<uint32_t>& all) {
  all.insert(all.end(), indexes_.begin(), indexes_.end());
  indexes_.clear();
  return !std::exchange(overflowed_, false);
}

size_t TableState::BytesOf(const TableLayout& layout, size_t workers) {
  return SlotBytes(layout, layout.slots) * (1 + CopiesFor(workers)) + CacheBytes(layout);
}

TableState::TableState(const TableLayout& layout, RegisterMemory& memory, size_t workers)
    : layout(layout),
      prefixes(layout, workers),
      shared{.slots = memory.Take(SlotBytes(layout, layout.slots)),
             .spill_credit = std::vector<int64_t>(layout.regions.size())},
      cache(reinterpret_cast<uint32_t*>(memory.Take(CacheBytes(layout)))),
      memory_(memory),
      copies_(CopiesFor(workers)) {}

std::byte* TableState::TakeSlots() {
  return with_loans_ ? with_loans_->Take(SlotBytes(layout, layout.slots + layout.lendable))
                     : memory_.Take(SlotBytes(layout, layout.slots));
}

void TableState::Begin(std::shared_ptr<const Refinement> refined, Window window,
                       SpillPool& switch_pool) {
  refinement = std::move(refined);
  if (refinement->slots() > layout.slots && !with_loans_) {
    with_loans_.emplace(SlotBytes(layout, layout.slots + layout.lendable) * (1 + copies_.size()));
    shared.slots = TakeSlots();
    for (Copy& copy : copies_) copy.slots = nullptr;
  }
  skip_hits.assign(refinement->skips().entries().size(), 0);
  sample_seed = program::SampleSeed(layout.secret, window);
  key_slots.Begin(sample_seed);
  meters.Begin(switch_pool);
  prefixes.Begin(refinement->row_zooms());
  for (size_t region = 0; region < layout.regions.size(); ++region)
    shared.spill_credit[region] = layout.regions[region].Credit();
}

std::vector<Registers*> TableState::AllRegisters() {
  std::vector<Registers*> all = {&shared};
  for (Copy& copy : copies_) all.push_back(&copy);
  return all;
}

// What a kDistinct table spills is the update itself, whatever its slot holds.
int64_t TableState::FirstCreditOfCopy(size_t region) const {
  return layout.table.kind == program::TableKind::kDistinct ? layout.regions[region].Credit() : 0;
}

Copy* TableState::CopyFor(int worker, uint32_t updates) {
  if (HasOneWorker()) return nullptr;
  Copy& copy = copies_[worker];
  if (InUse(copy)) return &copy;
  copy.offered += updates;
  if (!InUse(copy)) return nullptr;

  if (copy.slots == nullptr) copy.slots = TakeSlots();
  copy.touched.GiveUp();
  copy.spill_credit.clear();
  copy.shared_below.clear();
  copy.sharing_regions = 0;
  for (const RegionLayout& region : refinement->regions()) {
    const int64_t credit = FirstCreditOfCopy(copy.spill_credit.size());
    const bool shares = credit < region.Credit();
    copy.spill_credit.push_back(credit);
    copy.shared_below.push_back(shares ? region.FirstPin() : 0);
    copy.sharing_regions += shares;
  }
  return &copy;
}

void TableState::ReleaseSpent(Words regions, Copy& copy) const {
  for (const uint32_t marked : regions) {
    const uint32_t region = marked & ~kMuted;
    if (shared.spill_credit[region] > 0 || copy.shared_below[region] == 0) continue;
    copy.shared_below[region] = 0;
    --copy.sharing_regions;
  }
}

bool TableState::PassPair(SpillOrigin origin, uint32_t slot, Words pair,
                          const Registers& registers) {
  const auto [region, second] = origin;
  const RegionLayout& slots = refinement->regions()[region];
  if (!slots.ReservesSamples())
    return meters.Pass(region, second) || (slot >= slots.FirstPin() && meters.PassReserve(region));
  const uint64_t earlier = layout.table.anonymous
                               ? registers.Counters()[slot]
                               : SlotView(registers.slots, slot, layout.key_words, 1).totals[0];
  // A worker's copy has about an equal part of the entry.
  const uint64_t parts = &registers == &shared ? 1 : copies_.size();
  return meters.PassSample(region, HashWords(pair, sample_seed), earlier * parts + 1);
}

bool TableState::SpillsOnlyNewcomers(uint32_t region) const {
  const RegionLayout& limits = layout.regions[region];
  return limits.spill_reserve > 0 && limits.sample_shift == 0 && meters.HasRefused(region);
}

// Two incumbents meet as a packet meets one: votes cancel, and the loser's counts lose their name.
void TableState::MergeSlot(SlotView from, SlotView into) const {
  uint32_t differs = 0;
  for (uint32_t w = 0; w < layout.key_words; ++w) differs |= from.key[w] ^ into.key[w];
  const bool same = differs == 0;
  const uint64_t theirs = from.elector->votes;
  const uint64_t ours = into.elector->votes;
  const uint64_t seats = AllIf((into.totals[0] == 0) | (!same & (theirs > ours)));
  const uint64_t named = seats | AllIf(same);
  const uint64_t left = std::max(ours, theirs) - std::min(ours, theirs);
  into.elector->votes =
      std::min<uint64_t>(left + (2 * std::min(ours, theirs) & AllIf(same)), layout.most_votes);
  into.elector->fingerprint ^= (into.elector->fingerprint ^ from.elector->fingerprint) & seats;
  for (uint32_t w = 0; w < layout.key_words; ++w)
    into.key[w] ^= (into.key[w] ^ from.key[w]) & seats;
  for (uint32_t m = 0; m < layout.measures; ++m) {
    const query::Fold fold = layout.table.measures[m].fold;
    into.totals[m] = FoldStored(fold, into.totals[m], from.totals[m]);
    into.counted[m] = FoldStored(fold, into.counted[m] & ~seats, from.counted[m] & named);
  }
}

void TableState::Merge(Copy& copy) {
  shared.touched.GiveUp();
  for (uint32_t slot = 0; slot < refinement->slots(); ++slot) {
    if (layout.table.anonymous) {
      shared.Counters()[slot] += copy.Counters()[slot];
    } else if (const SlotView from(copy.slots, slot, layout.key_words, layout.measures);
               from.totals[0] > 0) {
      MergeSlot(from, {shared.slots, slot, layout.key_words, layout.measures});
    }
  }
  std::memset(copy.slots, 0, SlotBytes(layout, refinement->slots()));
  shared.spills.insert(shared.spills.end(), copy.spills.begin(), copy.spills.end());
  copy.spills.clear();
  shared.origins.insert(shared.origins.end(), copy.origins.begin(), copy.origins.end());
  copy.origins.clear();
  for (size_t region = 0; region < layout.regions.size(); ++region) {
    shared.spill_credit[region] -= FirstCreditOfCopy(region) - copy.spill_credit[region];
  }
}

void TableState::ReadSlot(uint32_t index, EntryRows& rows) const {
  const SlotView slot(shared.slots, index, layout.key_words, layout.measures);
  rows.slots.push_back(index);
  for (uint32_t m = 0; m < layout.measures; ++m) {
    rows.totals.push_back(ReadCounter(layout, m, slot.totals[m]));
    rows.counted.push_back(ReadCounter(layout, m, slot.counted[m]));
  }
  const std::vector<program::Key>& named = layout.table.region_keys;
  const uint32_t* key = named.empty() ? slot.key : named[index].data();
  rows.keys.insert(rows.keys.end(), key, key + layout.key_words);
}

void TableState::MoveSlot(uint32_t index, EntryRows& rows) const {
  if (layout.table.anonymous) {
    if (shared.Counters()[index] == 0) return;
    rows.slots.push_back(index);
    rows.totals.push_back(ReadCounter(layout, 0, std::exchange(shared.Counters()[index], 0)));
    return;
  }
  const SlotView slot(shared.slots, index, layout.key_words, layout.measures);
  if (slot.totals[0] == 0) return;
  ReadSlot(index, rows);
  std::memset(slot.start, 0, SlotView::Bytes(layout.key_words, layout.measures));
}

void TableState::ClearCache() {
  const size_t words = SetWords(layout.sources.size());
  std::vector<uint32_t> touched;
  if (!touched_sets.MoveTo(touched)) std::fill_n(cache, layout.sets * words, 0);
  for (const uint32_t set : touched) std::fill_n(cache + set * words, words, 0);
}

void TableState::MergeCopies() {
  for (Copy& copy : copies_) {
    if (InUse(copy)) Merge(copy);
    copy.offered = 0;
  }
}

TablePreview::Contents TableState::Peek() {
  TablePreview::Contents preview;
  const bool names_keys = layout.key_words > 0 && !layout.table.anonymous;
  const bool skips = layout.table.skip_entries > 0;
  if (!names_keys && !skips) return preview;
  MergeCopies();
  // Elements are counted among all the spills, as a flood may have drained any region's early.
  const size_t words = std::min(
      shared.spills.size(), skips ? shared.spills.size() : kPreviewedSpills * SpillWords(layout));
  preview.spills.assign(shared.spills.end() - static_cast<std::ptrdiff_t>(words),
                        shared.spills.end());
  for (uint32_t region = 0; skips && region < layout.regions.size(); ++region)
    preview.pairs.push_back(Pairs(region));
  if (!names_keys) return preview;
  const auto read = [&](uint32_t index) {
    const SlotView slot(shared.slots, index, layout.key_words, layout.measures);
    if (slot.totals[0] >= kFewestPreviewedPackets) ReadSlot(index, preview.rows);
  };
  if (const std::vector<uint32_t>* touched = shared.touched.indexes()) {
    std::ranges::for_each(std::set<uint32_t>(touched->begin(), touched->end()), read);
  } else {
    for (uint32_t index = 0; index < refinement->slots(); ++index) read(index);
  }
  std::vector<uint32_t> light_keys;
  AddSlotEntries(layout, key_slots, preview.rows, light_keys);
  uint32_t unmetered = 0;
  AddClaimedHosts(layout, *refinement, claimed_hosts, preview.rows, light_keys, unmetered);
  return preview;
}

uint64_t TableState::Pairs(uint32_t region) const {
  const RegionLayout& limits = layout.regions[region];
  return static_cast<uint64_t>(limits.Credit() - shared.spill_credit[region])
         << limits.sample_shift;
}

SealedTable TableState::Seal(std::vector<uint32_t>& scratch) {
  MergeCopies();
  ClearCache();
  bitmaps.Clear();
  std::vector<uint32_t> touched;
  const bool listed = shared.touched.MoveTo(touched);
  SealedTable::Contents contents;
  if (listed) {
    std::ranges::sort(touched);
    for (const uint32_t slot : touched) MoveSlot(slot, contents.rows);
  } else {
    for (uint32_t slot = 0; slot < refinement->slots(); ++slot) MoveSlot(slot, contents.rows);
  }
  AddSlotEntries(layout, key_slots, contents.rows, shared.spills);
  contents.slot_spills = shared.spills.size() / SpillWords(layout) - shared.origins.size();
  contents.rows.slots.shrink_to_fit();
  contents.rows.totals.shrink_to_fit();
  contents.rows.counted.shrink_to_fit();
  contents.rows.keys.shrink_to_fit();
  contents.sample_seed = sample_seed;
  contents.thin_pairs = meters.ThinPairs();
  contents.skip_hits = skip_hits;
  contents.payloads = payloads;
  payloads.clear();
  if (!contents.rows.slots.empty()) contents.spills_wanted.resize(layout.regions.size());
  contents.spills = shared.spills;
  AddClaimedHosts(layout, *refinement, claimed_hosts, contents.rows, contents.spills,
                  contents.slot_spills);
  contents.prefixes = prefixes.Read();
  shared.spills.clear();
  shared.origins.clear();
  for (size_t region = 0; region < contents.spills_wanted.size(); ++region) {
    contents.spills_wanted[region] = layout.regions[region].Credit() - shared.spill_credit[region];
  }
  return {layout, refinement, std::move(contents), scratch};
}

}  // namespace needlepoint::emulator
