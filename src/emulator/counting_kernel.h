// The kernel of kReduce and kDistinct tables. Its loops avoid branches that depend on a packet: a
// row is written whether or not it is kept, and registers are updated through masks.
#pragma once

#include <algorithm>
#include <optional>

#include "emulator/kernel.h"
#include "emulator/tallies.h"
#include "emulator/vector_count.h"
#include "program/key.h"
#include "program/limits.h"

namespace needlepoint::emulator {

inline constexpr size_t kAnyWidth = std::dynamic_extent;

// The tail is the element, or the operands of the measures after the count. With widths other than
// kAnyWidth, those measures are sums, and a kReduce table does not thin.
template <bool kDistinct, size_t kKeyWords, size_t kTailWords>
class CountingKernel final : public Kernel {
 public:
  CountingKernel(TableState& state, int worker, KernelScratch& scratch)
      : state_(state),
        layout_(state.layout),
        worker_(worker),
        scratch_(scratch),
        waiting_{std::vector<Column>(UpdateWords(layout_))} {
    if (Tallies::Suit(layout_)) tallies_.emplace(state);
    scratch.records.resize(
        std::max(scratch.records.size(), PacketBatch::kCapacity * RecordWords()));
  }

  void Process(const PacketBatch& batch, const PacketMask& mask,
               const Classified& classified) override {
    Updates& prepared = scratch_.prepared;
    ReadUpdates(layout_, state_.sample_seed, batch, mask, classified, prepared);
    if (layout_.prefix_row != nullptr) state_.prefixes.Open(worker_);
    if (kDistinct && !state_.skip_hits.empty()) DropSkipped(prepared);
    if (tallies_) {
      CountPrefixes(prepared);  // Apply will not see them all.
      if (prepared.count >= kFewestToApply) tallies_->Take(prepared);
    }
    if (prepared.count >= kFewestToApply) {
      Apply(waiting_);
      Apply(prepared);
    } else if (prepared.count > 0) {
      AppendUpdates(prepared, waiting_);
      if (waiting_.count >= kFewestToApply) Apply(waiting_);
    }
  }

  void ApplyWaiting() override { Apply(waiting_); }

  void Flush() override {
    ApplyWaiting();
    if (tallies_) tallies_->Flush();
  }

 private:
  static constexpr bool kFixed = kKeyWords != kAnyWidth;
  static constexpr bool kMayThin = kDistinct || !kFixed;
  static constexpr uint32_t kPrefetchAhead = 16;
  // Fewer would neither fill vectors, nor overlap their cache misses, nor be worth a lock.
  static constexpr uint32_t kFewestToApply = PacketBatch::kCapacity / 4;

  // Points at one update.
  struct Cursor {
    explicit Cursor(const Updates& updates) : first(updates.words[0].data()) {}

    uint32_t operator[](size_t word) const { return first[word * kColumnWords]; }
    Cursor operator+(size_t updates) const {
      Cursor later = *this;
      later.first += updates;
      return later;
    }

    const uint32_t* first;
  };
  using KeyBuffer = std::array<uint32_t, kFixed ? kKeyWords : program::kMaxKeyWords>;

  size_t KeyWords() const { return kFixed ? kKeyWords : layout_.key_words; }
  size_t PairWords() const { return kFixed ? kKeyWords + kTailWords : layout_.sources.size(); }
  size_t Measures() const { return kDistinct ? 1 : 1 + PairWords() - KeyWords(); }
  size_t RecordWords() const {
    return kRecordKey + (kDistinct ? PairWords() : KeyWords()) + 2 * Measures();
  }
  uint32_t* RecordAt(uint32_t i) const { return &scratch_.records[i * RecordWords()]; }
  query::Fold FoldOf(size_t m) const {
    return kFixed ? query::Fold::kSum : layout_.table.measures[m].fold;
  }
  SlotView SlotAt(std::byte* slots, uint32_t slot) const {
    return {slots, slot, KeyWords(), Measures()};
  }
  uint32_t ValueOf(Cursor update, size_t m) const {
    return m == 0 ? 1 : update[kUpdateKey + KeyWords() + m - 1];
  }
  auto KeyOf(Cursor update, KeyBuffer& buffer) const {
    for (size_t w = 0; w < KeyWords(); ++w) buffer[w] = update[kUpdateKey + w];
    return std::span<const uint32_t, kKeyWords>(buffer.data(), KeyWords());
  }

