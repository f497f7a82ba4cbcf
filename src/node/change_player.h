// Submits a scenario's query changes, each shortly before the window at which it is installed.
#pragma once

#include <map>

#include "deploy/inputs.h"
#include "planner/planner_node.h"

namespace needlepoint::node {

class ChangePlayer {
 public:
  // It plays the changes from window `from` on.
  ChangePlayer(planner::PlannerNode& node, deploy::InputOptions inputs,
               std::shared_ptr<const traffic::Scenario> scenario, Window from)
      : node_(node), inputs_(std::move(inputs)), scenario_(std::move(scenario)), unread_(from) {}

  // `done` runs once every change that is installed by `window` has its answer. One at a time.
  void PlayThrough(Window window, std::function<void()> done);

  // Follows the clock from now on, and submits while this planner leads. A new leader repeats the
  // latest changes, which their request ids make harmless.
  void PlayOnClock();

  const std::vector<std::string>& refusals() const { return refusals_; }

 private:
  // By the window at which they are installed, then in the scenario's order.
  using Queue = std::multimap<Window, control::Request>;

  Queue ReadChanges(Window from, Window through) const;
  void SubmitDue(Window window, std::function<void()> done);

  planner::PlannerNode& node_;
  const deploy::InputOptions inputs_;
  const std::shared_ptr<const traffic::Scenario> scenario_;
  Window unread_;
  Queue queue_;
  std::vector<std::string> refusals_;
};

}  // namespace needlepoint::node
