#include "emulator/table_counter.h"

#include <algorithm>

#include "emulator/vector_count.h"

namespace needlepoint::emulator {
namespace {

void LogTouched(TableState& state, const Updates& updates) {
  if (!state.touched.Admits(updates.count)) return;
  for (uint32_t i = 0; i < updates.count; ++i) state.touched.Add(updates.words[kUpdateSlot][i]);
}

template <size_t kKeyWords, size_t kMeasures>
void CountInRows(Shape<kKeyWords, kMeasures> shape, const Updates& updates, SlotRows& rows,
                 Records& records) {
  if constexpr (std::ranges::count(kVectorWidths,
                                   std::pair<uint32_t, uint32_t>(kKeyWords, kMeasures)) > 0) {
    CountInVectors(shape.layout, updates, rows, records);
  } else {
    const size_t row_bytes = RowWords(shape.key_words(), shape.measures()) * sizeof(uint32_t);
    for (uint32_t i = 0; i < updates.count; ++i)
      __builtin_prefetch(rows.memory() + updates.words[kUpdateSlot][i] * row_bytes, 1);
    rows.CountEach(shape, updates, 0, updates.count, records);
  }
}

template <size_t kKeyWords, size_t kMeasures>
class ReduceCounter final : public TableCounter {
 public:
  explicit ReduceCounter(TableState& state) : state_(state) {
    if (state.layout.has_key_slots) held_.words.resize(UpdateWords(state.layout));
  }

  void Count(PlacedUpdates& updates, CountingScratch& scratch) override {
    Records& records = scratch.records;
    LogTouched(state_, updates);
    CountInRows(shape_, updates, state_.rows, records);
    state_.steps.Look(updates);
    const bool holds =
        state_.layout.has_key_slots && records.large.empty() && records.count < kFewestRecords;
    if (!holds || updates.second != held_second_) Spill(held_, held_second_, scratch);
    if (!holds) return Spill(records, updates.second, scratch);
    AppendUpdates(records, held_);
    records.count = 0;
    held_second_ = updates.second;
    if (held_.count >= kFewestRecords || !updates.may_hold) Spill(held_, held_second_, scratch);
  }

 private:
  // Fewer would neither fill vectors nor overlap their cache misses, in each way of the key slots.
  static constexpr uint32_t kFewestRecords = 256;

  // Uses them up.
  void Spill(Records& records, uint32_t second, CountingScratch& scratch) {
    if (records.count > 0) {
      const size_t words = RecordWords(shape_.key_words(), shape_.measures());
      const uint32_t* const end = state_.key_slots.Add(shape_, records, scratch.leaving.data());
      for (const uint32_t* record = scratch.leaving.data(); record != end; record += words)
        state_.SpillRecord({record, words}, second);
    }
    records.count = 0;
    records.large.clear();
  }

  TableState& state_;
  const Shape<kKeyWords, kMeasures> shape_{state_.layout};
  Records held_;
  uint32_t held_second_ = 0;
};

template <size_t kKeyWords, size_t kPairWords>
class DistinctCounter final : public TableCounter {
 public:
  explicit DistinctCounter(TableState& state) : state_(state), layout_(state.layout) {}

  void Count(PlacedUpdates& updates, CountingScratch& scratch) override {
    PacketMask kept = PacketMask::First(updates.count);
    if (layout_.table.pin_bitmaps) {
      CountInBitmaps(updates, scratch);
      kept = kept.Without(updates.pinned);
    }
    if (const PacketMask cached = kept & updates.cached; cached.Any())
      DropRepeats(Listed(cached, scratch), updates, scratch, kept);
    if (const PacketMask slotted = kept & updates.slotted; slotted.Any())
      DropRepeatsInSlots(slotted, updates, scratch, kept);
    CopyUpdates(kept, kUpdateKey + PairWords(), updates, updates);
    LogTouched(state_, updates);
    if (layout_.table.anonymous || reserves_samples_) return CountOneByOne(updates, scratch);
    for (const uint32_t i : Listed(Unmuted(updates), scratch))
      Spill(Cursor(updates, i), updates.second);
    CountInRows(shape_, updates, state_.rows, scratch.records);
    scratch.records.large.clear();
  }

 private:
  size_t PairWords() const { return kPairWords == kAnyWidth ? layout_.sources.size() : kPairWords; }

  static Words Listed(const PacketMask& mask, CountingScratch& scratch) {
    return Words(scratch.indexes).first(Select(mask, scratch.indexes));
  }

