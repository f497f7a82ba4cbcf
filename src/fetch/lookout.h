// Finds new heavy keys before a window closes, so that they are pinned in the very next one. A run
// learns of them only after the close, which is a window too late for that. It finds the elements
// to skip likewise; see skipper.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "fetch/watches.h"

namespace needlepoint::fetch {

class Lookout {
 public:
  // The program outlives it.
  Lookout(const program::Program& program, std::span<const bounds::SplitQuery* const> queries,
          Window window, std::vector<uint32_t> switches, Post post);

  // An ask for some of the switches; none when there is no more to find. After the first round,
  // which has a few tuples for every switch, they take at most `room`.
  std::vector<std::pair<uint32_t, program::Ask>> Next(int64_t room);

  void Absorb(uint32_t switch_index, const program::Section& section);

  std::vector<program::Focus> Focus() const;

 private:
  const program::Program& program_;
  const Window window_;
  const std::vector<uint32_t> switches_;
  std::vector<Watch> watches_;
  absl::flat_hash_set<std::pair<uint32_t, program::Key>> seen_;  // By watch: its look's `known`.
  std::vector<std::pair<uint32_t, uint32_t>> withheld_;          // Sightings, and the switch.
  int rounds_ = 0;
};

}  // namespace needlepoint::fetch
