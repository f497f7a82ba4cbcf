// Decides which of a table's spills reach the agent.
//
// A spill tries the switch's pool first. Only if that refuses it does it use up what is guaranteed:
// its region's quota, its table's own pool, and its region's reserve.
//
// Its rank in the pool goes by how many spills its claim is taking, for what the claim is worth. As
// a rule the claim is its region's. In a region that samples, the thin sample is a claim by itself,
// and so is each denser sample of each entry. Heavy victims therefore lose their dense samples
// first, and a thin one proves their counts.
#pragma once

#include <atomic>
#include <vector>

#include "emulator/layout.h"
#include "emulator/spill_pool.h"

namespace needlepoint::emulator {

// Workers may use it at once.
class SpillMeters {
 public:
  explicit SpillMeters(const TableLayout& layout)
      : layout_(layout), regions_(layout.regions.size()) {}

  void Begin(SpillPool& pool);  // Which lasts for the window.

  bool Pass(uint32_t region, uint32_t second);  // Of the window.

  // For a region that has a reserve and does not sample, after Pass has refused a pinned key's
  // pair.
  bool PassReserve(uint32_t region) { return TakeOver(0, regions_[region].reserve); }

  // In place of Pass, for every new pair of a region that reserves samples. The pair is the
  // `count`th of its entry.
  bool PassSample(uint32_t region, uint64_t hash, uint64_t count);

  // Whether Pass has refused it one, by the end of that second.
  bool HasRefused(uint32_t region, uint32_t second = kNotRefused - 1) const {
    return regions_[region].refused_in <= second;
  }

  // By region: the pairs of its thin sample, spilled or not. Empty unless the table counts them.
  std::vector<uint64_t> ThinPairs() const;

 private:
  static constexpr uint32_t kNotRefused = ~0U;
  static constexpr int64_t kNotOverdrawn = INT64_MAX;

  struct Meter {
    std::atomic<int64_t> quota = 0;  // What is left, like the next three.
    std::atomic<int64_t> draw = 0;
    std::atomic<int64_t> reserve = 0;
    std::atomic<int64_t> overdraft = kNotOverdrawn;
    std::atomic<int64_t> thin_pairs = 0;
    std::atomic<uint32_t> refused_in = kNotRefused;
    RecentCount wanted;
  };

  static bool TakeOver(int64_t floor, std::atomic<int64_t>& room);
  int RankOfClaim(Meter& meter);
  int RankOfDense(uint32_t region, int halvings, uint64_t count);
  bool Borrow(int rank);
  bool PassAt(int rank, Meter& meter);
  bool Overdraw(int rank, uint32_t region);

  const TableLayout& layout_;
  SpillPool* pool_ = nullptr;
  std::vector<Meter> regions_;
  std::atomic<int64_t> own_pool_ = 0;  // What is left, like the next.
  std::atomic<int64_t> switch_pool_draw_ = 0;
  RecentCount wanted_;  // By all regions.
  RecentCount dense_wanted_;
  std::atomic<int64_t> dense_pairs_ = 0;  // In the whole window.
};

}  // namespace needlepoint::emulator
