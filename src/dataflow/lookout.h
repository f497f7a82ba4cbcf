// Finds new heavy keys before a window closes, so that they are pinned in the very next one. A run
// learns of them only after the close, which is a window too late for that. It finds the elements
// to skip likewise; see skipper.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "dataflow/split_query.h"
#include "pipeline/readout.h"

namespace needlepoint::dataflow {

// Several lookouts divide the views, and the keys of a large view, among them.
class Lookout {
 public:
  struct Post {
    uint32_t index = 0;
    uint32_t count = 1;
  };

  // The program and the queries outlive it.
  Lookout(const pipeline::Program& program, std::span<const SplitQuery* const> queries,
          Window window, std::vector<uint32_t> switches, Post post);

  // An ask for some of the switches; none when there is no more to find. After the first round,
  // which has a few tuples for every switch, they take at most `room`.
  std::vector<std::pair<uint32_t, pipeline::Ask>> Next(int64_t room);

  void Absorb(uint32_t switch_index, const pipeline::Section& section);

  std::vector<pipeline::Focus> Focus() const;

 private:
  // A table in which a watch's keys are to be pinned.
  struct Target {
    const pipeline::View* view = nullptr;
    std::vector<uint32_t> operands;  // For each of its key operands, the watched table's.
  };
  // Serves all the queries that lead from the same regions of a table.
  struct Watch {
    const pipeline::View* view = nullptr;
    pipeline::Look look;
    std::vector<Target> targets;
    absl::flat_hash_set<pipeline::Key> seen;  // Those of `look.known`.
    uint32_t most_elements = 0;               // If it looks for elements to skip.
  };

  void WatchElements(const pipeline::View& view, int64_t threshold, Watch& watch) const;
  static void AddTarget(Target target, Watch& watch);

  const pipeline::Program& program_;
  const Window window_;
  const std::vector<uint32_t> switches_;
  std::vector<Watch> watches_;
  std::vector<std::pair<uint32_t, uint32_t>> withheld_;  // Sightings, and the switch.
  int rounds_ = 0;
};

}  // namespace needlepoint::dataflow