  Words Listed(const PacketMask& mask) const {
    return Words(scratch_.indexes).first(Select(mask, scratch_.indexes));
  }

  void DropSkipped(Updates& updates) {
    const SkipList& skips = state_.refinement->skips();
    PacketMask kept = PacketMask::First(updates.count);
    std::array<uint32_t, kFixed ? kTailWords : program::kMaxKeyWords> buffer;
    const std::span element(buffer.data(), PairWords() - KeyWords());
    uint32_t hits = 0;
    for (uint32_t i = 0; i < updates.count; ++i) {
      const Cursor update = Cursor(updates) + i;
      for (size_t w = 0; w < element.size(); ++w) element[w] = update[kUpdateKey + KeyWords() + w];
      if (const std::optional<uint32_t> entry = skips.Find(update[kUpdateRegion], element)) {
        kept.words[i / 64] &= ~(uint64_t{1} << i % 64);
        scratch_.indexes[hits++] = *entry;
      }
    }
    if (hits == 0) return;
    KeepUpdates(kept, UpdateWords(layout_), updates);
    const std::unique_lock lock = state_.Lock();
    for (const uint32_t entry : Words(scratch_.indexes).first(hits)) ++state_.skip_hits[entry];
  }

  void CountPrefixes(const Updates& updates) {
    if (layout_.prefix_row != nullptr) state_.prefixes.Add(updates, worker_);
  }

  // Uses up the updates.
  void Apply(Updates& updates) {
    if (updates.count == 0) return;
    if (!tallies_) CountPrefixes(updates);
    if constexpr (kDistinct)
      std::copy_n(updates.words[kUpdateTag].begin(), updates.count, scratch_.sets.begin());
    const PacketMask maybe_pinned = Locate(updates);
    if constexpr (kMayThin) {
      PacketMask kept = PacketMask::First(updates.count);
      if (kDistinct && layout_.table.pin_bitmaps) CountInBitmaps(maybe_pinned, updates, kept);
      if (layout_.thins || layout_.sets > 0) {
        const uint32_t cached =
            Sift(*state_.refinement, scratch_.draws, updates, scratch_.sets, scratch_.indexes);
        if (cached > 0) DropRepeats(Words(scratch_.indexes).first(cached), updates, kept);
      }
      if (kDistinct && layout_.has_key_slots) DropRepeatsInSlots(updates, kept);
      if constexpr (kDistinct) KeepUpdates(kept, UpdateWords(layout_), updates);
    }
    Copy* const copy = state_.CopyFor(worker_, updates.count);
    if (copy == nullptr) {
      const std::unique_lock lock = state_.Lock();
      return Count(updates, state_.shared);
    }
    Updates& aside = scratch_.aside;
    if (copy->sharing_regions > 0)
      SetAside(copy->shared_below, UpdateWords(layout_), updates, aside);
    Count(updates, *copy);
    if (aside.count == 0) return;
    const Column uncounted = aside.words[kUpdateRegion];  // Counting overwrites the updates.
    const Words regions = Words(uncounted).first(aside.count);
    const std::unique_lock lock = state_.Lock();
    Count(aside, state_.shared);
    state_.ReleaseSpent(regions, *copy);
  }

  // Gives each update its slot and its key's tag. Returns those that may be pinned.
  PacketMask Locate(Updates& updates) {
    const Refinement& refinement = *state_.refinement;
    const PacketMask maybe_pinned = HashUpdates(layout_, refinement, updates);
    const Cursor first(updates);
    Column& slots = updates.words[kUpdateSlot];
    KeyBuffer key;
    for (uint32_t i = 0; refinement.Zooms() && i < updates.count; ++i) {
      slots[i] = refinement.ZoomedCellOf(KeyOf(first + i, key)).slot;
    }
    const Words doubtful =
        Listed(KeyWords() == 1 ? TryFirstBuckets(refinement, maybe_pinned, updates) : maybe_pinned);
    for (const uint32_t i : doubtful) refinement.PrefetchPin((first + i)[kUpdateTag], KeyWords());
    for (const uint32_t i : doubtful) {
      const Cursor update = first + i;
      const uint32_t pin =
          refinement.PinOf(update[kUpdateRegion], KeyOf(update, key), update[kUpdateTag]);
      slots[i] = pin == kNoSlot ? slots[i] : pin;
    }
    return maybe_pinned;
  }

