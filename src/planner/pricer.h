// Prices the queries of small requests before they join the queue that publishes plans. One query
// can take seconds, as it reads the training sample, and the planner remembers what it found.
#pragma once

#include "planner/latest_plan.h"
#include "planner/request.h"

namespace needlepoint::planner {

class Pricer {
 public:
  Pricer(const Context& context, const LatestPlan& latest) : context_(context), latest_(latest) {}

  void Price(const Request& request, std::function<void()> done);

  size_t waiting() const { return waiting_; }

 private:
  void Begin();

  const Context& context_;
  const LatestPlan& latest_;
  // Requests that find every thread busy are priced together.
  std::vector<planning::Change> changes_;
  std::vector<std::function<void()>> callbacks_;
  int threads_ = 0;
  size_t waiting_ = 0;
};

}  // namespace needlepoint::planner
