// The further clients of a mixed seed: they drain switches, time results and read the history.
#pragma once

#include "delivery/subscription.h"
#include "sim/world.h"

namespace needlepoint::sim {

// Drains and undrains switches, one request at a time, until the faults end.
class Drainer {
 public:
  Drainer(World& world, Dice dice);

 private:
  void Compose();
  void Attempt(const control::Request& request);

  World& world_;
  Dice dice_;
  std::set<std::string> drained_;  // Once the open request is made.
  std::string open_request_;
  int requests_ = 0;
};

// Follows one planner whenever that is up, and notes when each result first reaches any reader.
class TimedReader {
 public:
  TimedReader(World& world, NodeId planner);

 private:
  void KeepConnected();
  void Connect(World::Process& process);
  void Read();

  World& world_;
  const NodeId planner_;
  std::optional<delivery::Position> position_;
  std::weak_ptr<void> connection_;  // It dies with the planner's process.
  std::weak_ptr<delivery::Subscription> subscription_;
};

// Has one planner come back with an empty disk, some time before the faults end.
void ScheduleLossOfADisk(World& world, Dice dice);

// Asks every planner for all results and alert events up to kLastWindow. Time runs on meanwhile.
void ReadHistories(World& world);

}  // namespace needlepoint::sim