  // Counts the updates that are pinned, and takes them out of `kept`. Each bit that is set
  // goes among the spills at once, which gives what reading the bitmaps after the window would.
  void CountInBitmaps(const PacketMask& maybe_pinned, Updates& all, PacketMask& kept) {
    const Words listed = Listed(maybe_pinned);
    const std::vector<RegionLayout>& regions = state_.refinement->regions();
    const std::unique_lock lock = state_.Lock();
    for (const uint32_t i : listed) {
      const Cursor update = Cursor(all) + i;
      uint32_t& region = all.words[kUpdateRegion][i];
      if (update[kUpdateSlot] < regions[region].FirstPin()) continue;
      kept.words[i / 64] &= ~(uint64_t{1} << i % 64);
      if (!state_.bitmaps.Add(update[kUpdateSlot], update[kUpdateKey + KeyWords()])) continue;
      HoldPair(update, {}, state_.shared);
      region |= kMuted;
      CountEach(update, 1, state_.shared);
      region &= ~kMuted;
    }
  }

  // The first way keeps the first pair that it gets, and the second the latest other one.
  bool IsRepeat(Cursor update, uint32_t* set) const {
    const size_t pair_words = PairWords();
    const uint32_t* second = set + 1 + pair_words;
    uint32_t first_differs = set[0] ^ 1;
    uint32_t second_differs = second[0] ^ 1;
#pragma GCC unroll 10
    for (size_t w = 0; w < pair_words; ++w) {
      first_differs |= set[1 + w] ^ update[kUpdateKey + w];
      second_differs |= second[1 + w] ^ update[kUpdateKey + w];
    }
    const bool repeats = std::min(first_differs, second_differs) == 0;
    // A repeat is written elsewhere, so that other cores keep their copies of the set's line.
    const std::array<uint32_t*, 2> places = {set + (1 + pair_words) * set[0],
                                             scratch_.discarded.data()};
    uint32_t* way = places[repeats];
    way[0] = 1;
#pragma GCC unroll 10
    for (size_t w = 0; w < pair_words; ++w) way[1 + w] = update[kUpdateKey + w];
    return repeats;
  }

  // Pairs that keep evicting each other would drain the region's reserve. Needs the lock.
  void MeterEviction(uint32_t& region) const {
    if (!state_.SpillsOnlyNewcomers(region)) return;
    --state_.shared.spill_credit[region];  // It still counts as wanted.
    region |= kMuted;
  }

  // Looks for the listed updates in the cache, and takes the repeats out of `kept`.
  void DropRepeats(Words cached, Updates& all, PacketMask& kept) {
    const Cursor updates(all);
    const Column& sets = scratch_.sets;
    const size_t set_words = SetWords(PairWords());
    uint32_t* const cache = state_.cache;
    for (const uint32_t i : cached) {  // A set can lie across two lines.
      __builtin_prefetch(cache + sets[i] * set_words);
      __builtin_prefetch(cache + (sets[i] + 1) * set_words - 1);
    }
    const PacketMask pending = kept;
    const std::unique_lock lock = state_.Lock();
    const bool logs = state_.touched_sets.Admits(cached.size());
    for (const uint32_t i : cached) {
      if ((pending.words[i / 64] >> i % 64 & 1) == 0) continue;
      if (logs) state_.touched_sets.Add(sets[i]);
      uint32_t* const set = cache + sets[i] * set_words;
      const bool was_full = set[1 + PairWords()] != 0;
      const bool repeats = IsRepeat(updates + i, set);
      kept.words[i / 64] ^= uint64_t{repeats} << i % 64;
      if (layout_.thins && was_full && !repeats) MeterEviction(all.words[kUpdateRegion][i]);
    }
  }

