#include "planner/replan_trigger.h"

#include <algorithm>

namespace needlepoint::planner {

void ReplanTrigger::Run(std::function<void()> done) {
  busy_ = true;
  const auto finish = [this, done = std::move(done)](bool published) {
    published_ += published ? 1 : 0;
    busy_ = false;
    done();
  };
  latest_.Read([this, finish](absl::StatusOr<SharedSnapshot> base) {
    if (!base.ok()) return finish(false);
    const auto work = [planner = context_.planner, plan = (*base)->plan, now = calendar_.Current(),
                       replan = context_.cluster.config.levers.replan] {
      std::optional<planning::Plan> layout = replan ? planner->Replan(*plan) : std::nullopt;
      // Publishing the same layout again drops the queries that have ended, and frees their room.
      const auto ended = [now](const auto& query) { return query.last_window < now; };
      if (!layout && std::ranges::any_of(plan->queries, ended)) layout = *plan;
      return layout;
    };
    context_.Compute(work, [this, finish](std::optional<planning::Plan> layout) {
      layout ? scheduler_.Relayout(*std::move(layout), finish) : finish(false);
    });
  });
}

}  // namespace needlepoint::planner
