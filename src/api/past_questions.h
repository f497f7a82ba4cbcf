// The routes that ask the switches' recordings. A question lives at the planner that took it, for
// as long as its client goes on reading.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "api/http.h"
#include "past/inquiry.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// Callbacks into it may be pending in the node, so the event loop must not run once it is gone.
class PastQuestions {
 public:
  explicit PastQuestions(planner::PlannerNode& node);

  void Ask(const Call& call, const Respond& respond);
  void Read(const Call& call, const Respond& respond);

 private:
  struct Open {
    control::Caller caller;
    std::shared_ptr<past::Inquiry> inquiry;
    Nanos read = 0;            // The last time, on the steady clock.
    bool is_read_out = false;  // It is kept only in case its last page was lost.
  };

  int64_t SpareTuplesPerSecond() const;
  Nanos Lasting(Nanos real_time) const;  // In the cluster's time, which may run faster.
  absl::Status CheckRoomFor(const control::Caller& caller) const;
  Reply Begin(const control::Caller& caller, std::shared_ptr<const past::Question> question);
  void Expire(const std::string& id);
  Reply PageOf(const std::string& id);

  planner::PlannerNode& node_;
  const std::shared_ptr<past::Allowance> allowance_;
  std::map<std::string, Open> open_;  // By id.
};

}  // namespace needlepoint::api
