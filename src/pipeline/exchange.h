// Lets several workers share one set of registers, with no lock or atomic for each packet.
//
// Each worker owns a shard of the registers. It collects the updates that its packets make in a
// parcel for each shard, posts the parcels when they are large enough, and applies those that it
// was sent. If a shard's owner falls behind or stops, whoever finds its inbox full does its work.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "pipeline/kernel.h"

namespace needlepoint::pipeline {

class Exchange {
 public:
  // The arguments outlive it.
  Exchange(const ProgramLayout& layout, const std::vector<std::unique_ptr<Kernel>>& kernels,
           int workers);

  void Add(int worker, uint32_t table, const Updates& prepared);
  void EndBatch(int worker, KernelScratch& scratch);

  // Applies everything. No worker may be running.
  void Finish(KernelScratch& scratch);

 private:
  static constexpr int kBatchesPerParcel = 8;
  static constexpr size_t kParcelsWaitingPerWorker = 8;

  struct Rows {
    std::vector<uint32_t> words;
    size_t used = 0;
  };
  using Parcel = std::vector<Rows>;  // By table.

  struct alignas(64) Sender {
    std::vector<Parcel> open;  // By shard.
    std::vector<uint32_t*> ends;
    int batches = 0;
  };
  struct alignas(64) Shard {
    std::mutex applying;
    std::vector<Parcel> taken;
    std::mutex posting;  // Guards the two below.
    std::vector<Parcel> inbox;
    std::vector<Parcel> spare;
  };

  void Post(int worker, KernelScratch& scratch);
  void Drain(int shard, KernelScratch& scratch);

  const ProgramLayout& layout_;
  const std::vector<std::unique_ptr<Kernel>>& kernels_;
  std::vector<Sender> senders_;
  std::vector<Shard> shards_;
};

}  // namespace needlepoint::pipeline
