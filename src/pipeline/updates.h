// Turns a table's packets into register updates, a vector at a time.
#pragma once

#include <vector>

#include "pipeline/refinement.h"

namespace needlepoint::pipeline {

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

// Gives each update the cell that its key hashes to, and its key's tag. Lists those whose key may
// be pinned, and returns how many they are.
uint32_t HashUpdates(const TableLayout& layout, const Refinement& refinement, Updates& updates,
                     Column& maybe_pinned);

// Says which shard must apply each update: that of its slot, or for kDistinct that of its region,
// as one cache serves all the region's cells.
void AssignShards(const TableLayout& layout, const Updates& updates, uint32_t shards,
                  Column& owners);

// Copies a shard's updates to `out`, one column after another, and returns how many they are. May
// write one vector more.
uint32_t CopyShard(const TableLayout& layout, const Updates& updates, const Column& owners,
                   uint32_t shard, uint32_t* out);

}  // namespace needlepoint::pipeline
