// Numbers keys of one width from 0 on, for the agent's work on every pin in every window.
//
// It is several times quicker than a hash set of program::Keys.
#pragma once

#include <absl/hash/hash.h>

#include <bit>
#include <span>
#include <vector>

#include "base/hash.h"
#include "base/status.h"

namespace needlepoint::emulator {

class KeyNumbers {
 public:
  static constexpr uint32_t kNone = ~0U;
  using Words = std::span<const uint32_t>;

  KeyNumbers() { Reset(0, 0); }
  KeyNumbers(size_t words, size_t most) { Reset(words, most); }

  // Empties it, and makes room for so many keys.
  void Reset(size_t words, size_t most) {
    words_ = words;
    size_ = 0;
    keys_.resize((words + 1) * most);
    numbers_.assign(std::bit_ceil(3 * most + 16), kNone);
  }

  uint32_t size() const { return size_; }

  // Keys of different groups differ.
  uint32_t Find(Words key, uint32_t group = 0) const {
    return size_ == 0 || key.size() != words_ ? kNone : numbers_[PlaceOf(key, group)];
  }
  bool Has(Words key) const { return Find(key) != kNone; }

  // A new key gets the number size().
  uint32_t Number(Words key, uint32_t group = 0) {
    NP_CHECK(key.size() == words_);
    uint32_t& number = numbers_[PlaceOf(key, group)];
    if (number != kNone) return number;
    NP_CHECK(size_ * (words_ + 1) < keys_.size());
    uint32_t* const own = &keys_[size_ * (words_ + 1)];
    own[0] = group;
    for (size_t w = 0; w < words_; ++w) own[1 + w] = key[w];
    return number = size_++;
  }
  // False if it had the key.
  bool Add(Words key, uint32_t group = 0) {
    const uint32_t next = size_;
    return Number(key, group) == next;
  }

  Words KeyOf(uint32_t number) const {
    return Words(keys_).subspan(number * (words_ + 1) + 1, words_);
  }

 private:
  size_t PlaceOf(Words key, uint32_t group) const {
    const size_t mask = numbers_.size() - 1;
    for (size_t place = HashWords(key, seed_ * (2 * group + 1)) & mask;;
         place = (place + 1) & mask) {
      if (numbers_[place] == kNone) return place;
      const uint32_t* const own = &keys_[numbers_[place] * (words_ + 1)];
      uint32_t differs = own[0] ^ group;
      for (size_t w = 0; w < words_; ++w) differs |= own[1 + w] ^ key[w];
      if (differs == 0) return place;
    }
  }

  uint64_t seed_ = absl::Hash<int>()(0);  // Each process has its own, so traffic cannot know it.
  size_t words_ = 0;
  uint32_t size_ = 0;
  std::vector<uint32_t> keys_;     // By number, each after its group.
  std::vector<uint32_t> numbers_;  // By hash.
};

}  // namespace needlepoint::emulator
