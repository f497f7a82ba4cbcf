// Checks this node's clock against a few switches', and failing that the other planners'. A plan
// scheduled by a slow clock would start in a window that has begun, and one scheduled by a fast
// clock would hold up every later change.
#pragma once

#include <set>

#include "control/calendar.h"

namespace needlepoint::control {

class ClockWitness {
 public:
  enum class Finding : uint8_t { kRight, kWrong, kAheadOfPlanners, kUndecided };

  ClockWitness(const Context& context, const Calendar& calendar)
      : context_(context), calendar_(calendar) {}

  // One call at a time. Takes a round trip, or a little longer if switches are silent.
  void Ask(std::vector<uint32_t> switches, std::function<void(Finding)> done);

  void Receive(uint32_t switch_index, const protocol::Report& report);
  void Receive(uint32_t planner, const protocol::PeerMessage& message);

 private:
  void AskPlanners();
  bool Agrees(Nanos reading) const;
  Finding Judge() const;
  void Conclude();

  const Context& context_;
  const Calendar& calendar_;
  std::function<void(Finding)> done_;
  std::vector<uint32_t> switches_;
  uint64_t id_ = 0;
  Nanos sent_ = 0;
  size_t asked_ = 0;
  std::set<uint32_t> agreeing_;
  std::set<uint32_t> dissenting_;
  std::set<uint32_t> planners_agreeing_;
  std::set<uint32_t> planners_behind_;
};

}  // namespace needlepoint::control
