// The work of a Planner for one set of switches and stream nodes. Implemented in planner.cc.
#pragma once

#include "planning/planner.h"
#include "planning/sizing.h"
#include "planning/training.h"
#include "planning/usage_log.h"

namespace needlepoint::planning {

// Its functions are those of Planner, but owners are numbered from 0 to the network's node count.
class TrainedPlanner {
 public:
  // `training` and `log` outlive it.
  static std::unique_ptr<TrainedPlanner> Create(Network network, const Training& training,
                                                UsageLog& log);
  virtual ~TrainedPlanner() = default;

  virtual Decision Start(const std::vector<query::Query>& queries, Window from,
                         uint64_t secret) = 0;
  virtual absl::StatusOr<Plan> Resume(Plan former) = 0;
  virtual Decision Admit(const Plan& current, const std::vector<Change>& changes, Window from) = 0;
  virtual std::optional<Plan> Replan(const Plan& current) = 0;
};

}  // namespace needlepoint::planning
