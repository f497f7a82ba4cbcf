#include "emulator/pin_index.h"

#include <bit>
#include <numeric>
#include <utility>

#include "emulator/by_slot.h"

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
  std::vector<uint32_t> mixed(pins.size());  // Bucket after bucket.
  for (const Pin& pin : pins)
    mixed[--starts[BucketOf(pin.region, pin.hash)]] = Mixed(pin.region, pin.hash);
  BySlot by_size(displacements_.size(), fullest + 1,  // Full buckets need the most room.
                 [&](uint32_t b) { return fullest - (starts[b + 1] - starts[b]); });
  std::vector<uint8_t> taken(size_);
  std::vector<bool> seated(displacements_.size());
  for (const uint32_t b : by_size.RowsIn(0, fullest)) {
    const auto displacement =
        Seat(Words(mixed).subspan(starts[b], starts[b + 1] - starts[b]), taken);
    seated[b] = displacement.has_value();
    displacements_[b] = displacement.value_or(0);
  }

  for (const Pin& pin : pins) {
    const uint32_t b = BucketOf(pin.region, pin.hash);
    if (!seated[b]) {
      overflow_[{pin.region, {pin.key.begin(), pin.key.end()}}] = pin.slot;
      continue;
    }
    uint32_t* const entry =
        &entries_[EntryOf(Mixed(pin.region, pin.hash), displacements_[b]) * entry_words_];
    entry[0] = pin.slot;
    for (size_t w = 0; w < key_words; ++w) entry[1 + w] = pin.key[w];
  }
}

// Most tries fail, so each looks at all its entries with no branch between them.
std::optional<uint16_t> PinIndex::Seat(Words mixed, std::vector<uint8_t>& taken) const {
  for (uint32_t displacement = 0; displacement < kDisplacementsToTry; ++displacement) {
    uint8_t meets_others = 0;
    for (const uint32_t one : mixed) meets_others |= taken[EntryOf(one, displacement)];
    if (meets_others != 0) continue;
    uint8_t meets_own = 0;
    for (const uint32_t one : mixed)
      meets_own |= std::exchange(taken[EntryOf(one, displacement)], 1);
    if (meets_own == 0) return displacement;
    for (const uint32_t one : mixed) taken[EntryOf(one, displacement)] = 0;
  }
  return std::nullopt;
}

// An entry's slot tells its region. That of a free entry lies in none.
uint32_t PinIndex::Find(uint32_t region, const RegionLayout& layout, Words key,
                        uint64_t hash) const {
  if (size_ == 0) return kNoSlot;
  const uint32_t* entry =
      &entries_[EntryOf(Mixed(region, hash), displacements_[BucketOf(region, hash)]) *
                entry_words_];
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
