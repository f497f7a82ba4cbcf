// Clients as people run them: they pick any planner, time out, and try another.
#pragma once

#include "delivery/subscription.h"
#include "sim/world.h"

namespace needlepoint::sim {

inline constexpr Nanos kRetryGap = 1'500 * kMillisecond;  // Of a request that has no answer.

// Runs `call` in a planner's process, if it is up, and once it is not paused.
void CallAnyPlanner(World& world, Dice& dice, std::function<void(World::Process&)> call);

// Adds, replaces and removes queries of its own, one request at a time, until the faults end.
class Operator {
 public:
  using Draw = std::function<std::vector<allocate::Change>(Dice&)>;

  // By default it draws random queries.
  Operator(World& world, std::string name, Dice dice, Draw draw = nullptr);

 private:
  std::vector<allocate::Change> DrawRandomChanges();
  void Compose();
  void Attempt();
  void Acknowledge(const std::string& id, const control::Answer& answer);

  World& world_;
  const std::string name_;
  Dice dice_;
  const Draw draw_;
  std::optional<control::Request> request_;
  int requests_ = 0;
  int attempts_ = 0;
};

// Follows every result from the first window, and resumes where it was cut off.
class Watcher {
 public:
  Watcher(World& world, Dice dice);

 private:
  void Connect();
  void Read(const std::weak_ptr<delivery::Subscription>& subscription, int connection);
  void ReconnectIfSilent();

  World& world_;
  Dice dice_;
  std::optional<delivery::Position> position_;
  int connection_ = 0;
  Nanos last_heard_ = 0;
};

}  // namespace needlepoint::sim