  // Takes them out of `kept`. A flood's pairs hold their leases, where they would evict each other
  // from the cache.
  void DropRepeatsInSlots(Updates& all, PacketMask& kept) {
    Column places;  // By record: its update.
    uint32_t count = 0;
    const Cursor first(all);
    Column& regions = all.words[kUpdateRegion];
    for (const uint32_t i : Listed(kept)) {
      places[count] = i;
      count += layout_.regions[regions[i] & ~kMuted].own_slots > 0;
    }
    if (count == 0) return;
    for (uint32_t r = 0; r < count; ++r) {
      uint32_t* const record = RecordAt(r);
      record[kRecordRegion] = regions[places[r]] &= ~kMuted;
      record[kRecordCell] = 0;
      for (size_t w = 0; w < PairWords(); ++w)
        record[kRecordKey + w] = (first + places[r])[kUpdateKey + w];
      SetCount(&record[kRecordKey + PairWords()], 0, 1);
    }
    Column chosen;
    const std::unique_lock lock = state_.Lock();
    state_.key_slots.Choose(RecordAt(0), count, PairWords(), chosen);
    for (uint32_t r = 0; r < count; ++r) {
      if (state_.key_slots.Add(RecordAt(r), chosen[r], PairWords(), 1) == KeySlots::Outcome::kAdded)
        kept.words[places[r] / 64] &= ~(uint64_t{1} << places[r] % 64);
    }
  }

  void HoldPair(Cursor update, SpillOrigin origin, Registers& registers) const {
    registers.origins.push_back(origin);
    registers.spills.push_back(update[kUpdateSlot]);
    for (size_t w = 0; w < PairWords(); ++w) registers.spills.push_back(update[kUpdateKey + w]);
  }

  [[gnu::noinline]] void SpillPair(Cursor update, Registers& registers) const {
    const SpillOrigin origin{update[kUpdateRegion], scratch_.second};
    program::Key pair;
    for (size_t w = 0; w < PairWords(); ++w) pair.push_back(update[kUpdateKey + w]);
    if (state_.PassPair(origin, update[kUpdateSlot], pair, registers))
      HoldPair(update, origin, registers);
  }

  // Of the update, or if it takes the seat, of the incumbent that it ousts.
  void WriteRecord(Cursor update, SlotView slot, bool ousts, uint32_t* record) const {
    record[kRecordRegion] = update[kUpdateRegion];
    record[kRecordCell] = update[kUpdateSlot];
    for (size_t w = 0; w < KeyWords(); ++w)
      record[kRecordKey + w] = ousts ? slot.key[w] : update[kUpdateKey + w];
    uint32_t* const counts = &record[kRecordKey + KeyWords()];
    for (size_t m = 0; m < Measures(); ++m)
      SetCount(counts, m, ousts ? ReadCounter(layout_, m, slot.counted[m]) : ValueOf(update, m));
  }

  // Where a record's region has slots, only what it ousts from those goes on to a meter. Such a
  // region's credit never runs out, so it does no harm that it is settled late.
  void SpillRecords(uint32_t count, Registers& registers) const {
    Column chosen;
    state_.key_slots.Choose(RecordAt(0), count, KeyWords(), chosen);
    for (uint32_t r = 0; r < count; ++r) {
      uint32_t* const record = RecordAt(r);
      const uint32_t& region = record[kRecordRegion];
      if (chosen[r] != KeySlots::kNone) {
        ++registers.spill_credit[region];
        if (state_.key_slots.Add(record, chosen[r], KeyWords(), Measures()) !=
            KeySlots::Outcome::kOusted)
          continue;
        --registers.spill_credit[region];
      }
      if (!state_.meters.Pass(region, scratch_.second)) continue;
      registers.origins.push_back({region, scratch_.second});
      registers.spills.insert(registers.spills.end(), record + kRecordCell, record + RecordWords());
    }
  }

  void CountAnonymously(Cursor update, uint32_t count, Registers& registers) const {
    uint64_t* const counters = registers.Counters();
    const bool logs = registers.touched.Admits(count);
    for (; count > 0; --count, update = update + 1) {
      if (logs) registers.touched.Add(update[kUpdateSlot]);
      ++counters[update[kUpdateSlot]];
      const uint32_t region = update[kUpdateRegion];
      if (region < kMuted && registers.spill_credit[region]-- > 0) SpillPair(update, registers);
    }
  }

