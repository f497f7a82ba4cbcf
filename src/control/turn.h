// Lets planners that have changes go one after another, in the order they asked, instead of racing.
//
//   planners/turns/<index>   that planner waits for its turn, or has it
//   planners/working         rewritten by the one that has it, to show that it is alive
//
// This only saves work and keeps the order fair. Compare-and-swap still decides what is published,
// so a planner that falls silent in its turn is simply passed over.
#pragma once

#include "control/context.h"

namespace needlepoint::control {

class Turn {
 public:
  explicit Turn(const Context& context);

  // Calls `done` once the planners that asked earlier have had their turns. A planner that
  // has the turn keeps it.
  void Take(std::function<void(absl::Status)> done);

  // Calls `done` once the others can go on.
  void Give(std::function<void()> done);

 private:
  void Ask(std::vector<store::Operation> first_steps, std::function<void(absl::Status)> done);
  void ShowWork(int64_t turn);

  const Context& context_;
  const std::string key_;
  int64_t turns_ = 0;         // Rises as each begins or ends.
  store::Revision sign_ = 0;  // The latest sign of life from whoever is first in line.
  int looks_ = 0;             // Since then.
};

}  // namespace needlepoint::control
