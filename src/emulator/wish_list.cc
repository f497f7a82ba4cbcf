#include "emulator/wish_list.h"

#include <functional>
#include <utility>

namespace needlepoint::emulator {

bool WishList::Promote(std::span<const Words> asked, uint32_t now, size_t quota,
                       KeyNumbers& places) {
  const auto fits = [&](Words key) { return key.size() == words_; };
  const size_t most = std::min(quota, asked.size());
  size_t same = 0;
  while (same < std::min(most, size()) &&
         std::ranges::equal(asked[same], KeyAt(same), std::equal_to<>()))
    marks_[same++].asked_at = now;
  if (same == asked.size() || same == quota || std::ranges::none_of(asked, fits)) return false;
  WishList merged(words_);
  merged.marks_.reserve(std::min(quota, asked.size() + size()));
  merged.keys_.reserve(merged.marks_.capacity() * words_);
  places.Reset(words_, most);
  for (const Words key : asked) {
    if (merged.size() < quota && fits(key) && places.Add(key)) merged.Append(key, {now});
  }
  for (size_t rank = 0; rank < size(); ++rank) {  // They differ from each other.
    if (const uint32_t place = places.Find(KeyAt(rank)); place != KeyNumbers::kNone) {
      merged.marks_[place].written = marks_[rank].written;
    } else if (merged.size() < quota) {
      merged.Append(KeyAt(rank), marks_[rank]);
    }
  }
  *this = std::move(merged);
  return true;
}

bool WishList::Interleave(std::span<const Words> asked, uint32_t now, size_t quota,
                          KeyNumbers& places) {
  std::vector<Words> turns;
  places.Reset(words_, asked.size());
  size_t rank = 0;
  for (const Words key : asked) {
    if (key.size() != words_ || !places.Add(key)) continue;
    if (rank < size() && marks_[rank].asked_at == now) turns.push_back(KeyAt(rank++));
    turns.push_back(key);
  }
  return Promote(turns, now, quota, places);
}

bool WishList::CutTo(size_t most) {
  if (size() <= most) return false;
  marks_.resize(most);
  keys_.resize(most * words_);
  return true;
}

}  // namespace needlepoint::emulator
