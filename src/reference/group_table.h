// A hash table from encoded keys to their aggregates, at about 30 bytes for a pair of addresses.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "query/query.h"

namespace needlepoint::reference {

class GroupTable {
 public:
  using Aggregates = std::span<const query::Aggregate>;

  // Folds `values`, one for each aggregate, into the key's group. `hash` is the key's.
  void Fold(std::string_view key, uint32_t hash, Aggregates aggregates, const int64_t* values);

  // Hides the cache miss of a Fold that is about to come.
  void Prefetch(uint32_t hash) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]);
  }

  // Reads the group at `offset`, where 0 is the first and end() is past the last. Returns the
  // offset of the next one.
  size_t Read(size_t offset, std::string_view& key, std::span<int64_t> values) const;
  size_t end() const { return groups_.size(); }

  size_t size() const { return size_; }
  void Clear();

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t key_offset = 0;  // 0 if the slot is free.
  };

  std::string_view KeyAt(size_t key_offset) const;
  void Grow();

  std::vector<Slot> slots_;  // Probed linearly. The size is a power of two.
  std::string groups_;       // For each: the key's size, the key, the values.
  size_t size_ = 0;
};

}  // namespace needlepoint::reference
