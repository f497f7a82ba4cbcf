#include "emulator/update_queue.h"

#include <algorithm>

namespace needlepoint::emulator {
namespace {

constexpr size_t kUsuallyQueued = 3;  // If the owner keeps up.
constexpr size_t kQueuedToTakeOver = 8;

// Lists are filled in a place of their own and then copied, as each small write to a line that
// another core has read would wait for it; see journal/switch-on-one-shared-host.md.
void CopyList(const PlacedUpdates& from, PlacedUpdates& to) {
  for (size_t w = 0; w < from.words.size(); ++w)
    std::copy_n(from.words[w].begin(), from.count, to.words[w].begin());
  to.count = from.count;
  for (const auto mask : {&Placement::pinned, &Placement::cached, &Placement::slotted})
    std::copy_n((from.*mask).words.begin(), (from.count + 63) / 64, (to.*mask).words.begin());
  to.second = from.second;
  to.may_hold = from.may_hold;
}

}  // namespace

UpdateQueue::UpdateQueue(std::unique_ptr<TableCounter> counter, size_t words, int workers)
    : counter_(std::move(counter)), words_(words), workers_(workers) {
  for (Worker& worker : workers_) worker.waiting.words.resize(words);
}

std::unique_ptr<UpdateQueue::List> UpdateQueue::EmptyList(Worker& worker) const {
  std::unique_ptr<List> list;
  if (worker.spare.empty()) {
    list = std::make_unique<List>();
    list->words.resize(words_);
  } else {
    list = std::move(worker.spare.back());
    worker.spare.pop_back();
  }
  list->counted.store(false, std::memory_order_relaxed);
  return list;
}

void UpdateQueue::Recycle(Worker& worker) {
  while (!worker.queued.empty() && worker.queued.front()->counted.load(std::memory_order_acquire)) {
    worker.spare.push_back(std::move(worker.queued.front()));
    worker.queued.pop_front();
  }
}

void UpdateQueue::Submit(int worker, CountingScratch& scratch) {
  Worker& own = workers_[worker];
  const auto count_now = [&] {
    counter_->Count(own.waiting, scratch);
    own.waiting.count = 0;
  };
  // A lone worker takes no lock, as a locked instruction waits for all its cache misses.
  if (workers_.size() == 1) return count_now();

  Recycle(own);
  const int owner = owner_.load(std::memory_order_relaxed);
  std::unique_lock lock(mutex_, std::defer_lock);
  if (own.queued.size() >= kMostQueued) lock.lock();
  const bool wants = owner == worker || owner == kNoOwner || own.queued.size() >= kQueuedToTakeOver;
  if (lock || (wants && lock.try_lock())) {
    if (owner != worker) owner_.store(worker, std::memory_order_relaxed);
    CountQueued(scratch);
    return count_now();
  }
  List* const list = own.queued.emplace_back(EmptyList(own)).get();
  CopyList(own.waiting, *list);
  own.waiting.count = 0;
  list->next = newest_.load(std::memory_order_relaxed);
  while (!newest_.compare_exchange_weak(list->next, list, std::memory_order_release,
                                        std::memory_order_relaxed)) {
  }
}

void UpdateQueue::CountQueued(CountingScratch& scratch) {
  if (!HasQueued()) return;
  List* oldest = nullptr;
  for (List* list = newest_.exchange(nullptr, std::memory_order_acquire); list != nullptr;)
    oldest = std::exchange(list, std::exchange(list->next, oldest));
  while (oldest != nullptr) {
    List& list = *std::exchange(oldest, oldest->next);
    counter_->Count(list, scratch);
    list.counted.store(true, std::memory_order_release);
  }
}

void UpdateQueue::TryCounting(CountingScratch& scratch) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) CountQueued(scratch);
}

void UpdateQueue::Finish(int worker, CountingScratch& scratch) {
  CountQueued(scratch);
  Worker& own = workers_[worker];
  Recycle(own);
  own.spare.resize(std::min(own.spare.size(), kUsuallyQueued));
}

}  // namespace needlepoint::emulator
