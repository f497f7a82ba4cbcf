// Lets planners that have changes go one after another, in the order they asked, instead of racing.
//
//   planners/turns/<index>   that planner waits for its turn, or has it
//
// This only saves work and keeps the order fair. Compare-and-swap still decides what is published,
// so a planner that keeps the others waiting is simply passed over.
#pragma once

#include "planner/context.h"

namespace needlepoint::planner {

class Turn {
 public:
  explicit Turn(const Context& context);

  // Calls `done` once the planners that asked earlier have had their turns.
  void Take(std::function<void(absl::Status)> done);

  // Calls `done` once the others can go on.
  void Give(std::function<void()> done);

 private:
  void Ask(store::Txn txn, std::function<void(absl::Status)> done);

  const Context& context_;
  const std::string key_;
  store::Revision first_ = 0;  // Of the key that was first in line at the last look.
  int looks_ = 0;              // For which it has been first.
};

}  // namespace needlepoint::planner
