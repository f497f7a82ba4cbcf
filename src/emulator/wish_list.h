// The keys that one tap wants in a table, the most recently asked for first.
//
// The agent goes through all of them in every window, so they lie end to end.
#pragma once

#include <algorithm>
#include <vector>

#include "emulator/key_numbers.h"

namespace needlepoint::emulator {

class WishList {
 public:
  using Words = KeyNumbers::Words;
  struct Mark {
    uint32_t asked_at = 0;  // In windows.
    bool written = false;
  };

  explicit WishList(size_t words = 0) : words_(words) {}

  size_t words() const { return words_; }  // Of each key.
  size_t size() const { return marks_.size(); }
  Words KeyAt(size_t rank) const { return {keys_.data() + rank * words_, words_}; }
  std::span<Mark> marks() { return marks_; }
  std::span<const Mark> marks() const { return marks_; }

  // Puts those keys in front, and cuts the list to its quota. False if that leaves its keys as they
  // were. `places` is scratch.
  bool Promote(std::span<const Words> asked, uint32_t now, size_t quota, KeyNumbers& places);

  // The same, but they take turns with the keys that were promoted `now`, which lead.
  bool Interleave(std::span<const Words> asked, uint32_t now, size_t quota, KeyNumbers& places);

  // These two return whether any key went.
  bool CutTo(size_t most);
  bool EraseIf(const auto& goes) {
    WishList kept(words_);
    for (size_t rank = 0; rank < size(); ++rank) {
      if (!goes(marks_[rank])) kept.Append(KeyAt(rank), marks_[rank]);
    }
    std::swap(*this, kept);
    return size() < kept.size();
  }

 private:
  void Append(Words key, Mark mark) {
    for (const uint32_t word : key) keys_.push_back(word);
    marks_.push_back(mark);
  }

  size_t words_;
  std::vector<uint32_t> keys_;
  std::vector<Mark> marks_;
};

}  // namespace needlepoint::emulator
