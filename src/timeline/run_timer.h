// Splits the time of one run by what it waited for, and finds the switch that it waited for most.
#pragma once

#include <optional>
#include <vector>

#include "protocol/timeline_report.h"
#include "timeline/wait.h"

namespace needlepoint::timeline {

// Times are after the window's close, and those before it count for nothing. The run waits for one
// thing at a time, until it names another. No call takes longer with more switches.
class RunTimer {
 public:
  // A node that runs makes a call within each `longest_gap`. Any more time counts as computing, so
  // that no switch is blamed for a node that is paused, or lacks CPU.
  RunTimer(Nanos began, Nanos longest_gap);

  // A round that asks no switch does not count.
  void BeginRound(Nanos now) { begun_ = now; }
  void Asked(uint32_t switch_index);
  // Also if the rounds have gone on without the switch.
  void Heard(Nanos now, uint32_t switch_index);

  void WaitFor(Nanos now, Wait wait);
  void WaitForRound(Nanos now) { WaitFor(now, WaitInRound()); }
  // The switch is holding the run up, and may never answer.
  void Blame(Nanos now, uint32_t switch_index);

  // Fills in all but whose run it is.
  protocol::RunTimes End(Nanos now);

 private:
  struct Round {
    uint32_t asked = 0;
    uint32_t heard = 0;
    std::optional<Nanos> half;  // What the run had then waited for switches.
  };

  void MoveTo(Nanos now);
  Wait WaitInRound() const;
  void NoteLast(uint32_t switch_index, bool came);

  protocol::RunTimes times_;
  Waits waits_;
  Wait wait_ = Wait::kComputing;
  Nanos since_;
  Nanos longest_gap_;
  Nanos for_switches_ = 0;  // So an answer that the budget put off is not the switch's fault.
  std::vector<Round> rounds_;
  std::vector<uint32_t> round_of_;  // By switch, from 1. It is 0 if the switch owes no answer.
  std::optional<Nanos> begun_;      // A round that has asked no switch yet.
};

}  // namespace needlepoint::timeline
