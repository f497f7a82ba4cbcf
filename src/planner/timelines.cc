#include "planner/timelines.h"

#include "base/time_format.h"

namespace needlepoint::planner {
namespace {

constexpr size_t kMostSealsPassedOn = 20'000;  // In a beat.

}  // namespace

void Timelines::Advance() {
  board_.Advance(context_.cluster.unpaced ? calendar_.Current() * context_.WindowLength()
                                          : context_.environment.Now());
}

// A switch talks to a few planners only, and to no conductor.
void Timelines::Beat() {
  Advance();
  if (to_pass_on_.empty()) return;
  protocol::TimelineReport report;
  for (const auto& [key, seal] : std::exchange(to_pass_on_, {})) {
    report.seals.emplace_back(seal).switch_index = key.first;
  }
  const int64_t planners = context_.cluster.config.planner_nodes;
  for (uint32_t index = 0; planners > protocol::kPlannersHeard && index < planners; ++index) {
    if (index != context_.index)
      context_.environment.Send({protocol::Role::kPlanner, index}, report);
  }
  context_.environment.Send({protocol::Role::kConductor, 0}, std::move(report));
}

void Timelines::Hear(protocol::NodeId from, const protocol::Message& message) {
  Advance();
  board_.Hear(from, message);
  const auto* watch = std::get_if<protocol::WatchPlans>(&message);
  if (watch == nullptr || !watch->seals || from.role != protocol::Role::kSwitch) return;
  for (const protocol::SealTimes& seal : *watch->seals) {
    if (to_pass_on_.size() < kMostSealsPassedOn && board_.Find(seal.window) != nullptr)
      to_pass_on_[{from.index, seal.window}] = seal;
  }
}

void Timelines::Digest(const timeline::WindowRecords& records) {
  const control::SharedSnapshot& snapshot = latest_.Cached();
  if (!snapshot) return;
  last_final_ = timeline::Analyze(records, snapshot->plan->members);
  totals_.results += last_final_.committed.count;
  for (size_t i = 0; i < totals_.wait_seconds.size(); ++i)
    totals_.wait_seconds[i] += ToSeconds(last_final_.total.all[i]);
  for (const timeline::SwitchTimes& one : last_final_.switches) totals_.held[one.id] += one.held;
  digests_.erase(digests_.lower_bound(records.window), digests_.end());  // The time was set back.
  if (digests_.size() == kDigestedWindows) digests_.erase(digests_.begin());
  digests_.emplace(records.window, last_final_).first->second.Trim(kDigestLength);
}

}  // namespace needlepoint::planner
