// Notes when this node's runs ended and its results were computed and committed, for the planners.
#pragma once

#include <map>
#include <string>

#include "stream/pending_results.h"

namespace needlepoint::stream {

// It notes nothing of a backlog, nor under a plan whose planners may not know the report.
class TimelineRecorder {
 public:
  explicit TimelineRecorder(const Context& context)
      : context_(context), cpu_(context.cluster.process_cpu()) {}

  // `maker` is the node that placed the run.
  void NoteRun(const Pending& pending, uint32_t maker, protocol::RunTimes run);
  // For a window that no switch holds any more, so that nothing is asked.
  void NoteBlank(const Pending& pending);
  void NoteComputed(const Pending& pending);
  void NoteCommitted(const Pending& pending, bool exact);

  // All that was noted since the last call, if anything.
  std::optional<protocol::TimelineReport> Take();

 private:
  bool IsRecent(Window window) const;
  bool Wants(const Pending& pending) const;

  const Context& context_;
  protocol::TimelineReport report_;
  std::map<std::pair<std::string, Window>, protocol::CommitTimes> uncommitted_;
  Nanos cpu_;
};

}  // namespace needlepoint::stream
