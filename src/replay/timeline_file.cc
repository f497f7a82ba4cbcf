#include "replay/timeline_file.h"

#include "timeline/json.h"

namespace needlepoint::replay {

TimelineFile::TimelineFile(std::ostream& out, store::Store& store,
                           runtime::Environment& environment, Nanos window_length, Window last)
    : out_(out),
      window_length_(window_length),
      last_(last),
      plans_(store, environment, store::PlanParts::kProgram, [] {}),
      board_(window_length, std::bind_front(&TimelineFile::Write, this)) {
  plans_.Start();
}

void TimelineFile::Write(const timeline::WindowRecords& records) {
  if (records.window > last_) return;
  const std::shared_ptr<const plan::Plan> plan = plans_.LatestLoaded(kNever);
  const timeline::Analysis analysis = Analyze(records, plan ? plan->members : plan::Members{});
  out_ << DetailJson(analysis, window_length_, /*is_final=*/true) << '\n' << std::flush;
  plans_.ForgetBefore(records.window);
}

absl::Status TimelineFile::Finish() {
  board_.Finish(std::min(last_, kNever - 1));
  return out_ ? absl::OkStatus() : absl::UnavailableError("cannot write the timeline");
}

}  // namespace needlepoint::replay
