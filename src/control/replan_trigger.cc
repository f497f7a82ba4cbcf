#include "control/replan_trigger.h"

#include <algorithm>

#include "allocate/long_tables.h"
#include "control/refit.h"
#include "program/periods.h"

namespace needlepoint::control {
namespace {

// No older planner is left then, and a new version keeps its query's past.
constexpr uint32_t kLateRoundingLevel = 2;

// Whether a query has ended, or a node has come or gone, since the plan began. A switch has gone
// for good only after the last long window that reads it.
bool IsOutdated(const allocate::Allocation& plan, Window now) {
  const plan::Members& members = plan.members;
  const Window later = std::max(now, plan.from);
  const auto has_gone = [&](const plan::Member& member) {
    if (!member.IsRemoved() || member.terms.empty()) return false;
    const Window read = program::LastToRead(plan.program, member.terms.back().last);
    return plan.from <= read && read < now;
  };
  return std::ranges::any_of(members.switches, has_gone) ||
         std::ranges::any_of(plan.queries,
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
  bool rounds = false;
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
    const bool may_round =
        tries_to_round_ > 0 && (*base)->plan->members.level >= kLateRoundingLevel;
    const bool failure_is_over = std::ranges::any_of((*base)->catalog.failed, [&](const auto& one) {
      return one.second.last_window < calendar_.Current();
    });
    const auto work = [renewal, may_round, failure_is_over, planner = context_.planner,
                       plan = (*base)->plan, now = calendar_.Current(),
                       config = context_.cluster.config] {
      if (NeedsRefit(*plan, config)) return Finding{.refits = true};
      if (may_round && !RoundedTooSoon(*plan, config, now + 1).empty())
        return Finding{.rounds = true};
      std::optional<allocate::Allocation> layout =
          config.levers.replan ? planner->Replan(*plan) : std::nullopt;
      // Publishing the same layout again frees the room of queries that have ended, and lets nodes
      // that have left stop.
      if (!layout && (renewal || failure_is_over || IsOutdated(*plan, now))) layout = *plan;
      return Finding{.layout = std::move(layout)};
    };
    const bool has_unfit = HasUnfitQuery((*base)->catalog);
    context_.Compute(work, [this, finish, renewal, has_unfit, may_round](Finding found) {
      if (may_round && !found.refits) tries_to_round_ = found.rounds ? tries_to_round_ - 1 : 0;
      // The limits are read when a planner starts, so one try tells whether they were raised.
      may_readmit_ &= has_unfit;
      if (found.refits || found.rounds) {
        const auto revise = [rounds = found.rounds, planner = context_.planner,
                             config = context_.cluster.config](const Snapshot& latest,
                                                               Window from) {
          if (rounds) return RoundAnew(*planner, config, latest, from);
          return Refit(*planner, config, latest, from);
        };
        return scheduler_.Publish(revise, finish);
      }
      if (may_readmit_) return TryFailedQueries(finish);
      found.layout ? scheduler_.Relayout(*std::move(found.layout), finish, renewal) : finish(false);
    });
  });
}

// A try counts only if it has an outcome. It has none while the time is not known.
void ReplanTrigger::TryFailedQueries(const std::function<void(bool published)>& done) {
  const auto none_fits = std::make_shared<bool>(false);
  const auto revise = [planner = context_.planner, none_fits](const Snapshot& latest, Window from) {
    Revision revision = Readmit(*planner, latest, from);
    *none_fits = !revision.plan;
    return revision;
  };
  scheduler_.Publish(revise, [this, none_fits, done](bool published) {
    may_readmit_ = !published && !*none_fits;
    done(published);
  });
}

}  // namespace needlepoint::control
