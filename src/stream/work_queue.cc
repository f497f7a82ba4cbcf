#include "stream/work_queue.h"

#include <algorithm>
#include <utility>

namespace needlepoint::stream {
namespace {

constexpr size_t kMostStalls = 3;  // In a window.
constexpr size_t kMostTrialsAtOnce = 64;

}  // namespace

std::shared_ptr<WorkQueue::Step> WorkQueue::Add(const Pending& pending, Effort effort,
                                                std::function<void()> work,
                                                std::function<void()> done) {
  const Nanos now = context_.clock.Awake();
  auto step =
      std::make_shared<Step>(Step{std::move(work), std::move(done), {}, pending.window, now, now});
  Place place{pending.Seniority(), pending.query->first_window, pending.query->name};
  if (effort == Effort::kOrdinary) {
    const size_t thread = std::ranges::min_element(ordinary_) - ordinary_.begin();
    ++ordinary_[thread];
    Offload(LaneOf(effort, thread), {{std::move(place), step}},
            [this, thread](const Held&) { --ordinary_[thread]; });
  } else {
    (effort == Effort::kCostly ? costly_ : unknown_).held.emplace(std::move(place), step);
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
  Held batch = TakeBatch(lane.held);
  const Place& place = batch.begin()->first;
  if (std::exchange(lane.last_place, place) != place) lane.place_since = now;
  // A query that waits for its own earlier window must cut its runs short, or none would end.
  for (const auto& [other, weak] : batch) {
    const std::shared_ptr<Step> step = weak.lock();
    step->joined = std::max(step->added, other == place ? lane.place_since : now);
  }
  lane.running[thread] = place;
  Offload(LaneOf(lane.effort, thread), std::move(batch), [this, &lane, thread](Held rest) {
    lane.held.merge(rest);
    lane.running[thread].reset();
    context_.wake();
  });
}

// Only queries that began together share one, as its steps end together.
WorkQueue::Held WorkQueue::TakeBatch(Held& held) {
  const auto joins = [first_window = held.begin()->first.first_window](const auto& entry) {
    return entry.first.first_window == first_window && entry.second.lock()->proved_costly;
  };
  const size_t most = joins(*held.begin()) ? kMostTrialsAtOnce : 1;
  Held batch;
  do {
    batch.insert(held.extract(held.begin()));
  } while (batch.size() < most && !held.empty() && joins(*held.begin()));
  return batch;
}

void WorkQueue::Offload(size_t lane, Held batch, std::function<void(Held)> then) {
  struct Task {
    std::weak_ptr<Step> step;
    std::function<void()> work;
    std::function<bool()> proved_costly;
  };
  std::vector<Task> tasks;
  for (const auto& [place, weak] : batch) {
    const std::shared_ptr<Step> step = weak.lock();
    tasks.push_back({weak, step->work, step->proved_costly});
  }
  const auto passed = std::make_shared<size_t>(0);
  context_.environment.OffloadApart(
      lane,
      [passed, tasks = std::move(tasks)] {
        for (const Task& task : tasks) {
          ++*passed;
          if (task.step.expired()) continue;
          task.work();
          if (task.proved_costly && task.proved_costly()) return;
        }
      },
      [passed, batch = std::move(batch), then = std::move(then)] {
        const auto rest = std::next(batch.begin(), static_cast<ptrdiff_t>(*passed));
        for (auto entry = batch.begin(); entry != rest; ++entry) {
          if (const auto wanted = entry->second.lock()) wanted->done();
        }
        then({rest, batch.end()});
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
