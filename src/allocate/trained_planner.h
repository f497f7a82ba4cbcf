// The work of a Planner for one set of switches and stream nodes. Implemented in planner.cc.
#pragma once

#include "allocate/planner.h"
#include "allocate/sizing.h"
#include "allocate/training.h"
#include "allocate/usage_log.h"

namespace needlepoint::allocate {

// Its functions are those of Planner, but owners are numbered from 0 to the network's node count,
// and no tuples are withheld.
class TrainedPlanner {
 public:
  // `training` and `log` outlive it.
  static std::unique_ptr<TrainedPlanner> Create(Network network, const Training& training,
                                                UsageLog& log);
  virtual ~TrainedPlanner() = default;

  virtual Decision Start(const std::vector<query::Query>& queries, Window from,
                         uint64_t secret) = 0;
  virtual absl::StatusOr<Allocation> Resume(Allocation former) = 0;
  virtual Decision Admit(const Allocation& current, const std::vector<Change>& changes,
                         Window from) = 0;
  virtual std::optional<Allocation> Replan(const Allocation& current) = 0;
};

}  // namespace needlepoint::allocate
