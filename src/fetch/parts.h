// Dividing a query's steps between its parts and its owner.
//
// A part is a run that sees only some slices of one leaf. It takes that leaf's rows through the
// steps that treat each row by itself. The owner puts the parts' rows side by side, and takes them
// through the steps that are left, such as `top` or a second `reduce`: see assemble.h.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "bounds/split_query.h"
#include "program/readout.h"

namespace needlepoint::fetch {

struct Division {
  std::vector<query::Step> part;
  std::vector<query::Step> owner;  // Its one leaf is the parts' rows.

  // The `top` with which the owner begins, or null.
  const query::Step* Top() const;
};

// None if the query cannot be divided by the rows of this leaf.
std::optional<Division> DivideSteps(const bounds::SplitQuery& query, uint32_t leaf);

// What the parts of a `top rows` may leave out, if its last row is expected to have `last_place`:
// rows that rank no higher than this. 0 if they may leave out none.
int64_t TopFloor(int64_t rows, int64_t last_place);

// What a part runs. If the owner begins with `top`, so does the part, on the rows over the floor.
bounds::SplitQuery PartQuery(const bounds::SplitQuery& query, uint32_t leaf, int64_t top_floor);

// At most `count` sets that share out `slices`, with about equal sums of `weights`, which are by
// slice. Equal neighbours go to different sets, as an attack tends to hit neighbours.
std::vector<program::Slices> DivideSlices(program::Slices slices, std::span<const double> weights,
                                          size_t count);

}  // namespace needlepoint::fetch
