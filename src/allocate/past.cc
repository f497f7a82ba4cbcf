#include "allocate/past.h"

#include "base/wire.h"
#include "query/compile.h"

namespace needlepoint::allocate {
namespace {

constexpr uint32_t kInheritedPastLevel = 2;

void ForgetTableRows(query::Expr& expr) {
  expr.table = {};
  for (query::Expr& arg : expr.args) ForgetTableRows(arg);
}

// A hash of what the query's kept rows mean, and of how they are stored.
std::optional<uint64_t> MeaningOfPast(const AllocatedQuery& query) {
  auto compiled = query::CompileStored({query.name, query.text});
  if (!compiled.ok()) return std::nullopt;
  uint64_t hash = query.split.period.windows;
  std::vector<query::Step>& steps = compiled->at(0).steps;
  for (uint32_t i = 0; i < steps.size(); ++i) {
    query::Step& step = steps[i];
    ForgetTableRows(step.condition);
    for (query::Item& item : step.items) ForgetTableRows(item.expr);
    for (query::Aggregate& aggregate : step.aggregates) ForgetTableRows(aggregate.argument);
    if (step.kind == query::StepKind::kEarlier)
      hash = wire::Fingerprint(hash, query::StepsLeadingTo(i, steps));
  }
  for (const query::Step& step : query.split.steps) {
    if (step.kind != query::StepKind::kEarlier) continue;
    hash = wire::Fingerprint(hash, step);
    // Several lists are numbered in the order of their use, which any other step can change.
    if (step.limit > 0) hash = wire::Fingerprint(hash, steps);
  }
  return hash;
}

}  // namespace

std::optional<plan::Past> InheritedPast(const AllocatedQuery& latest, const AllocatedQuery& next,
                                        Window first_window, const plan::Members& members) {
  if (members.level < kInheritedPastLevel || !query::UsesEarlier(next.split.steps))
    return std::nullopt;
  const plan::Past past = latest.past.value_or(plan::Past{latest.version, latest.first_window});
  const bool follows = past.first_window < first_window &&
                       latest.last_window >= first_window - next.split.period.windows;
  const std::optional<uint64_t> meaning = follows ? MeaningOfPast(next) : std::nullopt;
  return meaning && meaning == MeaningOfPast(latest) ? std::optional(past) : std::nullopt;
}

}  // namespace needlepoint::allocate
