// Tells of most distinct rows that they are new, in a byte or two for each.
#pragma once

#include <cstdint>
#include <memory>

#include "base/hash.h"

namespace needlepoint::reference {

// A Bloom filter in which a row's bits lie in one word, so that threads set them in one step.
class SightFilter {
 public:
  // It then misses about one new row in 1,000. In half as much, it misses one in 130.
  static constexpr size_t kAmpleBytesPerRow = 2;

  SightFilter(size_t rows, size_t most_bytes);

  // True at most once for each hash, whichever threads ask.
  bool IsFirstSight(uint64_t row_hash);

  // Nearly every word misses the cache, and is not worth keeping there.
  void Prefetch(uint64_t row_hash) const {
    __builtin_prefetch(WordOf(row_hash), /*write*/ 1, /*locality*/ 0);
  }

 private:
  uint64_t* WordOf(uint64_t row_hash) const {
    return reinterpret_cast<uint64_t*>(memory_.get()) + Spread(row_hash >> 32, words_);
  }

  const size_t words_;
  const size_t bits_;  // For each row.
  const std::shared_ptr<uint32_t[]> memory_;
};

}  // namespace needlepoint::reference
