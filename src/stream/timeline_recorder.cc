#include "stream/timeline_recorder.h"

#include "timeline/board.h"
#include "timeline/run_timer.h"

namespace needlepoint::stream {
namespace {

constexpr size_t kMostTimesHeld = 20'000;  // Of each kind. A report must fit in a message.

}  // namespace

bool TimelineRecorder::IsRecent(Window window) const {
  return context_.SinceClose(window) < timeline::kDetailedWindows * context_.timing.window;
}

bool TimelineRecorder::Wants(const Pending& pending) const {
  return pending.plan->members.level >= protocol::kTimelineLevel && IsRecent(pending.window);
}

void TimelineRecorder::NoteRun(const Pending& pending, uint32_t maker, protocol::RunTimes run) {
  if (!Wants(pending) || report_.runs.size() >= kMostTimesHeld) return;
  run.window = pending.window;
  run.query = pending.query->name;
  run.maker = maker;
  run.node = context_.index;
  report_.runs.push_back(std::move(run));
}

void TimelineRecorder::NoteBlank(const Pending& pending) {
  const Nanos now = context_.SinceClose(pending.window);
  NoteRun(pending, context_.index, timeline::RunTimer(now, 0).End(now));
}

void TimelineRecorder::NoteComputed(const Pending& pending) {
  if (!Wants(pending) || uncommitted_.size() >= kMostTimesHeld) return;
  const std::string& query = pending.query->name;
  auto held = uncommitted_.try_emplace({query, pending.window}).first;
  held->second = {.window = pending.window,
                  .query = query,
                  .owner = pending.query->owner,
                  .node = context_.index,
                  .computed = context_.SinceClose(pending.window)};
  // The query's later results have waited for this one, and not for the store.
  for (; held != uncommitted_.end() && held->first.first == query; ++held)
    held->second.in_turn = context_.SinceClose(held->first.second);
}

void TimelineRecorder::NoteCommitted(const Pending& pending, bool exact) {
  auto held = uncommitted_.extract({pending.query->name, pending.window});
  if (!held || report_.commits.size() >= kMostTimesHeld) return;
  held.mapped().exact = exact;
  held.mapped().committed = context_.SinceClose(pending.window);
  report_.commits.push_back(std::move(held.mapped()));
}

std::optional<protocol::TimelineReport> TimelineRecorder::Take() {
  std::erase_if(uncommitted_, [this](const auto& held) { return !IsRecent(held.first.second); });
  if (report_.runs.empty() && report_.commits.empty()) return std::nullopt;
  const Nanos cpu = context_.cluster.process_cpu();
  report_.cpu = cpu - std::exchange(cpu_, cpu);
  return std::exchange(report_, {});
}

}  // namespace needlepoint::stream
