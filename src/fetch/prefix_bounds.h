// What the switches' prefix rows have shown of one view. A prefix's count bounds each key in it, so
// a key in a crowded cell can matter only where the counts add up to over the quiet bound.
//
// An answer names its prefixes, so switches need not have the same zooms, or any.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "fetch/round_builder.h"
#include "fetch/view_map.h"

namespace needlepoint::fetch {

class PrefixBounds {
 public:
  using Patterns = std::vector<std::vector<bounds::Bound>>;

  // The arguments outlive it.
  PrefixBounds(const program::Program& program, const ViewMap& map, uint8_t measure,
               size_t switches);

  bool CanAsk() const { return has_row_ && rounds_ < kMostRounds; }

  // First asks every switch for a few prefixes, and then for the rest. It asks nothing that is more
  // than a small part of the budget.
  void Ask(const program::Ask& blank, std::span<const uint32_t> askable,
           std::span<const uint64_t> cutoffs, RoundBuilder& round);
  void Absorb(uint32_t s, const program::Ask& ask, const program::Section& section);

  // Call it before those below. An `absent` switch is taken to have no traffic.
  void Settle(const std::vector<bool>& absent, std::optional<int64_t> quiet);

  bool Narrows() const { return in_doubt_.has_value(); }
  // Whether the key is within the quiet bound.
  bool Clears(const program::Key& key) const;
  // The parts of the patterns in which a key can be over the quiet bound. There are at most about
  // `most` more of them.
  Patterns Narrow(Patterns patterns, size_t most) const;

  // The prefixes that crossed the bound, and then the nets of these keys.
  std::vector<Prefix> ZoomsFor(std::span<const program::Key* const> unsettled) const;

 private:
  static constexpr int kMostRounds = 2;

  struct AtSwitch {
    uint64_t cutoff = program::kUnbounded;  // For the keys in none of the prefixes.
    std::vector<program::PrefixCount> over;
    uint32_t finer = 0;  // How many they would be, if they were widened to fit the limit.
  };

  const ViewMap& map_;
  const std::optional<uint32_t> column_;
  const bool has_row_;
  const bool has_blocks_;
  const size_t switches_;
  int rounds_ = 0;
  bool affordable_ = false;   // As the last rehearsal found.
  std::vector<AtSwitch> at_;  // Empty until one answers.
  std::optional<std::pair<std::vector<bool>, std::optional<int64_t>>> settled_for_;
  std::optional<std::vector<Prefix>> in_doubt_;  // In order, and none in another.
};

}  // namespace needlepoint::fetch
