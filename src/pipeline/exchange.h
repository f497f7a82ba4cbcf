// Lets several workers share one set of registers, with no lock or atomic for each packet.
//
// Each worker owns a shard of the registers. It deals the updates that its packets make into a
// parcel for each shard, posts a parcel when it is full, and applies those that it was sent. If a
// shard's owner falls behind or stops, whoever finds its inbox full does its work.
#pragma once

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

  // Takes scratch.prepared.
  void Add(int worker, uint32_t table, KernelScratch& scratch);
  void EndBatch(int worker, KernelScratch& scratch);

  // Applies everything. No worker may be running.
  void Finish(KernelScratch& scratch);

 private:
  static constexpr size_t kParcelWords = 8'192;
  static constexpr size_t kParcelsWaitingPerWorker = 4;
  static constexpr int kBatchesBetweenDrains = 8;

  // Runs of updates: each has its table, its count, and then one column after another.
  struct Parcel {
    std::vector<uint32_t> words;
    size_t used = 0;
  };
  struct alignas(kLineBytes) Sender {
    std::vector<Updates> gathered;  // By table. A few updates wait for more, to make a long run.
    std::vector<Parcel> open;       // By shard.
    int batches = 0;
  };
  struct alignas(kLineBytes) Shard {
    std::mutex applying;  // Guards the two below.
    std::vector<Parcel> taken;
    std::vector<Updates> gathered;
    alignas(kLineBytes) std::mutex posting;  // Guards the two below.
    std::vector<Parcel> inbox;
    std::vector<Parcel> spare;
  };

  std::vector<Updates> RoomForEachTable() const;
  void Deal(Sender& sender, uint32_t table, Updates& updates, KernelScratch& scratch);
  void Post(Parcel& parcel, int index, KernelScratch& scratch);
  void Drain(int index, KernelScratch& scratch);

  const ProgramLayout& layout_;
  const std::vector<std::unique_ptr<Kernel>>& kernels_;
  size_t parcel_capacity_ = 0;
  std::vector<Sender> senders_;
  std::vector<Shard> shards_;
};

}  // namespace needlepoint::pipeline
