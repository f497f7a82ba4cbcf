// Holds a run, and computes on it without holding up the node's other runs.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "dataflow/query_run.h"
#include "stream/context.h"

namespace needlepoint::stream {

// A step of a large run takes hundreds of milliseconds. It goes to another thread, so that light
// runs, pings and commits do not wait for it.
class Worker {
 public:
  Worker(const Context& context, std::unique_ptr<dataflow::QueryRun> run)
      : context_(context), run_(std::move(run)) {}

  bool busy() const { return busy_; }

  // The longest that a step has taken on the other thread, with its wait for that.
  Nanos slowest_step() const { return slowest_step_; }

  // Gives the value of `work(run)` to `done`: at once, unless it is `heavy` or the run is costly.
  // `work` must own all else that it uses, and `done` is dropped with the worker. Needs !busy().
  template <typename Work, typename Done>
  void Compute(bool heavy, Work work, Done done) {
    if (!heavy && !run_->IsCostly()) return done(work(*run_));
    busy_ = true;
    auto value = std::make_shared<std::optional<decltype(work(*run_))>>();
    context_.environment.Offload(
        [run = run_, value, work = std::move(work)] { value->emplace(work(*run)); },
        [this, alive = std::weak_ptr(alive_), value, done = std::move(done),
         began = context_.clock.Awake()] {
          if (alive.expired()) return;
          slowest_step_ = std::max(slowest_step_, context_.clock.Awake() - began);
          busy_ = false;
          done(std::move(**value));
          for (const auto& step : std::exchange(waiting_, {})) step(*run_);
          context_.wake();
        });
  }

  // Runs a short step on this thread, as soon as the run is free.
  void Apply(std::function<void(dataflow::QueryRun&)> step) {
    busy_ ? waiting_.push_back(std::move(step)) : step(*run_);
  }

 private:
  const Context& context_;
  const std::shared_ptr<dataflow::QueryRun> run_;
  bool busy_ = false;
  Nanos slowest_step_ = 0;
  std::vector<std::function<void(dataflow::QueryRun&)>> waiting_;  // One for each switch at most.
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace needlepoint::stream
