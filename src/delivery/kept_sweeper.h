// Deletes the rows that were kept for `earlier` by queries that no longer use it.
#pragma once

#include <set>

#include "control/context.h"

namespace needlepoint::delivery {

// Their keys lie among those of the other queries, so it has to go through them all.
class KeptSweeper {
 public:
  explicit KeptSweeper(store::Store& store) : store_(store) {}

  // Goes on through some of the keys. Every result before `settled` is committed.
  void Sweep(const allocate::Allocation& plan, Window settled, std::function<void()> done);

 private:
  void DeleteAll(std::vector<std::string> keys, std::function<void()> done);

  store::Store& store_;
  std::string next_key_;  // Empty to begin again.
};

}  // namespace needlepoint::delivery
