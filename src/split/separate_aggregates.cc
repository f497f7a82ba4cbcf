#include "split/separate_aggregates.h"

#include <fmt/format.h>

#include <algorithm>

#include "split/chain.h"
#include "split/match.h"
#include "split/step_list.h"

namespace needlepoint::split {
namespace {

using query::Aggregate;
using query::Expr;
using query::Fold;
using query::Op;
using query::Step;
using query::StepKind;

// Aggregates that have values for the same packets.
struct Group {
  Expr argument;  // The first one's, in terms of fields.
  program::Match match;
  std::vector<Aggregate> aggregates;

  // Whether it takes every packet that `other` does.
  bool Covers(const Group& other) const {
    return argument == other.argument || Guarantees(other.match, argument);
  }
};

std::vector<Group> GroupByPresence(const Step& reduce, Chain chain, const Topology& topology) {
  chain.Use(reduce.items);
  std::vector<Group> groups;
  for (const Aggregate& aggregate : reduce.aggregates) {
    Chain own = chain;
    Group group{.argument = own.Use(std::vector{aggregate})[0].argument,
                .match = MakeFilter(own.conjuncts, topology).match,
                .aggregates = {aggregate}};
    const auto same = std::ranges::find_if(
        groups, [&](const Group& other) { return group.Covers(other) && other.Covers(group); });
    if (same == groups.end()) {
      groups.push_back(std::move(group));
    } else {
      same->aggregates.push_back(aggregate);
    }
  }
  return groups;
}

Aggregate Count(std::string name) { return {std::move(name), Fold::kCount, NumberExpr(1)}; }

// A row for each key of the reduce. It has the aggregates of a group that covers the others, which
// is then removed.
uint32_t AddAllKeys(const Step& reduce, std::vector<Group>& groups, StepList& list) {
  const auto widest = std::ranges::find_if(groups, [&](const Group& group) {
    return std::ranges::all_of(groups, [&](const Group& other) { return group.Covers(other); });
  });
  if (widest != groups.end()) {
    const uint32_t rows =
        list.Project(StepKind::kReduce, reduce.inputs[0], reduce.items, widest->aggregates);
    groups.erase(widest);
    return rows;
  }
  std::vector<Expr> presences;
  presences.reserve(groups.size());
  for (const Group& group : groups) presences.push_back(IsPresent(group.aggregates[0].argument));
  return list.Project(StepKind::kReduce, list.Filter(reduce.inputs[0], AnyOf(presences)),
                      reduce.items, {Count("count()")});
}

uint32_t JoinGroups(const Step& reduce, std::vector<Group> groups, StepList& list) {
  uint32_t rows = AddAllKeys(reduce, groups, list);
  Bindings extremes;
  for (Group& group : groups) {
    // A left join gives 0 where a min or a max must be absent, and so is 0 divided by no packets.
    const std::string count = fmt::format("count({})", group.aggregates[0].name);
    const Expr zero = Apply(Op::kDivide, NumberExpr(0), ColumnExpr(count, Type::kNumber));
    const Expr argument = group.aggregates[0].argument;
    for (const Aggregate& each : group.aggregates) {
      if (each.fold <= Fold::kSum) continue;
      extremes[each.name] = Apply(Op::kAdd, ColumnExpr(each.name, Type::kNumber), zero);
    }
    group.aggregates.push_back(Count(count));
    const uint32_t own =
        list.Project(StepKind::kReduce, list.Filter(reduce.inputs[0], IsPresent(argument)),
                     reduce.items, group.aggregates);
    rows = list.Join(StepKind::kLeftJoin, rows, own, ItemNames(reduce.items));
  }
  std::vector<query::Item> items = Copies(reduce.items);
  std::vector<Aggregate> optional;
  for (const Aggregate& each : reduce.aggregates) {
    const Expr value = Substitute(ColumnExpr(each.name, Type::kNumber), extremes);
    if (extremes.empty()) {
      items.push_back({each.name, value});
    } else {
      optional.push_back({each.name, each.fold, value});
    }
  }
  return list.Project(StepKind::kMap, rows, std::move(items), std::move(optional));
}

}  // namespace

std::vector<Step> SeparateAggregates(const std::vector<Step>& steps, const Topology& topology) {
  return RewriteEach(steps, [&](const Step& step, StepList& list) -> std::optional<uint32_t> {
    if (step.aggregates.size() < 2) return std::nullopt;
    const std::optional<Chain> chain = list.ChainAt(step.inputs[0]);
    if (!chain) return std::nullopt;
    std::vector<Group> groups = GroupByPresence(step, *chain, topology);
    if (groups.size() == 1) return std::nullopt;
    return JoinGroups(step, std::move(groups), list);
  });
}

}  // namespace needlepoint::split
