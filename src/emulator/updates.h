// Turns a table's packets into register updates, a vector at a time.
#pragma once

#include <vector>

#include "emulator/refinement.h"

namespace needlepoint::emulator {

// The words of an update: these, then what the layout's sources read.
enum UpdateWord : uint8_t { kUpdateRegion, kUpdateSlot, kUpdateTag, kUpdateKey };

inline size_t UpdateWords(const TableLayout& layout) { return kUpdateKey + layout.sources.size(); }

// Up to a batch of updates, with a column for each word.
struct Updates {
  std::vector<Column> words;
  uint32_t count = 0;
};

// Reads the region and the operands of each packet of the mask, and drops those with no region.
// For kDistinct it keeps only sampled pairs, and tags them with the low half of their hash.
void ReadUpdates(const TableLayout& layout, uint64_t sample_seed, const PacketBatch& batch,
                 const PacketMask& mask, const Classified& classified, Updates& updates);

// Gives each update the cell that its key hashes to, and its key's tag. Returns those whose key may
// be pinned.
PacketMask HashUpdates(const TableLayout& layout, const Refinement& refinement, Updates& updates);

// For keys of one word. Looks for the mask's updates in their first buckets, and gives those that
// it finds their pins. Returns those that may be in a later bucket.
PacketMask TryFirstBuckets(const Refinement& refinement, const PacketMask& maybe_pinned,
                           Updates& updates);

// Takes updates that have their slots. Mutes those that are thinned out, and lists those that go
// through the cache, returning how many they are. Turns `pair_tags` into sets of the cache.
uint32_t Sift(const Refinement& refinement, uint64_t& draws, Updates& updates, Column& pair_tags,
              Column& cached);

// Drops the updates that the mask leaves out. Each has so many words.
void KeepUpdates(const PacketMask& kept, size_t words, Updates& updates);

// Moves to `aside` the updates whose slot is below their region's limit.
void SetAside(Words limits, size_t words, Updates& updates, Updates& aside);

// Drops the updates that have the first one's key, and adds them to `sums`. For a table of one
// region, with at most one word of key and one sum besides its count. The updates have no slots
// yet.
using Sums = std::array<uint64_t, 2>;
void TakeFirstKey(const TableLayout& layout, Updates& updates, Sums& sums);

// `to` must have room.
void AppendUpdates(const Updates& from, Updates& to);

}  // namespace needlepoint::emulator
