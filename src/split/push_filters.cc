#include "split/push_filters.h"

#include <algorithm>

#include "query/limits.h"
#include "query/table.h"
#include "split/match.h"
#include "split/step_list.h"

namespace needlepoint::split {
namespace {

using query::Expr;
using query::Step;
using query::StepKind;

// A test copies the steps that it passes, and may take both ways at each join.
constexpr size_t kMaxPasses = 4 * query::kMaxSteps;

// Each prefix in a switch takes an entry in every network-wide table. On the stream side it is
// free.
constexpr size_t kMostRowsPushed = 256;

bool UsesLargeTable(const Expr& expr) {
  return (!expr.table.empty() && expr.table->size() > kMostRowsPushed) ||
         std::ranges::any_of(expr.args, UsesLargeTable);
}

class Pusher {
 public:
  explicit Pusher(const Topology& topology) : topology_(topology) {}

  std::optional<uint32_t> operator()(const Step& step, StepList& list) {
    uint32_t rows = step.inputs.empty() ? 0 : step.inputs[0];
    if (step.kind != StepKind::kFilter || list.ChainAt(rows)) return std::nullopt;
    std::vector<Expr> conjuncts;
    CollectConjuncts(step.condition, conjuncts);
    std::erase_if(conjuncts, [&](const Expr& test) {
      if (UsesLargeTable(test)) return false;
      const std::optional<uint32_t> tested = Push(test, rows, list);
      if (tested) rows = *tested;
      return tested.has_value();
    });
    if (rows == step.inputs[0]) return std::nullopt;
    for (Expr& test : conjuncts) rows = list.Filter(rows, std::move(test));
    return rows;
  }

 private:
  // A step with those rows of step `index` that pass the test, which a switch has made.
  std::optional<uint32_t> Push(Expr test, uint32_t index, StepList& list) {
    if (++passes_ > kMaxPasses || CountNodes(test) > kMaxInlinedNodes) return std::nullopt;
    if (const std::optional<Chain>& chain = list.ChainAt(index)) {
      std::vector<Expr> conjuncts = chain->conjuncts;
      conjuncts.push_back(Substitute(test, chain->columns));
      if (!MakeFilter(conjuncts, topology_).residual.empty()) return std::nullopt;
      return list.Filter(index, std::move(test));
    }
    Step step = list[index];
    if (step.kind == StepKind::kTop || step.kind == StepKind::kRows ||
        step.kind == StepKind::kEarlier)
      return std::nullopt;
    if (DefinesColumns(step)) {
      if (!ReadsOnly(test, ItemNames(step.items))) return std::nullopt;
      test = Substitute(test, BindingsOf(step.items));
    } else if (!ReadsOnly(test, ColumnNames(list[step.inputs[0]].columns))) {
      return std::nullopt;
    }
    const std::optional<uint32_t> left = Push(test, step.inputs[0], list);
    if (!left) return std::nullopt;
    step.inputs[0] = *left;
    if (step.inputs.size() == 2 && ReadsOnly(test, step.on)) {
      step.inputs[1] = Push(test, step.inputs[1], list).value_or(step.inputs[1]);
    }
    return list.Add(std::move(step));
  }

  const Topology& topology_;
  size_t passes_ = 0;
};

}  // namespace

std::vector<Step> PushFilters(const std::vector<Step>& steps, const Topology& topology) {
  return RewriteEach(steps, Pusher(topology));
}

}  // namespace needlepoint::split
