#include "stream/run_setup.h"

#include <algorithm>

#include "plan/intake.h"
#include "program/periods.h"

namespace needlepoint::stream {
namespace {

constexpr int64_t kPartsPerShare = 4;
constexpr int64_t kPartTuplesPerSwitch = 16;
constexpr int64_t kLightParts = 5;
constexpr int64_t kSurprisingGrowth = 3;

// The result's own plan stands in for one that is no longer kept, and for all of a long query's, as
// it lists the former tables. Null while it is being loaded.
std::shared_ptr<const plan::Plan> PlanIn(Window window, const Context& context,
                                         store::PlanFollower& plans, const Pending& pending) {
  const bool own = !context.cluster.timeline.Contains(window) || window >= pending.plan->from ||
                   window < plans.FirstFrom() || pending.query->split.period.IsLong();
  return own ? pending.plan : plans.At(window);
}

// By the result's own plan.
fetch::Layout OwnLayoutIn(Window window, const Pending& pending) {
  const plan::PlannedQuery& query = *pending.query;
  if (!query.former_tables || window > query.former_tables->back().last)
    return {{pending.plan, &pending.plan->program}, {pending.plan, &query.split}};
  const program::Program& former =
      std::ranges::lower_bound(*query.former_tables, window, {}, &plan::FormerTables::last)
          ->program;
  auto split = std::make_shared<bounds::SplitQuery>(query.split);
  for (bounds::Leaf& leaf : split->leaves) {
    const auto view = std::ranges::find(former.views, leaf.tap, &program::View::tap);
    if (view != former.views.end()) leaf.view = view->id;
  }
  return {{pending.plan, &former}, std::move(split)};
}

fetch::Layout LayoutIn(Window window, const Timeline& timeline,
                       const std::shared_ptr<const plan::Plan>& plan, const Pending& pending) {
  // Without the layout of that window, switches say which views they do not know.
  fetch::Layout layout = OwnLayoutIn(window, pending);
  if (plan != pending.plan) {
    for (const plan::PlannedQuery& query : plan->queries) {
      if (query.name == pending.query->name && query.version == pending.query->version) {
        layout = {{plan, &plan->program}, {plan, &query.split}};
      }
    }
  }
  if (!timeline.Contains(window)) layout.program = nullptr;
  layout.before_start = window < timeline.stretches.front().first;
  const Window first = pending.query->split.period.FirstOf(window);
  layout.unknown = !layout.program && !timeline.IsEmpty(first, window);
  const plan::Members& members = pending.plan->members;
  const bool heard = members.level >= plan::kHeardDrainLevel;
  layout.drained = plan::DrainedIn(plan->drains, members, window,
                                   heard ? pending.query->split.period.windows : 1);
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    std::optional<plan::Member> in_service;
    if (heard && !plan->drains.empty()) in_service = plan::InService(plan->drains, members, id);
    const plan::Member& member = in_service ? *in_service : members.switches[id];
    const bool counts = member.ServesIn(first, window);
    layout.outsiders.push_back(!counts);
    if (!counts || member.ServesThroughout(first, window)) continue;
    // An older planner forgets that a switch which has left was drained. No switch has this mark.
    if (!heard && !member.Serves(window)) layout.absences[id] = program::MarkOfAbsence(kNever);
    for (Window one = first; one <= window; ++one) {
      if (!member.Serves(one)) layout.absences[id] ^= program::MarkOfAbsence(one);
    }
  }
  if (heard) return layout;
  for (const uint32_t id : plan->DrainedIn(window)) {
    if (id < layout.outsiders.size()) layout.outsiders[id] = true;
  }
  return layout;
}

}  // namespace

std::optional<fetch::RunSetup> SetUpRun(const Context& context, store::PlanFollower& plans,
                                        const Pending& pending, bool fallback) {
  const Config& config = context.cluster.config;
  const plan::Members& members = pending.plan->members;
  const int64_t own_queries = std::ssize(pending.plan->queries) / pending.succession.size();
  fetch::RunSetup setup{.topology = &members.topology,
                        .strategy = config.strategy,
                        .levers = config.levers,
                        .window = pending.window,
                        .coarse = pending.query->coarse || fallback,
                        .sparing = own_queries * context.switches() > context.budget.share() / 2,
                        .sampling_chance = config.sampling_chance,
                        .level = members.level};
  for (int lag = 0; lag <= Lookback(*pending.query); ++lag) {
    const Window window = pending.window - lag * pending.query->split.period.windows;
    const auto plan = PlanIn(window, context, plans, pending);
    if (!plan) return std::nullopt;
    setup.layouts.push_back(LayoutIn(window, context.cluster.timeline, plan, pending));
  }
  if (fallback && pending.query->fallback) {
    auto coarser = std::make_shared<bounds::SplitQuery>(pending.query->split);
    for (size_t i = 0; i < coarser->leaves.size(); ++i)
      coarser->leaves[i].threshold = pending.query->fallback->at(i);
    setup.layouts[0].query = std::move(coarser);
  }
  for (const uint32_t index : setup.layouts[0].drained) {
    setup.drained.resize(members.switches.size());
    setup.drained[index] = true;
  }
  return setup;
}

Window LastSetUpAlike(const Context& context, const store::PlanFollower& plans,
                      const Pending& pending) {
  const plan::Plan& plan = *pending.plan;
  const Period period = pending.query->split.period;
  const Window first_read =
      period.FirstOf(pending.window) - Lookback(*pending.query) * period.windows;
  Window last = kNever;
  const auto changes_after = [&](Window window) {
    if (window + 1 >= first_read) last = std::min(last, window);
  };
  const auto lasts = [&](const auto& stretch) {
    changes_after(stretch.first - 1);
    if (stretch.last != kNever) changes_after(stretch.last);
  };
  lasts(Timeline::Stretch{plan.from, plans.NextFrom(pending.window) - 1});
  lasts(Timeline::Stretch{pending.query->first_window, pending.query->last_window});
  std::ranges::for_each(context.cluster.timeline.stretches, lasts);
  std::ranges::for_each(plan.drains, lasts);
  for (const auto* members : {&plan.members.switches, &plan.members.streams}) {
    for (const plan::Member& member : *members) std::ranges::for_each(member.terms, lasts);
  }
  return std::max(last, pending.window);
}

int64_t PartSize(const Context& context) {
  const int64_t share = std::max<int64_t>(context.budget.share(), kPartsPerShare);
  return std::clamp(kPartTuplesPerSwitch * context.switches(), share / kPartsPerShare, share / 2);
}

int64_t CapacityForRuns(const Context& context, Nanos duration) {
  return plan::LessReports(context.budget.Capacity(duration), context.budget.share(),
                           context.switches());
}

bool IsLight(const Context& context, const protocol::Priority& priority, int64_t price) {
  return !priority.all_or_nothing && price <= kLightParts * PartSize(context);
}

bool HasGrown(const Context& context, int64_t expected, int64_t tuples) {
  const int64_t noise = std::min(kPartTuplesPerSwitch * context.switches(), PartSize(context));
  return tuples > kSurprisingGrowth * expected + noise;
}

}  // namespace needlepoint::stream
