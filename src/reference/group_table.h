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

  struct Group {
    std::string_view key;
    const char* values = nullptr;  // An int64_t for each aggregate, not aligned.
    uint64_t hash = 0;             // Of the key; only Fold needs it.

    int64_t Value(size_t i) const;
  };

  // Folds each group into the one with its key. Given many at once, their cache misses overlap.
  void Fold(std::span<const Group> groups, Aggregates aggregates);

  // Reads the group at `offset`, and moves that to the next. The first is at 0.
  Group Next(size_t& offset, Aggregates aggregates) const;
  size_t end() const { return groups_.size(); }

  size_t size() const { return size_; }
  void Clear();

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t key_offset = 0;  // 0 if the slot is free.
  };

  std::string_view KeyAt(size_t key_offset) const;
  void FoldOne(const Group& group, Aggregates aggregates);
  void Grow();

  std::vector<Slot> slots_;  // Probed linearly. The size is a power of two.
  std::string groups_;       // For each: the key's size, the key, the values.
  size_t size_ = 0;
};

}  // namespace needlepoint::reference
