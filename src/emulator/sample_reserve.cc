#include "emulator/sample_reserve.h"

#include <algorithm>
#include <bit>

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// The pairs of each dense sample that an entry may spill. So few of the densest would prove
// nothing.
constexpr uint64_t kPairsPerSample = 64;

// A spent meter is only read, so that workers do not fight over its line.
bool TakeFrom(std::atomic<int64_t>& room) { return room > 0 && room.fetch_sub(1) > 0; }

}  // namespace

void SamplePool::Fill(int64_t spills) {
  room = spills;
  dense_room = spills / 2;
}

void SampleReserve::Begin(SamplePool& pool) {
  pool_ = &pool;
  for (Use& use : regions_) use.thin_pairs = use.thin = use.dense = use.own = 0;
}

bool SampleReserve::Pass(uint32_t region, uint64_t hash, uint64_t count, bool metered) {
  const int halvings = std::countl_zero(hash) - layout_.table.regions[region].sample_shift;
  if (halvings < program::kReserveShift) return metered || PassDense(region, halvings, count);
  ++regions_[region].thin_pairs;
  return metered || PassThin(region, hash);
}

// A region gets one from the pool only while it has had fewer than are left. After that, it has its
// own reserve for a sample that is thinner still.
bool SampleReserve::PassThin(uint32_t region, uint64_t hash) {
  Use& use = regions_[region];
  const RegionLayout& limits = layout_.regions[region];
  const bool thinnest = program::IsSampled(hash, layout_.thinnest_shift + program::kReserveShift);
  if ((thinnest || use.thin < pool_->room) && TakeFrom(pool_->room)) {
    ++use.thin;
    return true;
  }
  const int64_t kept = thinnest ? 0 : limits.spill_reserve / program::kThinnestReserveDivisor;
  return use.own < limits.spill_reserve - kept && use.own.fetch_add(1) < limits.spill_reserve;
}

bool SampleReserve::PassDense(uint32_t region, int halvings, uint64_t count) {
  Use& use = regions_[region];
  if (halvings <= 0 || count > kPairsPerSample << halvings ||
      use.dense >= layout_.table.regions[region].dense_draw) {
    return false;
  }
  ++use.dense;
  return TakeFrom(pool_->dense_room) && TakeFrom(pool_->room);
}

std::vector<uint64_t> SampleReserve::ThinPairs() const {
  std::vector<uint64_t> pairs;
  if (std::ranges::none_of(layout_.regions, &RegionLayout::ReservesSamples)) return pairs;
  pairs.reserve(regions_.size());
  for (const Use& use : regions_) pairs.push_back(use.thin_pairs);
  return pairs;
}

}  // namespace needlepoint::emulator
