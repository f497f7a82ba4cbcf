#include "stream/run_setup.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int64_t kPartsPerShare = 4;
constexpr int64_t kPartTuplesPerSwitch = 16;

// None while the window's plan is being loaded.
std::optional<dataflow::Layout> LayoutIn(Window window, const Context& context,
                                         store::PlanFollower& plans, const Pending& pending) {
  dataflow::Layout own = {{pending.plan, &pending.plan->program},
                          {pending.plan, &pending.query->split}};
  if (!context.cluster.timeline.Contains(window)) return dataflow::Layout{nullptr, own.query};
  // Without the layout of that window, switches say which views they do not know.
  if (window >= pending.plan->from || window < plans.FirstFrom()) return own;
  const auto plan = plans.At(window);
  if (!plan) return std::nullopt;
  for (const planning::PlannedQuery& query : plan->queries) {
    if (query.name == pending.query->name && query.version == pending.query->version) {
      return dataflow::Layout{{plan, &plan->program}, {plan, &query.split}};
    }
  }
  return own;
}

}  // namespace

std::optional<dataflow::RunSetup> SetUpRun(const Context& context, store::PlanFollower& plans,
                                           const Pending& pending, bool fallback) {
  const Config& config = context.cluster.config;
  const planning::Members& members = pending.plan->members;
  const int64_t own_queries = std::ssize(pending.plan->queries) / pending.succession.size();
  dataflow::RunSetup setup{
      .topology = &members.topology,
      .strategy = config.strategy,
      .levers = config.levers,
      .window = pending.window,
      .coarse = pending.query->coarse || fallback,
      .sparing = own_queries * context.switches() > context.budget.share() / 2};
  for (int lag = 0; lag <= Lookback(*pending.query); ++lag) {
    std::optional<dataflow::Layout> layout =
        LayoutIn(pending.window - lag, context, plans, pending);
    if (!layout) return std::nullopt;
    for (const planning::Member& member : members.switches) {
      layout->outsiders.push_back(!member.Serves(pending.window - lag));
    }
    setup.layouts.push_back(*std::move(layout));
  }
  if (fallback && pending.query->fallback) {
    auto coarser = std::make_shared<dataflow::SplitQuery>(pending.query->split);
    for (size_t i = 0; i < coarser->leaves.size(); ++i)
      coarser->leaves[i].threshold = pending.query->fallback->at(i);
    setup.layouts[0].query = std::move(coarser);
  }
  if (!pending.plan->drained.empty()) setup.drained.resize(members.switches.size());
  for (const uint32_t index : pending.plan->drained) {
    if (index < setup.drained.size()) setup.drained[index] = true;
  }
  return setup;
}

int64_t PartSize(const Context& context) {
  const int64_t share = std::max<int64_t>(context.budget.share(), kPartsPerShare);
  return std::clamp(kPartTuplesPerSwitch * context.switches(), share / kPartsPerShare, share / 2);
}

}  // namespace needlepoint::stream
