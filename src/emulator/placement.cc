#include "emulator/placement.h"

#include "base/parallel.h"
#include "program/key.h"

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/placement.cc"
#include <hwy/foreach_target.h>

#include "emulator/hash_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
namespace {

// Each step takes so many updates, whose words then stay in the nearest cache for the next.
constexpr uint32_t kRun = 256;

// What a run of updates needs to look for its pins.
struct PinSearch {
  using Run = std::array<uint32_t, kRun>;
  alignas(64) Run mixed;
  Run places;  // In the PinIndex, in bytes: of a displacement, and then of an entry.
  Run first_pins;
  Run pin_counts;
  std::array<uint32_t, 2 * kRun> pairs;  // The entries, if a key has one word.
};

HWY_INLINE void FindCells(const TableLayout& layout, size_t key_words, const CellPlace* places,
                          int bucket_shift, Cursor first, uint32_t count, PinSearch& search) {
  const Halves seed = HalvesOf(layout.secret);
  for (uint32_t i = 0; i < count; i += kLanes)
    Store(hn::ShiftLeft<4>(Load(&(first + i)[kUpdateRegion])), &search.places[i]);
  static_assert(sizeof(CellPlace) == 1 << 4);
  for (uint32_t i = 0; i < count; i += kLanes) {
    const Cursor update = first + i;
    const auto [first_slot, cells, pin_count, region] =
        LoadWords(reinterpret_cast<const std::byte*>(places), &search.places[i]);
    const Halves hash =
        HashEach(seed, key_words, [&](size_t w) HWY_ATTR { return Load(&update[kUpdateKey + w]); });
    const Vector tag = hn::Max(hash.high, Broadcast(kLowestTag));
    const Vector salted = hn::Add(
        tag, hn::Mul(hn::AndNot(Broadcast(kClosed), region), Broadcast(PinIndex::kScramble)));
    Store(region, &update[kUpdateRegion]);
    Store(hn::Add(first_slot, SpreadEach(hash.low, cells)), &update[kUpdateSlot]);
    Store(tag, &update[kUpdateTag]);
    Store(hn::Xor(hash.low, salted), &search.mixed[i]);
    Store(hn::ShiftRightSame(salted, bucket_shift), &search.places[i]);
    Store(hn::Add(first_slot, cells), &search.first_pins[i]);
    Store(pin_count, &search.pin_counts[i]);
  }
}

HWY_INLINE void FindPins(const PinIndex& pins, size_t key_words, Cursor first, uint32_t count,
                         PinSearch& search, MaskWriter& pinned) {
  const Vector size = Broadcast(pins.size());
  const Vector entry_bytes = Broadcast((1 + key_words) * sizeof(uint32_t));
  const uint16_t* const displacements = pins.displacements().data();
  const auto* const entries = reinterpret_cast<const std::byte*>(pins.entries());
  LookUp(displacements, search.places.data(), WholeVectors(count), search.places.data());
  for (uint32_t i = 0; i < count; i += kLanes) {
    const Vector displaced = hn::Mul(hn::Xor(Load(&search.mixed[i]), Load(&search.places[i])),
                                     Broadcast(PinIndex::kScramble));
    Store(hn::Mul(SpreadEach(displaced, size), entry_bytes), &search.places[i]);
  }
  PrefetchAll(entries, search.places.data(), count);
  if (key_words == 1) LookUpPairs(entries, search.places.data(), count, search.pairs.data());
  for (uint32_t i = 0; i < count; i += kLanes) {
    const Cursor update = first + i;
    Square entry;
    if (key_words == 1) {
      hn::LoadInterleaved2(Tag(), &search.pairs[2 * size_t{i}], entry[0], entry[1]);
    } else {
      entry = LoadWords(entries, &search.places[i]);
    }
    const Vector pin = entry[0];
    Mask found = hn::Lt(hn::Sub(pin, Load(&search.first_pins[i])), Load(&search.pin_counts[i]));
    for (size_t block = 0; block <= key_words; block += kBlockWords) {
      if (block > 0) entry = LoadWords(entries + block * sizeof(uint32_t), &search.places[i]);
#pragma GCC unroll 4
      for (size_t w = 0; w < kBlockWords; ++w) {
        if (block + w > 0 && block + w <= key_words)
          found = hn::And(found, hn::Eq(entry[w], Load(&update[kUpdateKey + block + w - 1])));
      }
    }
    Store(hn::IfThenElse(found, pin, Load(&update[kUpdateSlot])), &update[kUpdateSlot]);
    pinned.Add(found);
  }
}

// Other tables have pushed it out of the nearest cache, and in order it comes back much sooner than
// at random. That pays if it has fewer lines than there will be lookups.
HWY_INLINE void PrefetchIfSmall(std::span<const std::byte> table, uint32_t lookups) {
  if (table.size() > lookups * kLineBytes) return;
  for (size_t at = 0; at < table.size(); at += kLineBytes) __builtin_prefetch(&table[at]);
}

// With 0 for any number of words.
template <size_t kKeyWords>
void PlaceAll(const TableLayout& layout, const PinIndex& pins, std::span<const CellPlace> places,
              PlacedUpdates& updates) {
  const size_t key_words = kKeyWords == 0 ? layout.key_words : kKeyWords;
  const uint32_t count = updates.count;
  const Cursor first(updates, 0);
  EndIndexes(&(first + count)[kUpdateRegion]);
  PrefetchIfSmall(std::as_bytes(places), count);
  PrefetchIfSmall(std::as_bytes(pins.displacements()), count);
  PinSearch search;
  MaskWriter pinned(updates.pinned);
  for (uint32_t done = 0; done < count; done += kRun) {
    const uint32_t size = std::min(kRun, count - done);
    FindCells(layout, key_words, places.data(), pins.bucket_shift(), first + done, size, search);
    if (pins.size() > 0) FindPins(pins, key_words, first + done, size, search, pinned);
  }
  pinned.EndAt(count);
}

}  // namespace

