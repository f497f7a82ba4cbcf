#include "query/rates.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/rational.hpp>
#include <numeric>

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

// A number that is `times` divided by `parts`. A rate need not come to whole packets or bytes.
struct Fraction {
  Expr Rounded() && { return Scaled(std::move(times), Op::kDivide, parts); }
  Expr In(int64_t finer) && { return Scaled(std::move(times), Op::kMultiply, finer / parts); }

  Expr times;
  int64_t parts = 1;
};

boost::rational<int64_t> UnitPerWindow(const Expr& rate, Nanos length) {
  const RateUnit& unit = *FindRateUnit(std::get<std::string>(rate.literals[0]));
  using Ratio = boost::rational<int64_t>;
  return Ratio(unit.amount, unit.seconds) * Ratio(length, kSecond);
}

bool HasFractionInArithmetic(const Expr& expr, Nanos length) {
  const bool computes = expr.op == Op::kAdd || expr.op == Op::kSubtract ||
                        expr.op == Op::kMultiply || expr.op == Op::kDivide;
  return std::ranges::any_of(expr.args, [&](const Expr& arg) {
    return (computes && arg.op == Op::kRate && UnitPerWindow(arg, length).denominator() > 1) ||
           HasFractionInArithmetic(arg, length);
  });
}

Fraction WithoutRates(Expr expr, Nanos length) {
  std::vector<Fraction> args;
  for (Expr& arg : std::exchange(expr.args, {}))
    args.push_back(WithoutRates(std::move(arg), length));
  int64_t parts = 1;
  if (expr.op == Op::kRate) {
    const auto each = UnitPerWindow(expr, length);
    return {Scaled(std::move(args[0]).Rounded(), Op::kMultiply, each.numerator()),
            each.denominator()};
  }
  if (expr.op == Op::kAdd || expr.op == Op::kSubtract || expr.op == Op::kDivide) {
    const int64_t common = std::lcm(args[0].parts, args[1].parts);
    for (Fraction& arg : args) expr.args.push_back(std::move(arg).In(common));
    if (expr.op != Op::kDivide) parts = common;
  } else if (expr.op == Op::kMultiply && std::min(args[0].parts, args[1].parts) == 1) {
    parts = args[0].parts * args[1].parts;
    for (Fraction& arg : args) expr.args.push_back(std::move(arg.times));
  } else {
    for (Fraction& arg : args) expr.args.push_back(std::move(arg).Rounded());
  }
  return {Folded(std::move(expr)), parts};
}

void ReplaceRates(Expr& expr, Nanos length) {
  expr = WithoutRates(std::move(expr), length).Rounded();
}

}  // namespace

const RateUnit* FindRateUnit(std::string_view word) {
  const auto* unit = std::ranges::find(kRateUnits, word, &RateUnit::name);
  return unit == kRateUnits.end() ? nullptr : unit;
}

bool ResemblesRateUnit(std::string_view word) {
  constexpr auto kStems =
      std::to_array<std::string_view>({"pps", "bps", "bit", "bits", "bitps", "b"});
  const std::string small = absl::AsciiStrToLower(std::string(word));
  return small == "pps" || small == "bps" ||
         (small.find_first_of("kmgt") == 0 && std::ranges::count(kStems, small.substr(1)) > 0);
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

bool ComputesWithFractions(const Query& query, Nanos window_length) {
  const auto has = [&](const Expr& expr) {
    return HasFractionInArithmetic(expr, query.every > 0 ? query.every : window_length);
  };
  return std::ranges::any_of(query.steps, [&](const Step& step) {
    return has(step.condition) || std::ranges::any_of(step.items, has, &Item::expr) ||
           std::ranges::any_of(step.aggregates, has, &Aggregate::argument);
  });
}

}  // namespace needlepoint::query
