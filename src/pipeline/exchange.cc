#include "pipeline/exchange.h"

#include <algorithm>

namespace needlepoint::pipeline {

Exchange::Exchange(const ProgramLayout& layout, const std::vector<std::unique_ptr<Kernel>>& kernels,
                   int workers)
    : layout_(layout), kernels_(kernels), senders_(workers), shards_(workers) {
  for (Sender& sender : senders_) {
    sender.open.assign(workers, Parcel(layout.tables.size()));
    sender.ends.resize(workers);
  }
}

void Exchange::Add(int worker, uint32_t table, const Updates& prepared) {
  Sender& sender = senders_[worker];
  const size_t most = prepared.count * UpdateWords(layout_.tables[table]);
  for (size_t shard = 0; shard < shards_.size(); ++shard) {
    Rows& rows = sender.open[shard][table];
    if (rows.words.size() < rows.used + most) rows.words.resize(rows.used + most);
    sender.ends[shard] = rows.words.data() + rows.used;
  }
  kernels_[table]->Deal(prepared, sender.ends);
  for (size_t shard = 0; shard < shards_.size(); ++shard) {
    Rows& rows = sender.open[shard][table];
    rows.used = sender.ends[shard] - rows.words.data();
  }
}

void Exchange::EndBatch(int worker, KernelScratch& scratch) {
  if (++senders_[worker].batches < kBatchesPerParcel) return;
  Post(worker, scratch);
  Drain(worker, scratch);
}

void Exchange::Post(int worker, KernelScratch& scratch) {
  Sender& sender = senders_[worker];
  sender.batches = 0;
  for (size_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    std::unique_lock lock(shard.posting);
    if (shard.spare.empty()) shard.spare.emplace_back(layout_.tables.size());
    shard.inbox.push_back(std::exchange(sender.open[index], std::move(shard.spare.back())));
    shard.spare.pop_back();
    const bool full = shard.inbox.size() >= kParcelsWaitingPerWorker * senders_.size();
    lock.unlock();
    if (full) Drain(index, scratch);
  }
}

void Exchange::Drain(int index, KernelScratch& scratch) {
  Shard& shard = shards_[index];
  const std::scoped_lock applying(shard.applying);
  {
    const std::scoped_lock lock(shard.posting);
    shard.taken.swap(shard.inbox);
  }
  for (size_t table = 0; table < kernels_.size(); ++table) {
    const size_t most = PacketBatch::kCapacity * UpdateWords(layout_.tables[table]);
    for (Parcel& parcel : shard.taken) {
      Words left = Words(parcel[table].words).first(std::exchange(parcel[table].used, 0));
      for (size_t size = 0; !left.empty(); left = left.subspan(size)) {
        size = std::min(left.size(), most);
        kernels_[table]->ApplyRows(left.first(size), index, scratch);
      }
    }
  }
  const std::scoped_lock lock(shard.posting);
  std::ranges::move(shard.taken, std::back_inserter(shard.spare));
  shard.taken.clear();
}

void Exchange::Finish(KernelScratch& scratch) {
  for (size_t worker = 0; worker < senders_.size(); ++worker) Post(worker, scratch);
  for (size_t shard = 0; shard < shards_.size(); ++shard) Drain(shard, scratch);
}

}  // namespace needlepoint::pipeline
