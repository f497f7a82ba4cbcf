// Every key that a ledger has met, in flat arrays.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/hash.h"
#include "bounds/hash_index.h"
#include "program/readout.h"

namespace needlepoint::fetch {

struct KeyRecord;

// A key's row holds its sums over the switches that counted it exactly, and its record if more
// than that is known of it. Rows are numbered from 0, as their keys are met.
class KeyTable {
 public:
  using Words = std::span<const uint32_t>;

  // Sums start as `none`.
  KeyTable(size_t key_words, program::Counts none, uint64_t secret)
      : key_words_(key_words), none_(std::move(none)), seed_(Mix(secret)) {}

  uint32_t size() const { return index_.size(); }
  const bounds::HashIndex& index() const { return index_; }
  bool IsKey(Words key) const { return key.size() == key_words_; }
  uint64_t Hash(Words key) const { return HashWords(key, seed_); }

  // Null if the key has none.
  KeyRecord* FindRecord(Words key) const {
    if (!IsKey(key)) return nullptr;
    const uint32_t row = index_.Find(Hash(key), [&](uint32_t at) { return Holds(at, key); });
    return row == bounds::HashIndex::kNone ? nullptr : records_[row];
  }

  // Adds a row if there is none. Needs IsKey.
  uint32_t RowOf(Words key, uint64_t hash) {
    const uint32_t row = index_.FindOrAdd(hash, [&](uint32_t at) { return Holds(at, key); });
    if (row < records_.size()) return row;
    for (const uint32_t word : key) words_.push_back(word);
    for (const uint64_t sum : none_) sums_.push_back(sum);
    records_.push_back(nullptr);
    return row;
  }

  Words KeyAt(size_t row) const { return {words_.data() + row * key_words_, key_words_}; }
  std::span<uint64_t> SumsAt(size_t row) { return {&sums_[row * none_.size()], none_.size()}; }
  std::span<const uint64_t> SumsAt(size_t row) const {
    return {&sums_[row * none_.size()], none_.size()};
  }
  KeyRecord*& RecordAt(size_t row) { return records_[row]; }
  const KeyRecord* RecordAt(size_t row) const { return records_[row]; }

  void Prefetch(size_t row) const {
    PrefetchAt(KeyAt(row).data());
    PrefetchAt(SumsAt(row).data());
    PrefetchAt(static_cast<const void*>(&records_[row]));
  }

 private:
  // Most keys are one word, for which a call to memcmp costs more than the rest of a look-up.
  bool Holds(uint32_t row, Words key) const {
    return std::ranges::mismatch(KeyAt(row), key).in2 == key.end();
  }

  const size_t key_words_;
  const program::Counts none_;
  const uint64_t seed_;
  bounds::HashIndex index_;
  std::vector<uint32_t> words_;
  std::vector<uint64_t> sums_;
  std::vector<KeyRecord*> records_;
};

}  // namespace needlepoint::fetch
