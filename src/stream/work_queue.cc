#include "stream/work_queue.h"

#include <algorithm>
#include <utility>

namespace needlepoint::stream {
namespace {

constexpr size_t kMostStalls = 3;   // In a window.
constexpr Nanos kWaitFraction = 4;  // Of a long step.
constexpr Nanos kFadingSteps = 16;

}  // namespace

std::shared_ptr<WorkQueue::Step> WorkQueue::Add(const Pending& pending, Effort effort,
                                                std::function<void()> work,
                                                std::function<void()> done) {
  const Nanos now = context_.clock.Awake();
  auto step =
      std::make_shared<Step>(Step{std::move(work), std::move(done), pending.window, now, now});
  if (effort == Effort::kOrdinary || (effort == Effort::kUnknown && !Stalls())) {
    Offload(effort, step, [] {});
  } else {
    Lane& lane = effort == Effort::kCostly ? costly_ : unknown_;
    lane.held.emplace(Place{pending.query->first_window, pending.query->name}, step);
    Advance(lane);
  }
  return step;
}

void WorkQueue::Advance() {
  Advance(unknown_);
  Advance(costly_);
}

void WorkQueue::Advance(Lane& lane) {
  std::erase_if(lane.held, [](const auto& entry) { return entry.second.expired(); });
  if (!lane.ended || lane.held.empty()) return;
  // A long step must not slip in between an older query's rounds.
  const Nanos now = context_.clock.Awake();
  const Nanos wait = std::min(lane.long_step / kWaitFraction, context_.timing.round_trip);
  const bool may_go_on = lane.effort == Effort::kCostly && now - *lane.ended < wait;
  if (may_go_on && lane.held.begin()->first > lane.last_place) return;
  auto next = lane.held.extract(lane.held.begin());
  if (std::exchange(lane.last_place, next.key()) != next.key()) lane.place_since = now;
  const std::shared_ptr<Step> step = next.mapped().lock();
  // A query that waits for its own earlier window must cut its runs short, or none would end.
  step->joined = std::max(step->added, lane.place_since);
  lane.ended.reset();
  Offload(lane.effort, step, [this, &lane, now] {
    lane.ended = context_.clock.Awake();
    lane.long_step = std::max(lane.long_step - lane.long_step / kFadingSteps, *lane.ended - now);
    Advance(lane);
  });
}

void WorkQueue::Offload(Effort effort, const std::shared_ptr<Step>& step,
                        std::function<void()> then) {
  context_.environment.OffloadApart(
      static_cast<size_t>(effort),
      [weak = std::weak_ptr(step), work = std::move(step->work)] {
        if (!weak.expired()) work();
      },
      [weak = std::weak_ptr(step), then = std::move(then)] {
        if (const auto wanted = weak.lock()) wanted->done();
        then();
      });
}

// A result that is late in any case may as well be exact, but not at the cost of all that follow.
bool WorkQueue::IsOverdue(const Step& step) const {
  const Timing& timing = context_.timing;
  const bool late = context_.SinceClose(step.window + kWindowsUntilLate) + timing.round_trip > 0;
  return context_.SinceClose(step.window) >= timing.last_step &&
         context_.clock.Awake() - step.added >= (late ? timing.window : timing.round_trip);
}

void WorkQueue::NoteStall() {
  stalls_.push_back(context_.clock.Awake());
  if (stalls_.size() > kMostStalls) stalls_.pop_front();
}

bool WorkQueue::Stalls() const {
  return stalls_.size() == kMostStalls &&
         context_.clock.Awake() - stalls_.front() < context_.timing.window;
}

}  // namespace needlepoint::stream
