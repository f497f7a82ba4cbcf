#include "query/rates.h"

#include <algorithm>
#include <boost/rational.hpp>

#include "query/term_checker.h"

namespace needlepoint::query {
namespace {

constexpr auto kRateUnits = std::to_array<RateUnit>({{"pps", 1},
                                                     {"kpps", 1'000},
                                                     {"Mpps", 1'000'000},
                                                     {"Gpps", 1'000'000'000},
                                                     {"bps", 1, 8},
                                                     {"kbps", 1'000, 8},
                                                     {"Mbps", 1'000'000, 8},
                                                     {"Gbps", 1'000'000'000, 8},
                                                     {"Tbps", 1'000'000'000'000, 8}});

Expr Scaled(Expr expr, Op op, int64_t factor) {
  if (factor == 1) return expr;
  return Folded({.op = op, .args = {std::move(expr), {.literals = {factor}}}});
}

// Returns whether it had a rate.
bool ReplaceRates(Expr& expr, Nanos length) {
  bool replaced = false;
  for (Expr& arg : expr.args) replaced |= ReplaceRates(arg, length);
  if (expr.op != Op::kRate) {
    if (replaced) expr = Folded(std::move(expr));
    return replaced;
  }
  const RateUnit& unit = *FindRateUnit(std::get<std::string>(expr.literals[0]));
  using Ratio = boost::rational<int64_t>;
  const Ratio each = Ratio(unit.amount, unit.seconds) * Ratio(length, kSecond);
  expr = Scaled(Scaled(std::move(expr.args[0]), Op::kMultiply, each.numerator()), Op::kDivide,
                each.denominator());
  return true;
}

}  // namespace

const RateUnit* FindRateUnit(std::string_view word) {
  const auto* unit = std::ranges::find(kRateUnits, word, &RateUnit::name);
  return unit == kRateUnits.end() ? nullptr : unit;
}

Query ForWindow(Query query, Nanos window_length) {
  const Nanos length = query.every > 0 ? query.every : window_length;
  for (Step& step : query.steps) {
    step.reach = {step.reach.furthest / length, (step.reach.nearest + length - 1) / length};
    ReplaceRates(step.condition, length);
    for (Item& item : step.items) ReplaceRates(item.expr, length);
    for (Aggregate& aggregate : step.aggregates) ReplaceRates(aggregate.argument, length);
  }
  return query;
}

}  // namespace needlepoint::query
