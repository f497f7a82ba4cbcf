// Finds a query's thresholds by evaluating its steps, dozens of times, over made-up leaves.
#pragma once

#include <optional>
#include <vector>

#include "bounds/split_query.h"

namespace needlepoint::bounds {

class Prober {
 public:
  // Past `most_work` (see work.h) it evaluates no more, and its bounds come out lower than they
  // are. `query` must outlive it.
  explicit Prober(const SplitQuery& query, int64_t most_work = kHighest);

  // See the function of this name in split_query.h.
  std::optional<int64_t> QuietBound(uint32_t leaf, uint8_t measure,
                                    std::optional<uint8_t> lowest = std::nullopt);

  // Like QuietBound, if the leaf had only one row. None also if no value would give it a row.
  std::optional<int64_t> LoneBound(uint32_t leaf, uint8_t measure);

  // The largest count that a key can have in leaf `follower` and still certainly give a row, if it
  // has at least `least` in the leaf that leads; 0 if there is none. It only steers what is asked.
  int64_t FollowerBound(uint32_t leader, int64_t least, uint32_t follower);

  int64_t work() const { return work_; }

 private:
  std::optional<int64_t> BoundIn(std::vector<Relation>& leaves, uint32_t leaf, uint8_t measure);
  void AddConstant(Relation constant);
  std::optional<Relation> Answer(std::vector<Relation> leaves,
                                 const std::vector<Relation>& constants);

  const SplitQuery& query_;
  const int64_t most_work_;
  int64_t work_ = 0;
  // What depends only on `rows` is evaluated once, and read from further leaves. A long one is
  // merged into one row, which is sound, and cut to its first rows, which only steers.
  std::vector<query::Step> steps_;
  std::vector<Relation> merged_;
  std::vector<Relation> cut_;
};

}  // namespace needlepoint::bounds
