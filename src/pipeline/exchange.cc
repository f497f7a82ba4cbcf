#include "pipeline/exchange.h"

#include <algorithm>

namespace needlepoint::pipeline {
namespace {

constexpr size_t kRunHeaderWords = 2;

bool HasRoom(const Updates& updates, uint32_t more) {
  return updates.count + more <= PacketBatch::kCapacity;
}

// The columns of the new updates start `column_step` words apart.
void Append(const uint32_t* first, size_t column_step, uint32_t count, Updates& updates) {
  for (Column& column : updates.words) {
    std::copy_n(first, count, column.begin() + updates.count);
    first += column_step;
  }
  updates.count += count;
}

}  // namespace

Exchange::Exchange(const ProgramLayout& layout, const std::vector<std::unique_ptr<Kernel>>& kernels,
                   int workers)
    : layout_(layout), kernels_(kernels), senders_(workers), shards_(workers) {
  for (const TableLayout& table : layout.tables) {
    const size_t longest_run = kRunHeaderWords + UpdateWords(table) * kColumnWords;
    parcel_capacity_ = std::max(parcel_capacity_, kParcelWords + longest_run);
  }
  for (Sender& sender : senders_) {
    sender.gathered = RoomForEachTable();
    sender.open.assign(workers, {std::vector<uint32_t>(parcel_capacity_)});
  }
  for (Shard& shard : shards_) shard.gathered = RoomForEachTable();
}

std::vector<Updates> Exchange::RoomForEachTable() const {
  std::vector<Updates> room;
  room.reserve(layout_.tables.size());
  for (const TableLayout& table : layout_.tables) {
    room.push_back({std::vector<Column>(UpdateWords(table))});
  }
  return room;
}

void Exchange::Add(int worker, uint32_t table, KernelScratch& scratch) {
  Sender& sender = senders_[worker];
  Updates& prepared = scratch.prepared;
  if (prepared.count >= PacketBatch::kCapacity / 2) return Deal(sender, table, prepared, scratch);
  Updates& gathered = sender.gathered[table];
  if (!HasRoom(gathered, prepared.count)) Deal(sender, table, gathered, scratch);
  Append(prepared.words[0].data(), kColumnWords, prepared.count, gathered);
}

void Exchange::Deal(Sender& sender, uint32_t table, Updates& updates, KernelScratch& scratch) {
  const TableLayout& layout = layout_.tables[table];
  Column owners;
  AssignShards(layout, updates, shards_.size(), owners);
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    Parcel& parcel = sender.open[shard];
    uint32_t* run = &parcel.words[parcel.used];
    run[0] = table;
    run[1] = CopyShard(layout, updates, owners, shard, run + kRunHeaderWords);
    if (run[1] > 0) parcel.used += kRunHeaderWords + run[1] * UpdateWords(layout);
    if (parcel.used >= kParcelWords) Post(parcel, shard, scratch);
  }
  updates.count = 0;
}

void Exchange::EndBatch(int worker, KernelScratch& scratch) {
  if (++senders_[worker].batches < kBatchesBetweenDrains) return;
  senders_[worker].batches = 0;
  Drain(worker, scratch);
}

void Exchange::Post(Parcel& parcel, int index, KernelScratch& scratch) {
  Shard& shard = shards_[index];
  std::unique_lock lock(shard.posting);
  if (shard.spare.empty()) shard.spare.push_back({std::vector<uint32_t>(parcel_capacity_)});
  Parcel copy = std::move(shard.spare.back());
  shard.spare.pop_back();
  lock.unlock();
  // One long copy into memory that another core has read costs far less than many short stores.
  copy.used = std::exchange(parcel.used, 0);
  std::copy_n(parcel.words.begin(), copy.used, copy.words.begin());
  lock.lock();
  shard.inbox.push_back(std::move(copy));
  const bool full = shard.inbox.size() >= kParcelsWaitingPerWorker * senders_.size();
  lock.unlock();
  if (full) Drain(index, scratch);
}

void Exchange::Drain(int index, KernelScratch& scratch) {
  Shard& shard = shards_[index];
  const std::scoped_lock applying(shard.applying);
  {
    const std::scoped_lock lock(shard.posting);
    shard.taken.swap(shard.inbox);
  }
  for (Parcel& parcel : shard.taken) {
    const uint32_t* run = parcel.words.data();
    for (const uint32_t* end = run + std::exchange(parcel.used, 0); run != end;) {
      const uint32_t count = run[1];
      Updates& gathered = shard.gathered[run[0]];
      if (!HasRoom(gathered, count)) kernels_[run[0]]->Apply(gathered, index, scratch);
      Append(run + kRunHeaderWords, count, count, gathered);
      run += kRunHeaderWords + count * gathered.words.size();
    }
  }
  const std::scoped_lock lock(shard.posting);
  std::ranges::move(shard.taken, std::back_inserter(shard.spare));
  shard.taken.clear();
}

void Exchange::Finish(KernelScratch& scratch) {
  for (Sender& sender : senders_) {
    for (uint32_t table = 0; table < kernels_.size(); ++table) {
      if (sender.gathered[table].count > 0) Deal(sender, table, sender.gathered[table], scratch);
    }
    for (int shard = 0; shard < std::ssize(shards_); ++shard)
      Post(sender.open[shard], shard, scratch);
  }
  for (int shard = 0; shard < std::ssize(shards_); ++shard) {
    Drain(shard, scratch);
    for (uint32_t table = 0; table < kernels_.size(); ++table) {
      kernels_[table]->Apply(shards_[shard].gathered[table], shard, scratch);
    }
  }
}

}  // namespace needlepoint::pipeline
