#include "control/replan_trigger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "program/limits.h"

namespace needlepoint::control {
namespace {

absl::Status Fits(const allocate::Allocation& plan, const Config& config) {
  return program::Check(plan.program, config.limits, config.window_length);
}

// Switches refuse a plan that was laid out before their limits were edited.
std::optional<allocate::Allocation> Refit(allocate::Planner& planner,
                                          const allocate::Allocation& plan, const Config& config) {
  allocate::Allocation again = planner.Admit(plan, {}, plan.from).plan;
  const absl::Status fits = Fits(again, config);
  if (fits.ok()) return again;
  spdlog::error("the queries do not fit the [switch] limits; raise them, or remove queries: {}",
                std::string(fits.message()));
  return std::nullopt;
}

// Whether a query has ended, or a node has come or gone, since the plan began.
bool IsOutdated(const allocate::Allocation& plan, Window now) {
  const plan::Members& members = plan.members;
  const Window later = std::max(now, plan.from);
  return std::ranges::any_of(plan.queries,
                             [now](const auto& query) { return query.last_window < now; }) ||
         members.SwitchesIn(later) != members.SwitchesIn(plan.from) ||
         members.StreamsIn(later) != members.StreamsIn(plan.from);
}

// The start of a period of a long query that has outgrown its tables, if it is time to plan for
// that.
std::optional<Window> NextRenewal(const allocate::Allocation& plan, const Calendar& calendar,
                                  bool unpaced) {
  const Window open = calendar.FirstOpen(0);
  for (const allocate::AllocatedQuery& query : plan.queries) {
    // A replay's switches wait for the plan, and the others need time to load it.
    const Window start = query.split.period.FirstOf(unpaced ? open : open + 1);
    if (query.outgrown && start >= std::max(open, plan.from)) return start;
  }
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
    const std::optional<Window> renewal =
        NextRenewal(*(*base)->plan, calendar_, context_.cluster.unpaced);
    const auto work = [renewal, planner = context_.planner, plan = (*base)->plan,
                       now = calendar_.Current(), config = context_.cluster.config] {
      if (!Fits(*plan, config).ok()) return Refit(*planner, *plan, config);
      std::optional<allocate::Allocation> layout =
          config.levers.replan ? planner->Replan(*plan) : std::nullopt;
      // Publishing the same layout again frees the room of queries that have ended, and lets nodes
      // that have left stop.
      if (!layout && (renewal || IsOutdated(*plan, now))) layout = *plan;
      return layout;
    };
    context_.Compute(work, [this, finish, renewal](std::optional<allocate::Allocation> layout) {
      layout ? scheduler_.Relayout(*std::move(layout), finish, renewal) : finish(false);
    });
  });
}

}  // namespace needlepoint::control
