// The packet path of one table, in two halves. Any worker turns packets into updates; the shard
// that owns a register applies the updates for it.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "pipeline/table_state.h"

namespace needlepoint::pipeline {

// An update is a row of 32-bit words: these, then what the layout's sources read.
enum UpdateWord : uint8_t { kUpdateRegion, kUpdateSlot, kUpdateTag, kUpdateKey };

// Room for one batch. Each worker has its own.
struct KernelScratch {
  Selection packets;
  Selection regions;
  Selection doubtful;
  std::array<uint64_t, PacketBatch::kCapacity> hashes;
  std::vector<uint32_t> updates;
  uint64_t draws = 0;  // For thinning.
};

class Kernel {
 public:
  // Picks the code for the table's kind and widths. Mirrors take their payloads' bytes from
  // `payload_room`. Both arguments outlive it.
  static std::unique_ptr<Kernel> For(TableState& state, std::atomic<int64_t>& payload_room);
  virtual ~Kernel() = default;

  // Leaves updates for the packets of the mask in `scratch`, and returns how many.
  virtual uint32_t Prepare(const PacketBatch& batch, const PacketMask& mask,
                           const Classified& classified, KernelScratch& scratch) const = 0;

  // Appends each update to the list of the shard that must apply it.
  virtual void Deal(const uint32_t* updates, uint32_t count,
                    std::span<uint32_t*> ends_by_shard) const = 0;

  // Takes at most a batch's worth, and may overwrite them.
  virtual void Apply(uint32_t* updates, uint32_t count, int shard,
                     KernelScratch& scratch) const = 0;
};

inline size_t UpdateWords(const TableLayout& layout) { return kUpdateKey + layout.sources.size(); }

}  // namespace needlepoint::pipeline
