// A table's register updates, in columns, and what vectors do with them.
#pragma once

#include <boost/core/noinit_adaptor.hpp>

#include <vector>

#include "emulator/refinement.h"

namespace needlepoint::emulator {

// The words of an update: these, and then what the layout's sources read. In a kDistinct table a
// last one picks its set of the cache.
enum UpdateWord : uint8_t { kUpdateRegion, kUpdateSlot, kUpdateTag, kUpdateKey };

inline constexpr size_t kMostUpdateWords =
    kUpdateKey + program::kMaxKeyWords + program::kMaxMeasures;

inline size_t SetColumn(const TableLayout& layout) { return kUpdateKey + layout.sources.size(); }
inline size_t UpdateWords(const TableLayout& layout) {
  return SetColumn(layout) + (layout.table.kind == program::TableKind::kDistinct ? 1 : 0);
}

// Marks on an update's region.
inline constexpr uint32_t kMuted = 1U << 31;   // It is thinned out of the spills.
inline constexpr uint32_t kClosed = 1U << 30;  // It may want a spill, but would be refused.
static_assert(1U << program::kRegionBits <= kClosed);

// Up to a batch of updates, with a column for each word.
struct Updates {
  // Most lists stay short, so most of their pages are never touched.
  std::vector<Column, boost::noinit_adaptor<std::allocator<Column>>> words;
  uint32_t count = 0;
};

// Points at one update. Like a span, it does not pass its updates' constness on.
class Cursor {
 public:
  Cursor(const Updates& updates, size_t index)
      : first_(reinterpret_cast<uint32_t*>(const_cast<Column*>(updates.words.data())) + index) {}

  uint32_t& operator[](size_t word) const { return first_[word * kColumnWords]; }
  void operator++() { ++first_; }
  Cursor operator+(size_t updates) const {
    Cursor later = *this;
    later.first_ += updates;
    return later;
  }

 private:
  uint32_t* first_;
};

// Copies so many words of the updates that the mask chooses. It can work in place.
void CopyUpdates(const PacketMask& chosen, size_t words, const Updates& from, Updates& to);

// `to` must have room, and no more words.
void AppendUpdates(const Updates& from, Updates& to);

// Of a mask over such copies, the mask over the updates that they were chosen from.
PacketMask Deposit(const PacketMask& bits, const PacketMask& chosen);
PacketMask Extract(const PacketMask& bits, const PacketMask& chosen);  // The reverse.

PacketMask Unmuted(const Updates& updates);
void Unmute(const PacketMask& chosen, Updates& updates);

// Drops the updates that have the first one's key, and adds them to `sums`. For a table of one
// region, with at most one word of key and one sum besides its count. The updates have no slots
// yet.
using Sums = std::array<uint64_t, 2>;
void TakeFirstKey(const TableLayout& layout, Updates& updates, Sums& sums);

}  // namespace needlepoint::emulator
