// Asks for a better layout as live usage comes in, and has it published.
#pragma once

#include "control/scheduler.h"

namespace needlepoint::control {

class ReplanTrigger {
 public:
  ReplanTrigger(const Context& context, LatestPlan& latest, Scheduler& scheduler,
                const Calendar& calendar)
      : context_(context), latest_(latest), scheduler_(scheduler), calendar_(calendar) {}

  // `done` runs once a new layout is published or none is called for. Needs !Busy().
  void Run(std::function<void()> done);

  bool Busy() const { return busy_; }
  int64_t published() const { return published_; }

 private:
  void TryFailedQueries(const std::function<void(bool published)>& done);

  const Context& context_;
  LatestPlan& latest_;
  Scheduler& scheduler_;
  const Calendar& calendar_;
  bool busy_ = false;
  bool may_readmit_ = true;
  int tries_to_round_ = 3;  // A query that is refused must not hold up all replanning.
  int64_t published_ = 0;
};

}  // namespace needlepoint::control
