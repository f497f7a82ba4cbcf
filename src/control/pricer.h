// Prices the queries of small requests before they join the queue that publishes plans. One query
// can take seconds, as it reads the training sample, and maybe a table of a million rows.
#pragma once

#include "control/latest_plan.h"
#include "control/request.h"

namespace needlepoint::control {

class Pricer {
 public:
  Pricer(const Context& context, const LatestPlan& latest) : context_(context), latest_(latest) {}

  // Gives the request back with a draft of each query that it has priced.
  void Price(Request request, std::function<void(Request)> done);

  // A layout reads the sample once for each kind of table. This does that for the latest plan's, so
  // that a planner's first change is as quick as the next. Call it every beat.
  void WarmUp();

  size_t waiting() const { return waiting_; }

 private:
  struct Waiter {
    Request request;
    std::function<void(Request)> done;
    std::vector<std::pair<size_t, size_t>> priced;  // Places in its changes, and in `changes_`.
  };

  void Begin();

  const Context& context_;
  const LatestPlan& latest_;
  // Requests that find every thread busy are priced together.
  std::vector<allocate::Change> changes_;
  std::vector<Waiter> waiters_;
  uint64_t warm_for_ = 0;  // A hash of the tables' matches.
  bool warming_ = false;
  int threads_ = 0;
  size_t waiting_ = 0;
};

}  // namespace needlepoint::control
