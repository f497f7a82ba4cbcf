#include "past/sampler.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/hash.h"

namespace needlepoint::past {

int LevelFor(int64_t packets, int64_t wanted) {
  return std::bit_width(static_cast<uint64_t>(std::max<int64_t>(packets - 1, 0) / wanted));
}

std::vector<Packet> Sample::AtLevel(int thinner) const {
  std::vector<Packet> kept;
  for (size_t worker = 0; worker < by_worker.size(); ++worker) {
    for (size_t i = 0; i < by_worker[worker].size(); ++i) {
      if (depths[worker][i] >= thinner) kept.push_back(by_worker[worker][i]);
    }
  }
  return kept;
}

Sampler::Sampler(Topology::Switch self, int64_t wanted, int workers, uint64_t seed)
    : self_(std::move(self)), wanted_(wanted) {
  for (int worker = 0; worker < workers; ++worker) workers_.emplace_back(Mix(seed, worker));
}

void Sampler::Begin() {
  first_level_ = LevelFor(packets_.exchange(0), wanted_);
  for (Worker& worker : workers_) {
    worker.packets.clear();
    worker.depths.clear();
  }
}

void Sampler::Take(const PacketBatch& batch, int worker) {
  Worker& own = workers_[worker];
  const int64_t so_far = packets_.fetch_add(batch.size, std::memory_order_relaxed) + batch.size;
  const int level = std::max(first_level_, LevelFor(so_far, wanted_));
  const auto gap = [&] { return level == 0 ? 0 : own.gaps(own.random); };
  if (std::exchange(own.level, level) != level) {
    if (level > 0) own.gaps = std::geometric_distribution<int64_t>(std::ldexp(1, -level));
    own.next = gap();
  }
  for (; own.next < batch.size; own.next += 1 + gap()) {
    const Packet& packet = batch.packets[own.next];
    if (!self_.Counts(packet)) continue;
    own.packets.push_back(packet);
    own.depths.push_back(level + std::countr_zero(own.random()));
  }
  own.next -= batch.size;
}

int64_t Sampler::Mirrored() const {
  int64_t mirrored = 0;
  for (const Worker& worker : workers_) mirrored += std::ssize(worker.packets);
  return mirrored;
}

Sample Sampler::Finish() {
  Sample sample{std::max(first_level_, LevelFor(packets_, wanted_)), packets_};
  for (Worker& worker : workers_) {
    sample.by_worker.push_back(std::exchange(worker.packets, {}));
    sample.depths.push_back(std::exchange(worker.depths, {}));
  }
  return sample;
}

}  // namespace needlepoint::past
