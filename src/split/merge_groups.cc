#include "split/merge_groups.h"

#include <algorithm>

#include "split/step_list.h"

namespace needlepoint::split {
namespace {

using query::Aggregate;
using query::Expr;
using query::Fold;
using query::Item;
using query::Step;
using query::StepKind;

// A grouping of packets, and a later one in terms of the first one's columns.
struct Regrouping {
  Step fine;
  std::vector<Item> keys;  // They read only keys of `fine`.
  std::vector<Aggregate> aggregates;
};

std::optional<Regrouping> AsRegrouping(const Step& step, const StepList& list) {
  if (!IsAggregate(step)) return std::nullopt;
  Regrouping found{.keys = step.items, .aggregates = step.aggregates};
  uint32_t at = step.inputs[0];
  for (; list[at].kind == StepKind::kMap; at = list[at].inputs[0]) {
    const Bindings mapped = BindingsOf(list[at].items);
    const auto drops_rows = [](const auto& item) { return MayGiveNothing(item.second); };
    if (!list[at].aggregates.empty() || std::ranges::any_of(mapped, drops_rows)) return {};
    size_t nodes = 0;
    for (Item& key : found.keys) nodes += CountNodes(key.expr = Substitute(key.expr, mapped));
    for (Aggregate& each : found.aggregates) {
      nodes += CountNodes(each.argument = Substitute(each.argument, mapped));
    }
    if (nodes > kMaxInlinedNodes) return std::nullopt;
  }
  found.fine = list[at];
  if (!IsAggregate(found.fine) || !list.ChainAt(found.fine.inputs[0])) return std::nullopt;
  const std::vector<std::string> fine_keys = ItemNames(found.fine.items);
  const auto reads_keys = [&](const Item& key) { return ReadsOnly(key.expr, fine_keys); };
  if (!std::ranges::all_of(found.keys, reads_keys) ||
      std::ranges::any_of(found.aggregates, MayGiveNothing, &Aggregate::argument)) {
    return std::nullopt;
  }
  return found;
}

// Whether the sum of the expression over some groups is the expression of its columns' sums.
bool IsAdditive(const Expr& expr, const Step& fine) {
  if (expr.op == query::Op::kColumn) {
    const auto found = std::ranges::find(fine.aggregates, expr.column, &Aggregate::name);
    return found != fine.aggregates.end() && found->fold <= Fold::kSum;
  }
  const auto additive = [&](const Expr& arg) { return IsAdditive(arg, fine); };
  if (expr.op == query::Op::kMultiply) {
    return std::ranges::count(expr.args, query::Op::kLiteral, &Expr::op) == 1 &&
           std::ranges::any_of(expr.args, additive);
  }
  return (expr.op == query::Op::kAdd || expr.op == query::Op::kSubtract ||
          expr.op == query::Op::kNegate) &&
         std::ranges::all_of(expr.args, additive);
}

// Whether it is the same over the packets, each taken for a group of its own.
bool Merges(const Aggregate& aggregate, const Step& fine) {
  if (aggregate.fold <= Fold::kSum) return IsAdditive(aggregate.argument, fine);
  const auto found =
      std::ranges::find(fine.aggregates, aggregate.argument.column, &Aggregate::name);
  return found != fine.aggregates.end() ? found->fold == aggregate.fold
                                        : ReadsOnly(aggregate.argument, ItemNames(fine.items));
}

std::optional<uint32_t> MergeStep(const Step& step, Merge merge, StepList& list) {
  const std::optional<Regrouping> found = AsRegrouping(step, list);
  if (!found) return std::nullopt;
  const auto& [fine, keys, aggregates] = *found;
  std::vector<Aggregate> merged;
  std::vector<Aggregate> counts;
  std::vector<Aggregate> others;
  for (size_t i = 0; i < aggregates.size(); ++i) {
    if (aggregates[i].fold == Fold::kCount) {
      counts.push_back(aggregates[i]);
    } else if (Merges(aggregates[i], fine)) {
      merged.push_back(aggregates[i]);
    } else {
      others.push_back(step.aggregates[i]);
    }
  }
  const bool whole = counts.empty() && others.empty();
  if (!whole && (merge == Merge::kWhole || others.size() == aggregates.size())) return std::nullopt;

  const uint32_t packets = list.Project(StepKind::kMap, fine.inputs[0], ColumnsComputed(fine));
  if (whole) return list.Project(step.kind, packets, keys, merged);
  std::vector<uint32_t> parts;
  if (!merged.empty()) parts.push_back(list.Project(step.kind, packets, keys, merged));
  if (!counts.empty()) {
    const uint32_t groups = list.Project(StepKind::kDistinct, packets, Copies(fine.items));
    parts.push_back(list.Project(step.kind, groups, keys, counts));
  }
  if (!others.empty()) parts.push_back(list.Project(step.kind, step.inputs[0], step.items, others));
  uint32_t rows = parts[0];
  for (size_t i = 1; i < parts.size(); ++i) {
    rows = list.Join(StepKind::kLeftJoin, rows, parts[i], ItemNames(keys));
  }
  return list.Project(StepKind::kMap, rows, Copies(ColumnsComputed(step)));
}

}  // namespace

std::vector<Step> MergeGroups(const std::vector<Step>& steps, Merge merge) {
  return RewriteEach(
      steps, [&](const Step& step, StepList& list) { return MergeStep(step, merge, list); });
}

}  // namespace needlepoint::split