  // Uses up the updates.
  void Count(Updates& updates, Registers& registers) const {
    if (kKeyWords == 1 && !layout_.table.anonymous && !registers.touched.Admits(updates.count))
      CountInVectors(layout_, updates, registers);
    CountEach(Cursor(updates), std::exchange(updates.count, 0), registers);
  }

  void CountEach(Cursor update, uint32_t count, Registers& registers) const {
    if (kDistinct && layout_.table.anonymous) return CountAnonymously(update, count, registers);
    CountByKey(update, count, registers);
  }

  // The elector sees only fingerprints, and decides only when a new key is seated. Counts go under
  // the incumbent's name only if the whole key is the same.
  void CountByKey(Cursor update, uint32_t count, Registers& registers) const {
    std::byte* const slots = registers.slots;
    int64_t* const spill_credit = registers.spill_credit.data();
    const uint64_t most_votes = layout_.most_votes;
    const size_t voting = kFixed ? Measures() - 1 : layout_.voting_measure;
    const int64_t gain = kFixed && voting != 0 ? 1 : layout_.incumbent_votes;
    const bool logs = registers.touched.Admits(count);
    for (uint32_t i = 0; i < (logs ? count : std::min(count, kPrefetchAhead)); ++i) {
      __builtin_prefetch(SlotAt(slots, (update + i)[kUpdateSlot]).elector, 1);
      if (logs) registers.touched.Add((update + i)[kUpdateSlot]);
    }
    uint32_t records = 0;
    for (; count > 0; --count, update = update + 1) {
      if (count > kPrefetchAhead) {
        __builtin_prefetch(SlotAt(slots, (update + kPrefetchAhead)[kUpdateSlot]).elector, 1);
      }
      const SlotView slot = SlotAt(slots, update[kUpdateSlot]);
      const auto [elected, votes] = *slot.elector;
      const uint32_t fingerprint = update[kUpdateTag] >> (32 - program::kFingerprintBits);
      const int64_t weight = std::max(1U, ValueOf(update, voting));
      const int64_t balance =
          votes - weight + ((1 + gain) * weight & AllIf(elected == fingerprint));
      const uint64_t seats = balance >> 63;
      uint32_t differs = 0;
      for (size_t w = 0; w < KeyWords(); ++w) differs |= slot.key[w] ^ update[kUpdateKey + w];

      const uint32_t region = update[kUpdateRegion];
      const auto spills = static_cast<int64_t>(
          AllIf((!kMayThin || region < kMuted) & (kDistinct || std::min(differs, elected) != 0)));
      int64_t& credit = spill_credit[kMayThin ? region & ~kMuted : region];
      if ((std::exchange(credit, credit + spills) & spills) > 0) [[unlikely]] {
        if constexpr (kDistinct) {
          SpillPair(update, registers);
        } else {
          WriteRecord(update, slot, seats != 0, RecordAt(records++));
        }
      }

      slot.elector->fingerprint = elected ^ ((elected ^ fingerprint) & seats);
      slot.elector->votes =
          std::min<uint64_t>(((balance ^ seats) - seats) + ((gain - 1) & seats), most_votes);
      for (size_t w = 0; w < KeyWords(); ++w) {
        slot.key[w] ^= (slot.key[w] ^ update[kUpdateKey + w]) & seats;
      }
      Fold(update, slot, seats, seats | AllIf(differs == 0));
    }
    if (records > 0) SpillRecords(records, registers);
  }

  [[gnu::always_inline]] void Fold(Cursor update, SlotView slot, uint64_t seats,
                                   uint64_t named) const {
    const size_t measures = Measures();
#pragma GCC unroll 2
    for (size_t m = 0; m < measures; ++m) {
      const uint64_t value = InvertIfMin(FoldOf(m), ValueOf(update, m));
      slot.totals[m] = FoldStored(FoldOf(m), slot.totals[m], value);
      slot.counted[m] = FoldStored(FoldOf(m), slot.counted[m] & ~seats, value & named);
    }
  }

  TableState& state_;
  const TableLayout& layout_;
  const int worker_;
  KernelScratch& scratch_;
  Updates waiting_;
  std::optional<Tallies> tallies_;
};

}  // namespace needlepoint::emulator
