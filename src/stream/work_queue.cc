#include "stream/work_queue.h"

#include <algorithm>
#include <utility>

namespace needlepoint::stream {
namespace {

constexpr size_t kMostStalls = 3;  // In a window.

}  // namespace

std::shared_ptr<WorkQueue::Step> WorkQueue::Add(const Pending& pending, Effort effort,
                                                std::function<void()> work,
                                                std::function<void()> done) {
  const Nanos now = context_.clock.Awake();
  auto step =
      std::make_shared<Step>(Step{std::move(work), std::move(done), pending.window, now, now});
  if (effort == Effort::kOrdinary) {
    Offload(LaneOf(effort, 0), step, [] {});
  } else {
    Lane& lane = effort == Effort::kCostly ? costly_ : unknown_;
    lane.held.emplace(Place{pending.query->first_window, pending.query->name}, step);
    context_.wake();
  }
  return step;
}

void WorkQueue::Advance() {
  Advance(unknown_);
  Advance(costly_);
}

void WorkQueue::Advance(Lane& lane) {
  std::erase_if(lane.held, [](const auto& entry) { return entry.second.expired(); });
  if (lane.held.empty()) return;
  const auto goes_before = [&](const std::optional<Place>& running) {
    return running && *running <= lane.held.begin()->first;
  };
  const size_t thread =
      std::ranges::find(lane.running, std::optional<Place>()) - lane.running.begin();
  if (thread == kThreadsPerEffort || std::ranges::any_of(lane.running, goes_before)) return;
  const Nanos now = context_.clock.Awake();
  auto next = lane.held.extract(lane.held.begin());
  if (std::exchange(lane.last_place, next.key()) != next.key()) lane.place_since = now;
  const std::shared_ptr<Step> step = next.mapped().lock();
  // A query that waits for its own earlier window must cut its runs short, or none would end.
  step->joined = std::max(step->added, lane.place_since);
  lane.running[thread] = next.key();
  Offload(LaneOf(lane.effort, thread), step, [this, &lane, thread] {
    lane.running[thread].reset();
    context_.wake();
  });
}

void WorkQueue::Offload(size_t lane, const std::shared_ptr<Step>& step,
                        std::function<void()> then) {
  context_.environment.OffloadApart(
      lane,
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
  const Nanos since_close = context_.SinceClose(step.window);
  const Nanos patience = timing.IsLate(since_close) ? timing.window : timing.Grace(since_close) / 2;
  return since_close >= timing.last_resort && context_.clock.Awake() - step.added >= patience;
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
