#include "planner/replan_trigger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pipeline/limits.h"

namespace needlepoint::planner {
namespace {

absl::Status Fits(const planning::Plan& plan, const Config& config) {
  return pipeline::Check(plan.program, config.limits, config.window_length);
}

// Switches refuse a plan that was laid out before their limits were edited.
std::optional<planning::Plan> Refit(planning::Planner& planner, const planning::Plan& plan,
                                    const Config& config) {
  planning::Plan again = planner.Admit(plan, {}, plan.from).plan;
  const absl::Status fits = Fits(again, config);
  if (fits.ok()) return again;
  spdlog::error("the queries do not fit the [switch] limits; raise them, or remove queries: {}",
                std::string(fits.message()));
  return std::nullopt;
}

}  // namespace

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
                       config = context_.cluster.config] {
      if (!Fits(*plan, config).ok()) return Refit(*planner, *plan, config);
      std::optional<planning::Plan> layout =
          config.levers.replan ? planner->Replan(*plan) : std::nullopt;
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
