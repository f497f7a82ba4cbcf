#include "control/calendar.h"

namespace needlepoint::control {
namespace {

constexpr Window kMaxClockGapWindows = 20;
constexpr int kReportLifeWindows = 3;

}  // namespace

Window Calendar::Next(Window window) const {
  const Window next = context_.cluster.timeline.AtOrAfter(window + 1);
  return next == kNever ? window + 1 : next;
}

Window Calendar::Current() const {
  if (!context_.cluster.unpaced) return context_.WindowAt(context_.environment.Now());
  return Next(released_.value_or(-1));
}

Window Calendar::FirstOpen(Nanos lead) const {
  if (!context_.cluster.unpaced) return context_.WindowAt(context_.environment.Now() + lead) + 1;
  Window window = Current();
  for (int i = 0; i < kReplayLead; ++i) window = Next(window);
  return window;
}

void Calendar::NoteReport(Window window) {
  if (reports_flowing_ && window <= reported_) return;
  reported_ = window;
  reports_flowing_ = true;
  context_.environment.After(kReportLifeWindows * context_.WindowLength(),
                             [this, report = ++reports_] {
                               if (report == reports_) reports_flowing_ = false;
                             });
}

absl::Status Calendar::CheckClock() const {
  if (context_.cluster.unpaced || !reports_flowing_) return absl::OkStatus();
  const Window gap = Current() - reported_;
  if (std::abs(gap) <= kMaxClockGapWindows) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("planner {}'s clock is {} windows from the latest results: it is wrong, or the "
                  "stream nodes are still catching up",
                  context_.index, gap));
}

}  // namespace needlepoint::control
