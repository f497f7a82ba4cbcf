// What lookouts watch for under a plan, and where what they find is to be pinned.
#pragma once

#include <span>
#include <vector>

#include "bounds/split_query.h"
#include "program/readout.h"

namespace needlepoint::fetch {

// Serves all the queries that lead from the same regions of a table.
struct Watch {
  struct Target {
    const program::View* view = nullptr;
    std::vector<uint32_t> operands;  // For each of its key operands, the watched table's.
  };

  const program::View* view = nullptr;
  program::Look look;
  std::vector<Target> targets;
  uint32_t most_elements = 0;  // If it looks for elements to skip.
};

// Posts divide the views, and the keys of a large view, among them.
struct Post {
  uint32_t index = 0;
  uint32_t count = 1;
};

// They point into the program.
std::vector<Watch> WatchesOf(const program::Program& program,
                             std::span<const bounds::SplitQuery* const> queries, Post post);

}  // namespace needlepoint::fetch
