// What the sampled regions of a kDistinct table spill once their quotas and pools are spent.
//
// A flood's heaviest keys would take any reserve in moments, though a thin sample proves their
// counts. So the thin sample goes first, and denser ones are capped for each entry: its first pairs
// pass densely, and later ones ever more thinly. All thinning is by the pair's own secret hash.
#pragma once

#include <atomic>
#include <vector>

#include "emulator/layout.h"

namespace needlepoint::emulator {

// What is left of Program::sample_pool, and of the half that dense samples may take.
struct SamplePool {
  void Fill(int64_t spills);

  std::atomic<int64_t> room = 0;
  std::atomic<int64_t> dense_room = 0;
};

// Workers may use it at once.
class SampleReserve {
 public:
  explicit SampleReserve(const TableLayout& layout)
      : layout_(layout), regions_(layout.regions.size()) {}

  void Begin(SamplePool& pool);  // Which lasts for the window.

  // Takes every new pair of a region that has a reserve. The pair is the `count`th of its entry.
  // `metered` says that it has a spill already. Returns whether it has one now.
  bool Pass(uint32_t region, uint64_t hash, uint64_t count, bool metered);

  // By region: the pairs of its thin sample, spilled or not. Empty if no region has a reserve.
  std::vector<uint64_t> ThinPairs() const;

 private:
  struct Use {
    std::atomic<int64_t> thin_pairs = 0;
    std::atomic<int64_t> thin = 0;  // Spills from the pool, like the next.
    std::atomic<int64_t> dense = 0;
    std::atomic<int64_t> own = 0;
  };

  bool PassThin(uint32_t region, uint64_t hash);
  bool PassDense(uint32_t region, int halvings, uint64_t count);

  const TableLayout& layout_;
  SamplePool* pool_ = nullptr;
  std::vector<Use> regions_;
};

}  // namespace needlepoint::emulator
