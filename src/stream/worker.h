// Holds a run, and computes on it without holding up the node's other runs.
#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "fetch/query_run.h"
#include "stream/work_queue.h"

namespace needlepoint::stream {

// A step of a large run takes hundreds of milliseconds. It goes to another thread, so that light
// runs, pings and commits do not wait for it.
class Worker {
 public:
  struct Setup {
    WorkQueue& queue;
    std::unique_ptr<fetch::QueryRun> run;
    Effort expected = Effort::kUnknown;  // By the last run of the same part on this node.
  };

  Worker(const Context& context, const Pending& pending, Setup setup)
      : context_(context),
        pending_(pending),
        queue_(setup.queue),
        run_(std::move(setup.run)),
        expected_(setup.expected) {}

  bool busy() const { return step_ != nullptr; }
  // It has computed, or waited to, for so long that it must be abandoned.
  bool Overdue() const { return busy() && queue_.IsOverdue(*step_); }
  bool proved_costly() const { return proved_costly_; }

  // The longest that a step has taken on another thread, with its wait from Step::joined.
  Nanos slowest_step() const { return slowest_step_; }

  // Gives the value of `work(run)` to `done`: at once, unless it is `heavy` or may be costly.
  // `work` must own all else that it uses, and `done` is dropped with the worker. Needs !busy().
  template <typename Work, typename Done>
  void Compute(bool heavy, Work work, Done done) {
    const Effort effort = proved_costly_ ? Effort::kCostly : expected_;
    const bool may_try = effort == Effort::kUnknown && !queue_.Stalls() && !IsNewJoin();
    if (!heavy && (effort == Effort::kOrdinary || may_try)) {
      Take(std::exchange(news_, {}), *run_);
      auto value = work(*run_);
      proved_costly_ = run_->IsCostly();
      if (proved_costly_) queue_.NoteStall();
      return done(std::move(value));
    }
    auto value = std::make_shared<std::optional<decltype(work(*run_))>>();
    step_ = queue_.Add(
        pending_, effort,
        [run = run_, news = std::make_shared<News>(std::exchange(news_, {})), value,
         work = std::move(work)] {
          Take(std::move(*news), *run);
          value->emplace(work(*run));
        },
        [this, value, done = std::move(done)] {
          slowest_step_ = std::max(slowest_step_, context_.clock.Awake() - step_->joined);
          step_.reset();
          proved_costly_ = run_->IsCostly();
          done(std::move(**value));
          context_.wake();
        });
    if (!heavy && effort == Effort::kUnknown)
      step_->proved_costly = [run = run_] { return run->IsCostly(); };
  }

  // The run is told at the start of its next step, on that step's thread, so `news` must own all
  // that it uses. Taken in together, a round's answers find the run's records in the cache.
  void Tell(auto news) { news_.emplace_back(std::move(news)); }
  size_t untold() const { return news_.size(); }

  // Drops the step that is under way, which may still use the run. Nothing more may be computed.
  void Abandon() {
    step_.reset();
    run_.reset();
  }

 private:
  using News = std::vector<absl::AnyInvocable<void(fetch::QueryRun&)>>;

  static void Take(News news, fetch::QueryRun& run) {
    for (auto& one : news) one(run);
  }

  // Trying it on the node's own thread would hold up every older query.
  bool IsNewJoin() const {
    const auto joins = [](const query::Step& step) { return step.inputs.size() > 1; };
    return pending_.window < pending_.query->first_window + kWindowsUntilLate &&
           std::ranges::any_of(pending_.query->split.steps, joins);
  }

  const Context& context_;
  const Pending& pending_;
  WorkQueue& queue_;
  std::shared_ptr<fetch::QueryRun> run_;
  const Effort expected_;
  bool proved_costly_ = false;
  std::shared_ptr<WorkQueue::Step> step_;
  Nanos slowest_step_ = 0;
  News news_;
};

}  // namespace needlepoint::stream