  void CountOne(const Updates& updates, uint32_t i, CountingScratch& scratch) {
    if (layout_.table.anonymous) return void(++state_.Counters()[updates.words[kUpdateSlot][i]]);
    state_.rows.CountEach(shape_, updates, i, i + 1, scratch.records);
    scratch.records.large.clear();
  }

  // A sample's rank in the pool goes by the count that its slot had before it.
  void CountOneByOne(const PlacedUpdates& updates, CountingScratch& scratch) {
    for (uint32_t i = 0; i < updates.count; ++i) state_.PrefetchSlot(updates.words[kUpdateSlot][i]);
    Cursor update(updates, 0);
    for (uint32_t i = 0; i < updates.count; ++i, ++update) {
      if (update[kUpdateRegion] < kMuted) Spill(update, updates.second);
      CountOne(updates, i, scratch);
    }
  }

  // Each bit that is set goes among the spills at once, which gives what reading the bitmaps after
  // the window would.
  void CountInBitmaps(const PlacedUpdates& updates, CountingScratch& scratch) {
    const Cursor first(updates, 0);
    for (const uint32_t i : Listed(updates.pinned & PacketMask::First(updates.count), scratch)) {
      const Cursor update = first + i;
      if (!state_.bitmaps.Add(update[kUpdateSlot], update[kUpdateKey + shape_.key_words()]))
        continue;
      HoldPair(update, {});
      if (state_.touched.Admits(1)) state_.touched.Add(update[kUpdateSlot]);
      CountOne(updates, i, scratch);
    }
  }

  // The first way keeps the first pair that it gets, and the second the latest other one. With
  // `keeps_latest_`, the first takes every pair, and hands the one that it had to the second.
  bool IsRepeat(const auto& word_at, size_t words, uint32_t* set, uint32_t* discarded) const {
    uint32_t* const second = set + 1 + words;
    uint32_t first_differs = set[0] ^ 1;
    uint32_t second_differs = second[0] ^ 1;
#pragma GCC unroll 10
    for (size_t w = 0; w < words; ++w) {
      first_differs |= set[1 + w] ^ word_at(w);
      second_differs |= second[1 + w] ^ word_at(w);
    }
    const bool repeats = std::min(first_differs, second_differs) == 0;
    uint32_t* way = set;
    if (keeps_latest_) {
      uint32_t* const next = std::array{second, discarded}[first_differs == 0];
#pragma GCC unroll 10
      for (size_t w = 0; w <= words; ++w) next[w] = set[w];
    } else {
      way = std::array{set + (1 + words) * set[0], discarded}[repeats];
    }
    way[0] = 1;
#pragma GCC unroll 10
    for (size_t w = 0; w < words; ++w) way[1 + w] = word_at(w);
    return repeats;
  }

  bool IsRepeat(Cursor update, uint32_t* set, uint32_t* discarded) const {
    const auto word_at = [&](size_t w) { return update[kUpdateKey + w]; };
    if (!hashes_) return IsRepeat(word_at, PairWords(), set, discarded);
    std::array<uint32_t, program::kMaxKeyWords> words;
    for (size_t w = 0; w < PairWords(); ++w) words[w] = word_at(w);
    const Words pair = Words(words).first(PairWords());
    const uint64_t low = HashWords(pair, Mix(state_.sample_seed + 1));
    const uint64_t high = HashWords(pair, Mix(state_.sample_seed + 2));
    const std::array<uint64_t, kPairHashWords> hash = {low, low >> 32,
                                                       high >> (128 - program::kPairHashBits)};
    return IsRepeat([&](size_t w) { return static_cast<uint32_t>(hash[w]); }, kPairHashWords, set,
                    discarded);
  }

  // Pairs that keep evicting each other would drain the region's reserve.
  void MeterEviction(uint32_t& region) const {
    if (!state_.SpillsOnlyNewcomers(region)) return;
    --state_.spill_credit[region];  // It still counts as wanted.
    region |= kMuted;
  }

  // Looks for the listed updates in the cache, and takes the repeats out of `kept`.
  void DropRepeats(Words cached, Updates& updates, CountingScratch& scratch, PacketMask& kept) {
    const Cursor first(updates, 0);
    const Column& sets = updates.words[SetColumn(layout_)];
    const size_t set_words = SetWords(CachedWords(layout_));
    uint32_t* const cache = state_.cache;
    for (const uint32_t i : cached) {  // A set can lie across two lines.
      __builtin_prefetch(cache + sets[i] * set_words);
      __builtin_prefetch(cache + (sets[i] + 1) * set_words - 1);
    }
    const bool logs = state_.touched_sets.Admits(cached.size());
    for (const uint32_t i : cached) {
      if (logs) state_.touched_sets.Add(sets[i]);
      uint32_t* const set = cache + sets[i] * set_words;
      const bool was_full = set[set_words / 2] != 0;
      const bool repeats = IsRepeat(first + i, set, scratch.discarded.data());
      kept.Flip(i, repeats);
      if (layout_.thins && was_full && !repeats) MeterEviction((first + i)[kUpdateRegion]);
    }
  }

