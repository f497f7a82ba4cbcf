// Writes where each window's time went, for --timeline.
#pragma once

#include <ostream>

#include "store/plan_follower.h"
#include "timeline/board.h"

namespace needlepoint::replay {

// One line of JSON for each window up to `last`, as soon as its reports are due.
class TimelineFile {
 public:
  // The arguments outlive it, and it outlives the running of the environment.
  TimelineFile(std::ostream& out, store::Store& store, runtime::Environment& environment,
               Nanos window_length, Window last);

  void Advance(Nanos now) { board_.Advance(now); }
  void Hear(protocol::NodeId from, const protocol::Message& message) { board_.Hear(from, message); }

  // Writes the windows that are left.
  absl::Status Finish();

 private:
  void Write(const timeline::WindowRecords& records);

  std::ostream& out_;
  const Nanos window_length_;
  const Window last_;
  store::PlanFollower plans_;  // For the switches' names.
  timeline::Board board_;
};

}  // namespace needlepoint::replay
