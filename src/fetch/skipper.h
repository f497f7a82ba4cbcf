// The elements that switches leave out of a distinct view, and the choice of those.
//
// Spoofed sources fill every cell of a table that is keyed by source, and then no key can be ruled
// out. But they aim at few destinations. Skipping one takes all its pairs out of the cells, and
// adds only one to each key's upper bound.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "fetch/round_builder.h"
#include "fetch/view_map.h"

namespace needlepoint::fetch {

// The longest list that a reader with this quiet bound asks for.
int64_t MostSkips(const program::Table& table, int64_t quiet);

class Skipper {
 public:
  struct Lessons {
    std::optional<double> calm_load;  // Pairs in the mean cell when there is no flood.
    int64_t uncounted = 0;
    bool flooded = false;
  };

  // The references outlive it.
  Skipper(const ViewMap& map, program::Ask& blank, size_t switches, Lessons last);

  // Takes every answer. True if Uncounted has grown.
  bool Absorb(uint32_t s, const program::Ask& ask, const program::Section& section);

  // The most elements that a key can have beyond those that the switches counted.
  int64_t Uncounted() const { return uncounted_; }
  // At least that. Cutoffs that leave room for it need not be lowered when the switches tell.
  int64_t LikelyUncounted() const { return std::max(uncounted_, last_.uncounted); }

  enum class Fill : uint8_t {
    kUnknown,  // The table cannot skip.
    kUsual,
    kFlooded,
    kHopeless,  // Flooded so far that no reading could clear the cells.
  };
  Fill FillOfCells(int64_t quiet) const;

  // Whether a new list is called for, and a few more rounds would add to it.
  bool Seeks(int64_t quiet, std::span<const uint32_t> askable) const;
  // If so, asks some more of the switches for their hot elements, within the round's room.
  void Seek(int64_t quiet, std::span<const uint32_t> askable, RoundBuilder& round);

  void AddTo(program::Focus& focus, int64_t quiet, std::span<const uint32_t> askable) const;

  Lessons Learn(int64_t quiet, bool exact) const;

 private:
  // For the whole view.
  struct AtSwitch {
    double pairs = 0;
    double hits = 0;
    bool heard = false;
    bool drained = false;  // It has sent all its hot elements.
  };

  void NoteLoad(uint32_t s, const program::Ask& ask, const program::Section& section);
  bool AllowFor(const program::Skipped& list);
  bool Chooses() const;
  double Sum(double AtSwitch::*part) const;
  double Cells() const { return map_.CellsIn(program::kAllSlices); }
  double Load() const { return Sum(&AtSwitch::pairs) / Cells(); }

  const ViewMap& map_;
  program::Ask& blank_;
  const Lessons last_;
  std::vector<AtSwitch> switches_;
  absl::flat_hash_set<uint64_t> lists_;  // By their hashes.
  int64_t uncounted_;
  int rounds_ = 0;
  std::vector<program::Key> hot_;
  absl::flat_hash_set<program::Key> is_hot_;
};

}  // namespace needlepoint::fetch