  // Takes them out of `kept`. A flood's pairs hold their leases, where they would evict each other
  // from the cache. So no pair that passes the slots need be thinned out.
  void DropRepeatsInSlots(const PacketMask& slotted, Updates& updates, CountingScratch& scratch,
                          PacketMask& kept) {
    Updates& pairs = scratch.records;
    Unmute(slotted, updates);
    CopyUpdates(slotted, kUpdateKey + PairWords(), updates, pairs);
    const PacketMask repeats = state_.key_slots.AddPairs<kPairWords>(pairs);
    kept = kept.Without(Deposit(repeats, slotted));
    pairs.count = 0;
  }

  void HoldPair(Cursor update, SpillOrigin origin) const {
    state_.origins.push_back(origin);
    state_.spills.push_back(update[kUpdateSlot]);
    for (size_t w = 0; w < PairWords(); ++w) state_.spills.push_back(update[kUpdateKey + w]);
  }

  void Spill(Cursor update, uint32_t second) const {
    const SpillOrigin origin{update[kUpdateRegion], second};
    if (state_.spill_credit[origin.region]-- <= 0) return;
    std::array<uint32_t, program::kMaxKeyWords> pair;
    for (size_t w = 0; w < PairWords(); ++w) pair[w] = update[kUpdateKey + w];
    if (state_.PassPair(origin, update[kUpdateSlot], Words(pair).first(PairWords())))
      HoldPair(update, origin);
  }

  TableState& state_;
  const TableLayout& layout_;
  const Shape<kKeyWords, 1> shape_{layout_};
  const bool keeps_latest_ = layout_.table.keeps_latest_pairs.value_or(false);
  const bool hashes_ = layout_.table.hashes_pairs.value_or(false);
  const bool reserves_samples_ =
      std::ranges::any_of(layout_.regions, &RegionLayout::ReservesSamples);
};

// The second is the number of measures, or for a kDistinct table the words of a pair.
struct CommonWidths {
  size_t key_words;
  size_t second;
};

// Takes the first of the widths that are the table's, or else the general code.
template <template <size_t, size_t> typename Counter, CommonWidths... kCommon>
std::unique_ptr<TableCounter> CounterFor(TableState& state, size_t second) {
  const TableLayout& layout = state.layout;
  std::unique_ptr<TableCounter> counter;
  const auto offer = [&]<CommonWidths kWidths>() {
    if (layout.key_words == kWidths.key_words && second == kWidths.second)
      counter = std::make_unique<Counter<kWidths.key_words, kWidths.second>>(state);
  };
  const auto sums = [](const program::Measure& measure) {
    return measure.fold == query::Fold::kSum;
  };
  if (std::ranges::all_of(std::span(layout.table.measures).subspan(1), sums))
    (offer.template operator()<kCommon>(), ...);
  return counter ? std::move(counter) : std::make_unique<Counter<kAnyWidth, kAnyWidth>>(state);
}

}  // namespace

void CountingScratch::MakeRoomFor(const TableLayout& layout) {
  records.words.resize(std::max(records.words.size(), UpdateWords(layout)));
  aside.words.resize(records.words.size());
  const size_t words = RecordWords(layout.key_words, layout.measures);
  leaving.resize(std::max(leaving.size(), (PacketBatch::kCapacity + 1) * words));
}

std::unique_ptr<TableCounter> TableCounter::For(TableState& state) {
  using Of = CommonWidths;
  if (state.layout.table.kind == program::TableKind::kReduce) {
    // An address of each version, alone or with a port.
    return CounterFor<ReduceCounter, Of{1, 1}, Of{1, 2}, Of{2, 2}, Of{4, 1}, Of{4, 2}, Of{5, 2}>(
        state, state.layout.measures);
  }
  // Two addresses, alone or with a port.
  return CounterFor<DistinctCounter, Of{1, 2}, Of{1, 3}, Of{2, 3}, Of{4, 8}, Of{4, 9}, Of{8, 9}>(
      state, state.layout.sources.size());
}

}  // namespace needlepoint::emulator
