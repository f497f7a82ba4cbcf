#include "emulator/placement.h"

#include "program/key.h"

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/placement.cc"
#include <hwy/foreach_target.h>

#include "emulator/hash_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
namespace {

// Leaves the low half of each key's hash in place of its slot, and in `entries` the byte at which
// its entry in the PinIndex starts.
template <size_t kKeyWords>
void HashKeys(const TableLayout& layout, const PinIndex& pins, Updates& updates, Column& entries) {
  const uint32_t count = updates.count;
  const size_t key_words = kKeyWords == 0 ? layout.key_words : kKeyWords;
  const Cursor first(updates, 0);
  const Halves seed = HalvesOf(layout.secret);
  const Vector scramble = Broadcast(PinIndex::kScramble);
  const int bucket_shift = pins.bucket_shift();
  Column mixed;
  for (uint32_t i = 0; i < count; i += kLanes) {
    const Cursor update = first + i;
    const Halves hash =
        HashEach(seed, key_words, [&](size_t w) HWY_ATTR { return Load(&update[kUpdateKey + w]); });
    const Vector tag = hn::Max(hash.high, Broadcast(kLowestTag));
    const Vector salted = hn::Add(tag, hn::Mul(Load(&update[kUpdateRegion]), scramble));
    Store(hash.low, &update[kUpdateSlot]);
    Store(tag, &update[kUpdateTag]);
    Store(hn::Xor(hash.low, salted), &mixed[i]);
    Store(hn::ShiftRightSame(salted, bucket_shift), &entries[i]);
  }
  if (pins.size() == 0) return;
  EndIndexes(&entries[count]);
  LookUp(pins.displacements(), entries.data(), count, entries.data());
  const Vector size = Broadcast(pins.size());
  const Vector entry_bytes = Broadcast((1 + key_words) * sizeof(uint32_t));
  for (uint32_t i = 0; i < count; i += kLanes) {
    const Vector displaced = hn::Mul(hn::Xor(Load(&mixed[i]), Load(&entries[i])), scramble);
    Store(hn::Mul(SpreadEach(displaced, size), entry_bytes), &entries[i]);
  }
  PrefetchAll(reinterpret_cast<const std::byte*>(pins.entries()), entries.data(), count);
}

// With 0 for any number of words.
template <size_t kKeyWords>
void PlaceAll(const TableLayout& layout, const PinIndex& pins, const RegionPlace* regions,
              PlacedUpdates& updates) {
  const size_t key_words = kKeyWords == 0 ? layout.key_words : kKeyWords;
  const Cursor first(updates, 0);
  const auto* const first_entry = reinterpret_cast<const std::byte*>(pins.entries());
  const bool has_pins = pins.size() > 0;
  Column entries;
  EndIndexes(&(first + updates.count)[kUpdateRegion]);
  HashKeys<kKeyWords>(layout, pins, updates, entries);
  updates.pinned = Where(updates.count, [&](uint32_t i) HWY_ATTR {
    const Cursor update = first + i;
    const auto [first_slot, cells, pin_count, marks] =
        LookUpBlocks<sizeof(RegionPlace)>(regions, &update[kUpdateRegion]);
    const Vector cell = hn::Add(first_slot, SpreadEach(Load(&update[kUpdateSlot]), cells));
    Store(hn::Or(Load(&update[kUpdateRegion]), marks), &update[kUpdateRegion]);
    Store(cell, &update[kUpdateSlot]);
    if (!has_pins) return hn::FirstN(Tag(), 0);
    Square entry = LoadWords(first_entry, &entries[i]);
    const Vector pin = entry[0];
    Mask found = hn::Lt(hn::Sub(pin, hn::Add(first_slot, cells)), pin_count);
    for (size_t block = 0; block <= key_words; block += kBlockWords) {
      if (block > 0) entry = LoadWords(first_entry + block * sizeof(uint32_t), &entries[i]);
#pragma GCC unroll 4
      for (size_t w = 0; w < kBlockWords; ++w) {
        if (block + w > 0 && block + w <= key_words)
          found = hn::And(found, hn::Eq(entry[w], Load(&update[kUpdateKey + block + w - 1])));
      }
    }
    Store(hn::IfThenElse(found, pin, cell), &update[kUpdateSlot]);
    return found;
  });
}

}  // namespace

void PlaceByHash(const TableLayout& layout, const PinIndex& pins, const RegionPlace* regions,
                 PlacedUpdates& updates) {
  (layout.key_words == 1 ? PlaceAll<1> : PlaceAll<0>)(layout, pins, regions, updates);
}

void SiftAll(const RegionPlace* regions, uint64_t seed, Column* sets, PlacedUpdates& updates) {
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
        LookUpBlocks<sizeof(RegionPlace)>(&regions->first_set, &numbers[i]);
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
                  std::span<const RegionPlace> regions, PlacedUpdates& updates) {
  const PinIndex& pins = refinement.pin_index();
  HWY_DYNAMIC_DISPATCH(PlaceByHash)(layout, pins, regions.data(), updates);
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

void Sift(const TableLayout& layout, std::span<const RegionPlace> regions, uint64_t& draws,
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
