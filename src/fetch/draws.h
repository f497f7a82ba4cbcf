// Clears the keys of a distinct view by a random part of its pairs, however crowded its cells are.
//
// A key with more elements than the bound would have many pairs in a draw, so one that has few is
// within it (sampling.h). That takes about 100 tuples for each bound's worth of pairs. An entry
// that has lost spills counts with its whole total, for each of its keys. A draw gives no value and
// no lower bound, and proves nothing until every switch has answered all of it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "fetch/ledger.h"

namespace needlepoint::fetch {

// The hits that a key can have and still be cleared: by a draw of cells, and by one of keys.
inline constexpr int64_t kHitsOfLightKey = 12;
inline constexpr int64_t kHitsOfHeavyKey = 200;

// The Draw::below of the thinnest draw that clears a key with so many hits, if it leaves out much.
std::optional<uint64_t> DrawLimitFor(int64_t bound, int64_t hits);

// The part of a region's sample that is drawn.
double DrawnShare(uint64_t below, int sample_shift);

class Draws {
 public:
  // One draw, as far as the switches have answered it.
  struct Progress {
    struct AtSwitch {
      uint64_t reached = 0;  // The Draw::from with which it goes on.
      uint32_t sent = 0;
      uint32_t withheld = 0;
    };
    bool IsDoneAt(uint32_t s) const { return at[s].reached == draw.below; }

    program::Draw draw;
    std::vector<AtSwitch> at;
  };

  explicit Draws(Ledger& ledger) : ledger_(ledger) {}  // It outlives this.

  void Absorb(uint32_t s, const program::Ask& ask, const program::Section& section);

  // Sets `cleared` in the ledger's records, and gives one to each key and cell that a finished draw
  // leaves in doubt. Call it before Ledger::Settle.
  void Settle(const std::vector<bool>& absent, int64_t bound);

  // As of the last Settle: no key is over the bound, if neither it nor its cell has a record.
  bool ClearedView() const { return cleared_view_; }

  // The latest draw of the cell, or for null of the whole view. Null if there is none.
  const Progress* Of(const CellRecord* cell) const;
  const Progress* Of(const KeyRecord& key) const;
  int64_t records() const { return records_; }

 private:
  struct Answers : Progress {
    struct OfKey {
      int64_t hits = 0;
      int64_t lost = 0;  // In its pins.
      bool left_out = false;
    };

    absl::flat_hash_set<uint32_t> cells;
    absl::flat_hash_map<program::Key, OfKey> keys;  // A draw of keys has all of its own here.
    absl::flat_hash_map<CellId, std::pair<int64_t, program::Key>> lost;  // With the cell's name.
    std::optional<int64_t> tracked_for;  // The bound for which its doubts have their records.
  };
  class Judge;

  static void Clear(const Answers& answers, Judge& judge, CellRecord& cell);
  Answers& AnswersTo(const program::Draw& draw);
  void TrackDoubts(const Answers& answers, Judge& judge);

  Ledger& ledger_;
  std::vector<Answers> all_;
  program::Slices slices_ = program::kAllSlices;
  bool cleared_view_ = false;
  int64_t records_ = 0;
};

}  // namespace needlepoint::fetch
