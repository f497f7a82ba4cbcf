// Takes the workers' updates to one table's registers, so that no worker waits for another.
//
// A busy table has an owner, in whose core's cache its registers stay. The other workers leave
// their updates in a queue, which the owner empties between its batches. A worker whose updates
// pile up takes the table over. So tables move away from a worker that has too many, has ended, or
// has lost its core. If it loses its core while it counts, the queue grows until it is back.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/parallel.h"
#include "emulator/table_counter.h"

namespace needlepoint::emulator {

// Each thread passes a `worker` number and a scratch of its own.
class UpdateQueue {
 public:
  // Only beyond so many lists of its own does a worker wait. They take about 40 MB, and last a
  // tenth of a second at 20 million updates a second.
  static constexpr size_t kMostQueued = 1'024;

  static constexpr int kNoOwner = -1;

  // An update has so many words.
  UpdateQueue(std::unique_ptr<TableCounter> counter, size_t words, int workers);

  // The list that the worker is filling.
  PlacedUpdates& Waiting(int worker) { return workers_[worker].waiting; }

  // Counts that list or queues a copy, and empties it. A worker's lists keep their order.
  void Submit(int worker, CountingScratch& scratch);

  // Counts what is queued, unless another worker is at the table.
  void TryCounting(CountingScratch& scratch);
  int Owner() const { return owner_.load(std::memory_order_relaxed); }
  bool IsAnothers(int worker) const { return Owner() != worker && Owner() != kNoOwner; }
  bool IsDueTo(int worker) const { return Owner() == worker && HasQueued(); }
  bool HasQueued() const { return newest_.load(std::memory_order_relaxed) != nullptr; }

  // Counts what is queued, and frees most of the worker's spare lists. No worker may be running.
  void Finish(int worker, CountingScratch& scratch);

 private:
  struct List : PlacedUpdates {
    List* next = nullptr;
    std::atomic<bool> counted = false;
  };
  struct alignas(kLineBytes) Worker {
    PlacedUpdates waiting;
    std::deque<std::unique_ptr<List>> queued;  // Oldest first.
    std::vector<std::unique_ptr<List>> spare;
  };

  std::unique_ptr<List> EmptyList(Worker& worker) const;
  static void Recycle(Worker& worker);
  void CountQueued(CountingScratch& scratch);  // Needs the lock.

  const std::unique_ptr<TableCounter> counter_;
  const size_t words_;
  std::vector<Worker> workers_;
  std::atomic<int> owner_ = kNoOwner;
  alignas(kLineBytes) std::atomic<List*> newest_ = nullptr;  // Each links to the one before it.
  alignas(kLineBytes) std::mutex mutex_;                     // For the counter.
};

}  // namespace needlepoint::emulator
