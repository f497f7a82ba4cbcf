#include "reference/sight_filter.h"

#include <algorithm>
#include <atomic>

#include "reference/group_table.h"

namespace needlepoint::reference {
namespace {

constexpr size_t kWordBits = 64;
constexpr size_t kMostBits = 7;

}  // namespace

// A row sets about half as many bits as there are for each.
SightFilter::SightFilter(size_t rows, size_t most_bytes)
    : words_(std::clamp<size_t>(std::min(rows * kAmpleBytesPerRow, most_bytes) / sizeof(uint64_t),
                                1, UINT32_MAX)),
      bits_(std::min(1 + words_ * kWordBits / (2 * rows + 1), kMostBits)),
      memory_(AllocateZeros(words_ * sizeof(uint64_t) / sizeof(uint32_t))) {}

bool SightFilter::IsFirstSight(uint64_t row_hash) {
  uint64_t mask = 0;
  for (uint64_t i = 0, places = Mix(row_hash); i < bits_; ++i, places /= kWordBits)
    mask |= uint64_t{1} << places % kWordBits;
  const std::atomic_ref word(*WordOf(row_hash));
  return (word.load(std::memory_order_relaxed) & mask) != mask &&
         (word.fetch_or(mask) & mask) != mask;
}

}  // namespace needlepoint::reference
