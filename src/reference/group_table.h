// A hash table of groups, each a fixed number of words: a key, then its aggregates.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "query/query.h"

namespace needlepoint::reference {

std::shared_ptr<uint32_t[]> AllocateZeros(size_t words);

struct GroupShape {
  static constexpr size_t kValueWords = sizeof(int64_t) / sizeof(uint32_t);

  size_t key_words = 1;  // At least 1.
  std::vector<query::Fold> folds;
  // Each table needs its own: keys that arrive in the order of their hashes pile up.
  uint64_t seed = 0;

  size_t words() const { return key_words + kValueWords * folds.size(); }
};

class GroupTable {
 public:
  // Groups lie end to end.
  using Groups = std::span<const uint32_t>;

  // `shape` must outlive the table.
  explicit GroupTable(const GroupShape& shape, size_t first_capacity = 16)
      : shape_(shape), first_capacity_(first_capacity) {}

  // Folds each group into the one with its key. Given many at once, their cache misses overlap.
  void Fold(Groups groups);

  // Makes room for this many groups in all.
  void Reserve(size_t groups);

  // Visits every group, in chunks of at most kChunkRows, and leaves the table empty.
  void Drain(const std::function<void(Groups)>& visit);

  // Leaves it empty, and frees its memory.
  void Release();

  size_t size() const { return size_; }
  size_t bytes() const { return capacity_ * shape_.words() * sizeof(uint32_t); }

 private:
  using Memory = std::shared_ptr<uint32_t[]>;

  void FoldChunk(Groups groups);
  template <size_t kKeyWords>
  void FoldChunkWith(Groups groups);

  const GroupShape& shape_;
  const size_t first_capacity_;
  Memory slots_;                      // Probed linearly. A slot is free if its key is all zeros.
  std::vector<uint32_t> zero_group_;  // So the group with that key is kept apart.
  size_t capacity_ = 0;
  size_t size_ = 0;
};

}  // namespace needlepoint::reference
