// A planner's knowledge of where the latest windows' time went. It is kept only in memory.
#pragma once

#include <map>

#include "control/calendar.h"
#include "control/latest_plan.h"
#include "timeline/analysis.h"

namespace needlepoint::planner {

inline constexpr size_t kDigestedWindows = 1'200;
inline constexpr size_t kDigestLength = 10;  // Of each list.

class Timelines {
 public:
  // Of the windows that have become final since the planner started.
  struct Totals {
    int64_t results = 0;
    std::array<double, timeline::kWaitKinds.size()> wait_seconds{};
    std::map<uint32_t, Nanos> held;  // By switch.
  };

  Timelines(const control::Context& context, const control::Calendar& calendar,
            const control::LatestPlan& latest)
      : context_(context), calendar_(calendar), latest_(latest) {}

  void Beat();
  // Any message may be given.
  void Hear(protocol::NodeId from, const protocol::Message& message);

  const timeline::Board& board() const { return board_; }
  // Trimmed analyses of the final windows, which outlast the board's records.
  const std::map<Window, timeline::Analysis>& digests() const { return digests_; }
  const timeline::Analysis& last_final() const { return last_final_; }
  const Totals& totals() const { return totals_; }

 private:
  void Advance();
  void Digest(const timeline::WindowRecords& records);

  const control::Context& context_;
  const control::Calendar& calendar_;
  const control::LatestPlan& latest_;
  timeline::Board board_{context_.WindowLength(), std::bind_front(&Timelines::Digest, this)};
  std::map<std::pair<uint32_t, Window>, protocol::SealTimes> to_pass_on_;
  std::map<Window, timeline::Analysis> digests_;
  timeline::Analysis last_final_;
  Totals totals_;
};

}  // namespace needlepoint::planner
