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
  if (effort == Effort::kOrdinary) {
    Offload(step, [] {});
  } else {
    held_.emplace(Place{effort, pending.rank > 0, pending.query->first_window, pending.query->name},
                  step);
    Advance();
  }
  return step;
}

void WorkQueue::Advance() {
  std::erase_if(held_, [](const auto& entry) { return entry.second.expired(); });
  if (!ended_ || held_.empty()) return;
  // A step cannot be interrupted, so a long one must not slip in between another query's rounds.
  const Nanos now = context_.clock.Awake();
  const Nanos wait = std::min(long_step_ / kWaitFraction, context_.timing.round_trip);
  const bool may_go_on = last_place_.effort == Effort::kCostly && now - *ended_ < wait;
  if (may_go_on && held_.begin()->first > last_place_) return;
  auto next = held_.extract(held_.begin());
  if (std::exchange(last_place_, next.key()) != next.key()) place_since_ = now;
  const std::shared_ptr<Step> step = next.mapped().lock();
  // A query that waits for its own earlier window must cut its runs short, or none would end.
  step->joined = std::max(step->added, place_since_);
  ended_.reset();
  Offload(step, [this, now] {
    ended_ = context_.clock.Awake();
    long_step_ = std::max(long_step_ - long_step_ / kFadingSteps, *ended_ - now);
    Advance();
  });
}

void WorkQueue::Offload(const std::shared_ptr<Step>& step, std::function<void()> then) {
  context_.environment.Offload(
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
