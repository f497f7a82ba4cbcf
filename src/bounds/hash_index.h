// Finds items by hash, wherever their owner keeps them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace needlepoint::bounds {

// Items are numbered from 0 as they are added. Unlike a hash map it holds no key, so it takes 8
// bytes a slot and grows without visiting an item. `matches(item)` tells whether that is the one.
class HashIndex {
 public:
  static constexpr uint32_t kNone = ~0U;

  uint32_t size() const { return size_; }

  uint32_t Find(uint64_t hash, const auto& matches) const {
    return slots_.empty() ? kNone : slots_[PlaceOf(TagOf(hash), matches)].item;
  }

  // If there was no such item, this gives what size() was, and the caller must store one there.
  uint32_t FindOrAdd(uint64_t hash, const auto& matches) {
    Reserve(size_ + 1);
    Slot& slot = slots_[PlaceOf(TagOf(hash), matches)];
    if (slot.item == kNone) slot = {TagOf(hash), size_++};
    return slot.item;
  }

  void Reserve(size_t items) {
    if (kSlotsPerItem * items > slots_.size()) Grow(items);
  }

  void Prefetch(uint64_t hash) const {
    if (!slots_.empty()) PrefetchAt(&slots_[TagOf(hash) & (slots_.size() - 1)]);
  }

 private:
  static constexpr size_t kSlotsPerItem = 2;
  static constexpr size_t kFewestSlots = 16;

  struct Slot {
    uint32_t tag = 0;
    uint32_t item = kNone;
  };

  static uint32_t TagOf(uint64_t hash) { return hash >> 32; }

  // The item's slot, or the free one that it would take.
  size_t PlaceOf(uint32_t tag, const auto& matches) const {
    const size_t mask = slots_.size() - 1;
    for (size_t place = tag & mask;; place = (place + 1) & mask) {
      const Slot& slot = slots_[place];
      if (slot.item == kNone || (slot.tag == tag && matches(slot.item))) return place;
    }
  }

  void Grow(size_t items) {
    std::vector<Slot> slots(std::max(kFewestSlots, std::bit_ceil(kSlotsPerItem * items)));
    for (const Slot& slot : std::exchange(slots_, std::move(slots))) {
      if (slot.item != kNone) slots_[PlaceOf(slot.tag, [](uint32_t) { return false; })] = slot;
    }
  }

  std::vector<Slot> slots_;
  uint32_t size_ = 0;
};

// Calls `visit(i, hash_of(i))` for each i below `count`. A large index and its items are not in the
// cache, so it asks for several slots, and has `prefetch` ask for their items, before any is
// needed.
void ForEachHashed(const HashIndex& index, size_t count, const auto& hash_of, const auto& prefetch,
                   const auto& visit) {
  constexpr size_t kBatch = 64;
  std::array<uint64_t, kBatch> hashes;
  for (size_t first = 0; first < count; first += kBatch) {
    const size_t size = std::min(kBatch, count - first);
    for (size_t i = 0; i < size; ++i) index.Prefetch(hashes[i] = hash_of(first + i));
    for (size_t i = 0; i < size; ++i) {
      const uint32_t likely = index.Find(hashes[i], [](uint32_t) { return true; });
      if (likely != HashIndex::kNone) prefetch(likely);
    }
    for (size_t i = 0; i < size; ++i) visit(first + i, hashes[i]);
  }
}

}  // namespace needlepoint::bounds
