// One worker's packet path through one table.
#pragma once

#include <atomic>
#include <memory>

#include "emulator/table_state.h"
#include "emulator/updates.h"

namespace needlepoint::emulator {

// Room for one batch. Each worker has its own.
struct KernelScratch {
  Updates prepared;
  Updates aside;
  Column indexes;
  Column sets;
  std::vector<uint32_t> records;  // On their way to the KeySlots or a meter.
  std::array<uint32_t, 1 + program::kMaxKeyWords>
      discarded;          // A way of a cache that nothing reads.
  uint64_t draws = 0;     // For thinning.
  uint32_t second = 0;    // Of the window, for all packets that the kernels take or have waiting.
  int64_t pool_step = 0;  // Likewise; see SpillPool::Step.
};

class Kernel {
 public:
  // Picks the code for the table's kind and widths. Mirrors take their payloads' bytes from
  // `payload_room`. The arguments outlive it.
  static std::unique_ptr<Kernel> For(TableState& state, int worker, KernelScratch& scratch,
                                     std::atomic<int64_t>& payload_room);
  virtual ~Kernel() = default;

  // Takes the packets of the mask. A few may wait for more, and reach the registers later.
  virtual void Process(const PacketBatch& batch, const PacketMask& mask,
                       const Classified& classified) = 0;

  // Ends the wait of those that may spill.
  virtual void ApplyWaiting() {}

  // Ends the wait of all. No other worker may be running.
  virtual void Flush() {}
};

}  // namespace needlepoint::emulator
