// The packet path of one table, in two halves. Any worker turns packets into updates; the shard
// that owns a register applies the updates for it.
#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "pipeline/table_state.h"
#include "pipeline/updates.h"

namespace needlepoint::pipeline {

// Room for one batch. Each worker has its own.
struct KernelScratch {
  Updates prepared;
  Updates fresh;  // Those that a cache let through.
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

  // Applies scratch.prepared, where there is only one shard.
  virtual void Apply(KernelScratch& /*scratch*/) const {}

  // Where there are several: appends each update, as a row, to the list of its shard.
  virtual void Deal(const Updates& /*updates*/, std::span<uint32_t*> /*ends_by_shard*/) const {}
  // Takes at most a batch of rows.
  virtual void ApplyRows(Words /*rows*/, int /*shard*/, KernelScratch& /*scratch*/) const {}
};

}  // namespace needlepoint::pipeline
