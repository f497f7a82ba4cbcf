// The packet path of one table, in two halves. Any worker turns packets into updates; the shard
// that owns a register applies the updates for it.
#pragma once

#include <atomic>
#include <memory>

#include "pipeline/table_state.h"
#include "pipeline/updates.h"

namespace needlepoint::pipeline {

// Room for one batch. Each worker has its own.
struct KernelScratch {
  Updates prepared;

  Column indexes;
  uint64_t draws = 0;  // For thinning.
};

class Kernel {
 public:
  // Picks the code for the table's kind and widths. Mirrors take their payloads' bytes from
  // `payload_room`. Both arguments outlive it.
  static std::unique_ptr<Kernel> For(TableState& state, std::atomic<int64_t>& payload_room);
  virtual ~Kernel() = default;

  // Leaves updates for the packets of the mask in scratch.prepared.
  virtual void Prepare(const PacketBatch& batch, const PacketMask& mask,
                       const Classified& classified, KernelScratch& scratch) const = 0;

  // Uses up the updates, which are all of the shard's. Leaves scratch.prepared alone otherwise.
  virtual void Apply(Updates& /*updates*/, int /*shard*/, KernelScratch& /*scratch*/) const {}
};

}  // namespace needlepoint::pipeline
