// The kernel of kMirror tables.
#pragma once

#include <atomic>
#include <mutex>

#include "emulator/kernel.h"

namespace needlepoint::emulator {

// While another worker has the table, it keeps copies of its packets, and does not wait.
class MirrorKernel final : public Kernel {
 public:
  // Takes its payloads' bytes from `payload_room`. The arguments outlive it.
  MirrorKernel(TableState& state, KernelScratch& scratch, std::atomic<int64_t>& payload_room);

  void Process(const PacketBatch& batch, const PacketMask& mask, Classified& classified) override;
  void ApplyWaiting() override;
  void Flush() override { TakeWaiting(); }

 private:
  struct Waiting {
    Packet packet;
    SpillOrigin origin;
    std::string payload;
  };

  // These need the lock.
  void TakeWaiting();
  void Take(const Packet& packet, SpillOrigin origin, std::string_view payload);

  TableState& state_;
  KernelScratch& scratch_;
  std::atomic<int64_t>& payload_room_;
  const bool keeps_payloads_;
  std::vector<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace needlepoint::emulator