void PlaceByHash(const TableLayout& layout, const PinIndex& pins, std::span<const CellPlace> places,
                 PlacedUpdates& updates) {
  (layout.key_words == 1 ? PlaceAll<1> : PlaceAll<0>)(layout, pins, places, updates);
}

void SiftAll(const SetPlace* regions, uint64_t seed, Column* sets, PlacedUpdates& updates) {
  const uint32_t count = updates.count;
  uint32_t* const marked = updates.words[kUpdateRegion].data();
  const Vector zero = Broadcast(0);
  Column numbers;
  for (uint32_t i = 0; i < count; i += kLanes)
    Store(hn::AndNot(Broadcast(kClosed), Load(marked + i)), &numbers[i]);
  EndIndexes(&numbers[count]);
  updates.slotted = {};
  updates.cached = Where(count, [&](uint32_t i) HWY_ATTR {
    const auto [first_set, set_count, thinning, own_slots] =
        LookUpBlocks<sizeof(SetPlace)>(regions, &numbers[i]);
    const Mask thinned = hn::AndNot(MaskAt(updates.pinned, i), hn::Lt(Broadcast(1), thinning));
    const Vector draw = Stir(Stir({Numbered(seed + i), Broadcast(seed >> 32)})).high;
    const Mask muted = hn::And(thinned, hn::Ne(SpreadEach(draw, thinning), zero));
    Store(hn::Or(Load(marked + i), hn::IfThenElseZero(muted, Broadcast(kMuted))), marked + i);
    if (sets != nullptr)
      Store(hn::Add(first_set, SpreadEach(Load(&(*sets)[i]), set_count)), &(*sets)[i]);
    updates.slotted.words[i / 64] |= BitsOf(hn::And(hn::Ne(own_slots, zero), Before(count, i)))
                                     << i % 64;
    return hn::AndNot(thinned, hn::Ne(set_count, zero));
  });
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(PlaceByHash);
HWY_EXPORT(SiftAll);

void PlaceUpdates(const TableLayout& layout, const Refinement& refinement,
                  std::span<const CellPlace> places, PlacedUpdates& updates) {
  const PinIndex& pins = refinement.pin_index();
  HWY_DYNAMIC_DISPATCH(PlaceByHash)(layout, pins, places, updates);
  if (!refinement.Zooms() && !pins.overflows()) return;
  std::array<uint32_t, program::kMaxKeyWords> buffer;
  const std::span key(buffer.data(), layout.key_words);
  Cursor update(updates, 0);
  for (uint32_t i = 0; i < updates.count; ++i, ++update) {
    if (updates.pinned.Has(i)) continue;
    for (size_t w = 0; w < key.size(); ++w) key[w] = update[kUpdateKey + w];
    if (refinement.Zooms()) update[kUpdateSlot] = refinement.ZoomedCellOf(key).slot;
    if (!pins.overflows()) continue;
    const uint32_t pin = refinement.PinOf(update[kUpdateRegion] & ~kClosed, key,
                                          program::HashKey(key, layout.secret));
    if (pin == kNoSlot) continue;
    update[kUpdateSlot] = pin;
    updates.pinned.Flip(i);
  }
}

void Sift(const TableLayout& layout, std::span<const SetPlace> regions, uint64_t& draws,
          PlacedUpdates& updates) {
  updates.cached = updates.slotted = {};
  const bool has_pairs = layout.table.kind == program::TableKind::kDistinct;
  const bool draws_or_caches = layout.thins || layout.sets > 0;
  if (!draws_or_caches && !(has_pairs && layout.has_key_slots)) return;
  HWY_DYNAMIC_DISPATCH(SiftAll)
  (regions.data(), Mix(draws += draws_or_caches),
   has_pairs ? &updates.words[SetColumn(layout)] : nullptr, updates);
}

}  // namespace needlepoint::emulator
#endif
