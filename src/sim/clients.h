// Clients as people run them: they pick any planner, time out, and try another.
#pragma once

#include "delivery/subscription.h"
#include "sim/world.h"

namespace needlepoint::sim {

// Adds, replaces and removes queries of its own, one request at a time, until the faults end.
class Operator {
 public:
  Operator(World& world, std::string name, Dice dice);

 private:
  void Compose();
  void Attempt();
  void Acknowledge(const std::string& id, const control::Answer& answer);

  World& world_;
  const std::string name_;
  Dice dice_;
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
