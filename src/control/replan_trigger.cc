#include "control/replan_trigger.h"

#include <algorithm>

#include "allocate/long_tables.h"
#include "control/refit.h"

namespace needlepoint::control {
namespace {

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
    if (query.outgrown && start >= std::max(open, plan.from) &&
        allocate::CanChangeTables(query, start, plan.members.level))
      return start;
  }
  return std::nullopt;
}

struct Finding {
  bool refits = false;
  std::optional<allocate::Allocation> layout;
};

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
      if (NeedsRefit(*plan, config)) return Finding{.refits = true};
      std::optional<allocate::Allocation> layout =
          config.levers.replan ? planner->Replan(*plan) : std::nullopt;
      // Publishing the same layout again frees the room of queries that have ended, and lets nodes
      // that have left stop.
      if (!layout && (renewal || IsOutdated(*plan, now))) layout = *plan;
      return Finding{.layout = std::move(layout)};
    };
    const bool has_unfit = HasUnfitQuery((*base)->catalog);
    context_.Compute(work, [this, finish, renewal, has_unfit](Finding found) {
      // The limits are read when a planner starts, so one try tells whether they were raised.
      const bool readmits = !std::exchange(has_run_, true) && has_unfit;
      if (found.refits || readmits) {
        const auto revise = [refits = found.refits, planner = context_.planner,
                             config = context_.cluster.config](const Snapshot& latest,
                                                               Window from) {
          return refits ? Refit(*planner, config, latest, from) : Readmit(*planner, latest, from);
        };
        return scheduler_.Publish(revise, finish);
      }
      found.layout ? scheduler_.Relayout(*std::move(found.layout), finish, renewal) : finish(false);
    });
  });
}

}  // namespace needlepoint::control
