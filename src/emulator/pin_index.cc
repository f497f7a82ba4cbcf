#include "emulator/pin_index.h"

#include <bit>
#include <numeric>

namespace needlepoint::emulator {
namespace {

constexpr size_t kMostPinsPerBucket = 3;  // On average.
constexpr size_t kWordsAfterEntries = 3;

// A third of the entries stay free, so a bucket of ten needs about a hundred. Keys with one hash
// would need more than any number.
constexpr uint32_t kDisplacementsToTry = 4'096;

}  // namespace

PinIndex::PinIndex(std::span<const Pin> pins, size_t key_words) : entry_words_(1 + key_words) {
  if (pins.empty()) return;
  size_ = pins.size() * 3 / 2 + 4;
  entries_.resize(size_ * entry_words_ + kWordsAfterEntries, kNoSlot);
  displacements_.resize(std::bit_ceil(pins.size() / kMostPinsPerBucket + 2));
  bucket_shift_ = 32 - std::countr_zero(displacements_.size());

  std::vector<uint32_t> starts(displacements_.size() + 1);
  for (const Pin& pin : pins) ++starts[BucketOf(pin.region, pin.hash)];
  const uint32_t fullest = std::ranges::max(starts);
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<const Pin*> sorted(pins.size());
  for (const Pin& pin : pins) sorted[--starts[BucketOf(pin.region, pin.hash)]] = &pin;
  std::vector<std::vector<uint32_t>> by_size(fullest + 1);
  for (uint32_t b = 0; b < displacements_.size(); ++b)
    by_size[starts[b + 1] - starts[b]].push_back(b);

  for (uint32_t size = fullest; size > 0; --size) {  // Full buckets need the most room.
    for (const uint32_t b : by_size[size]) {
      const auto bucket = std::span(sorted).subspan(starts[b], size);
      if (Seat(bucket)) continue;
      for (const Pin* pin : bucket)
        overflow_[{pin->region, {pin->key.begin(), pin->key.end()}}] = pin->slot;
    }
  }
}

bool PinIndex::Seat(std::span<const Pin* const> bucket) {
  for (uint32_t displacement = 0; displacement < kDisplacementsToTry; ++displacement) {
    const auto entry = [&](size_t i) {
      return &entries_[EntryOf(bucket[i]->region, bucket[i]->hash, displacement)];
    };
    size_t seated = 0;
    for (; seated < bucket.size() && *entry(seated) == kNoSlot; ++seated)
      *entry(seated) = bucket[seated]->slot;
    if (seated < bucket.size()) {
      while (seated > 0) *entry(--seated) = kNoSlot;
      continue;
    }
    for (size_t i = 0; i < bucket.size(); ++i) std::ranges::copy(bucket[i]->key, entry(i) + 1);
    displacements_[BucketOf(bucket[0]->region, bucket[0]->hash)] = displacement;
    return true;
  }
  return false;
}

// An entry's slot tells its region. That of a free entry lies in none.
uint32_t PinIndex::Find(uint32_t region, const RegionLayout& layout, Words key,
                        uint64_t hash) const {
  if (size_ == 0) return kNoSlot;
  const uint32_t* entry = &entries_[EntryOf(region, hash, displacements_[BucketOf(region, hash)])];
  if (entry[0] - layout.FirstPin() < layout.pins && std::equal(key.begin(), key.end(), entry + 1))
    return entry[0];
  if (overflow_.empty()) return kNoSlot;
  const auto found = overflow_.find(std::pair(region, program::Key(key.begin(), key.end())));
  return found == overflow_.end() ? kNoSlot : found->second;
}

int64_t PinIndex::Bytes() const {
  return static_cast<int64_t>(std::span(entries_).size_bytes() +
                              std::span(displacements_).size_bytes() +
                              overflow_.capacity() * sizeof(*overflow_.begin()));
}

}  // namespace needlepoint::emulator
