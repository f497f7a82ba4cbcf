#include "split/expressions.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "query/table.h"

namespace needlepoint::split {
namespace {

using program::Operand;
using query::Expr;
using query::Op;

// Unsigned, to wrap around as the language does.
int64_t MultiplyAdd(int64_t sum, int64_t a, int64_t b) {
  return static_cast<int64_t>(static_cast<uint64_t>(sum) +
                              static_cast<uint64_t>(a) * static_cast<uint64_t>(b));
}

Linear AddScaled(Linear sum, const Linear& term, int64_t scale) {
  for (const auto& [operand, factor] : term.factors) {
    sum.factors[operand] = MultiplyAdd(sum.factors[operand], factor, scale);
  }
  sum.constant = MultiplyAdd(sum.constant, term.constant, scale);
  return sum;
}

std::optional<int64_t> NumberIn(const Expr& expr) {
  const auto* number = expr.op == Op::kLiteral ? std::get_if<int64_t>(&expr.literals[0]) : nullptr;
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

std::optional<Operand> AsMasked(const Expr& value, std::optional<int64_t> mask) {
  std::optional<Operand> operand = mask ? AsOperand(value) : std::nullopt;
  if (operand) operand->mask &= static_cast<uint32_t>(*mask) << operand->shift;
  return operand;
}

// Fields are never negative, so dividing by a power of two is a shift, and the rest a mask.
std::optional<Operand> AsDivided(const Expr& expr) {
  const int64_t divisor = NumberIn(expr.args[1]).value_or(0);
  if (divisor <= 0 || !std::has_single_bit<uint64_t>(divisor)) return std::nullopt;
  if (expr.op == Op::kModulo) return AsMasked(expr.args[0], divisor - 1);
  std::optional<Operand> operand = AsMasked(expr.args[0], -divisor);
  if (!operand) return std::nullopt;
  operand->shift = std::min(operand->shift + std::countr_zero<uint64_t>(divisor), 31);
  return operand;
}

// `x / 96` is `x / 32 / 3`, and `x > 1023` is `x / 1024 >= 1`.
std::optional<Expr> WithoutLowBits(const Expr& expr) {
  const bool ordered = expr.op >= Op::kLess && expr.op <= Op::kGreaterEqual;
  if ((!ordered && expr.op != Op::kDivide) || !AsOperand(expr.args[0])) return std::nullopt;
  int64_t number = NumberIn(expr.args[1]).value_or(-1);
  if (number < 0 || number >= UINT32_MAX) return std::nullopt;
  Op op = expr.op;
  if (op == Op::kGreater || op == Op::kLessEqual) {
    op = op == Op::kGreater ? Op::kGreaterEqual : Op::kLess;
    ++number;
  }
  const int64_t unit = number & -number;
  if (unit < 2) return std::nullopt;
  return Apply(op, Apply(Op::kDivide, expr.args[0], NumberExpr(unit)), NumberExpr(number / unit));
}

std::optional<Operand> AsTruncated(const Expr& expr) {
  std::optional<Operand> operand = AsOperand(expr.args[0]);
  if (!operand) return std::nullopt;
  const auto cut = [&](uint8_t& bits, size_t literal) {
    bits = std::min<int64_t>(bits, std::get<int64_t>(expr.literals[literal]));
  };
  const uint32_t versions = Info(operand->field).present;
  if ((versions & kHasIpv4) != 0) cut(operand->v4_bits, 0);
  if ((versions & kHasIpv6) != 0) cut(operand->v6_bits, 1);
  return operand;
}

// A table cannot tell apart the addresses within its longest prefixes, so those may share a
// counter. An operand that is counted anyway will do, if it is as fine.
Expr WithKeyCut(Expr lookup, const std::set<Operand>& operands) {
  const uint32_t column = lookup.table->sort_order().back();
  Expr& key = lookup.args[column];
  if (lookup.table->columns()[column].type != Type::kPrefix) return lookup;
  const auto cut = [](const Expr& address, int64_t v4_bits, int64_t v6_bits) {
    return Expr{Op::kPrefix, Type::kPrefix, "", {v4_bits, v6_bits}, {address}};
  };
  const std::optional<Operand> whole = AsOperand(key);
  if (!whole) return lookup;
  const Expr field = ColumnExpr(std::string(Info(whole->field).name), Type::kAddress);
  const auto [v4_bits, v6_bits] = lookup.table->longest_prefixes();
  key = cut(key, v4_bits, v6_bits);
  for (const Operand& other : operands) {
    const Expr counted = cut(field, other.v4_bits, other.v6_bits);
    if (other.field != whole->field || AsOperand(cut(counted, v4_bits, v6_bits)) != AsOperand(key))
      continue;
    key = counted;
    key.type = TypeOf(other);
    break;
  }
  return lookup;
}

}  // namespace

Expr ColumnExpr(std::string name, Type type) {
  return {.op = Op::kColumn, .type = type, .column = std::move(name)};
}

Expr NumberExpr(int64_t value) { return {.literals = {value}}; }

Expr Apply(Op op, Expr left, Expr right) {
  Expr expr{.op = op};
  expr.args.push_back(std::move(left));
  expr.args.push_back(std::move(right));
  return expr;
}

Expr AnyOf(std::span<const Expr> conditions) {
  const size_t half = conditions.size() / 2;
  if (half == 0) return conditions[0];
  return Apply(Op::kOr, AnyOf(conditions.first(half)), AnyOf(conditions.subspan(half)));
}

bool IsCondition(const Expr& expr) { return query::IsCondition(expr.op); }

void CollectColumns(const Expr& expr, Names& names) {
  if (expr.op == Op::kColumn) names.insert(expr.column);
  for (const Expr& arg : expr.args) CollectColumns(arg, names);
}

void CollectConjuncts(const Expr& expr, std::vector<Expr>& conjuncts) {
  if (expr.op == Op::kAnd) {
    for (const Expr& arg : expr.args) CollectConjuncts(arg, conjuncts);
  } else if (std::ranges::find(conjuncts, expr) == conjuncts.end()) {
    conjuncts.push_back(expr);
  }
}

bool ReadsOnly(const Expr& expr, const std::vector<std::string>& columns) {
  if (expr.op == Op::kColumn) return std::ranges::count(columns, expr.column) > 0;
  return std::ranges::all_of(expr.args, [&](const Expr& arg) { return ReadsOnly(arg, columns); });
}

bool MayGiveNothing(const Expr& expr) {
  if (IsCondition(expr)) return false;
  if (expr.op == Op::kLookup) return true;
  const bool divides = expr.op == Op::kDivide || expr.op == Op::kModulo;
  return (divides && NumberIn(expr.args[1]).value_or(0) == 0) ||
         std::ranges::any_of(expr.args, MayGiveNothing);
}

Bindings BindingsOf(const std::vector<query::Item>& items) {
  Bindings bindings;
  for (const query::Item& item : items) bindings[item.name] = item.expr;
  return bindings;
}

Expr Substitute(const Expr& expr, const Bindings& bindings) {
  if (expr.op == Op::kColumn) {
    const auto bound = bindings.find(expr.column);
    return bound == bindings.end() ? expr : bound->second;
  }
  Expr result{.op = expr.op, .type = expr.type, .literals = expr.literals, .table = expr.table};
  for (const Expr& arg : expr.args) result.args.push_back(Substitute(arg, bindings));
  return result;
}

size_t CountNodes(const Expr& expr) {
  size_t nodes = 1;
  for (const Expr& arg : expr.args) nodes += CountNodes(arg);
  return nodes;
}

std::optional<Operand> AsOperand(const Expr& expr) {
  if (expr.op == Op::kPrefix) return AsTruncated(expr);
  if (expr.op == Op::kBitAnd) {
    const bool mask_first = expr.args[0].op == Op::kLiteral;
    return AsMasked(expr.args[mask_first ? 1 : 0], NumberIn(expr.args[mask_first ? 0 : 1]));
  }
  if (expr.op == Op::kDivide || expr.op == Op::kModulo) return AsDivided(expr);
  if (expr.op != Op::kColumn) return std::nullopt;
  const Field field = *FindField(expr.column);
  if (Info(field).storage == Storage::kDeep) return std::nullopt;
  return Operand{.field = field};
}

std::optional<Expr> OverOperands(const Expr& expr, std::set<Operand>& operands) {
  if (const std::optional<Operand> operand = AsOperand(expr)) {
    operands.insert(*operand);
    return ColumnExpr(NameOf(*operand), expr.type);
  }
  if (expr.op == Op::kColumn) return std::nullopt;
  Expr result =
      expr.table.empty() ? WithoutLowBits(expr).value_or(expr) : WithKeyCut(expr, operands);
  for (Expr& arg : result.args) {
    std::optional<Expr> over = OverOperands(arg, operands);
    if (!over) return std::nullopt;
    arg = *std::move(over);
  }
  return result;
}

std::optional<Linear> AsLinear(const Expr& expr) {
  if (expr.type != Type::kNumber) return std::nullopt;
  if (expr.op == Op::kLiteral) return Linear{.constant = std::get<int64_t>(expr.literals[0])};
  if (const auto operand = AsOperand(expr)) return Linear{.factors = {{*operand, 1}}};

  std::vector<Linear> args;
  for (const Expr& arg : expr.args) {
    std::optional<Linear> linear = AsLinear(arg);
    if (!linear) return std::nullopt;
    args.push_back(*std::move(linear));
  }
  switch (expr.op) {
    case Op::kNegate:
      return AddScaled({}, args[0], -1);
    case Op::kAdd:
      return AddScaled(args[0], args[1], 1);
    case Op::kSubtract:
      return AddScaled(args[0], args[1], -1);
    case Op::kMultiply:
      if (args[0].factors.empty()) return AddScaled({}, args[1], args[0].constant);
      if (args[1].factors.empty()) return AddScaled({}, args[0], args[1].constant);
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

Type TypeOf(const Operand& operand) {
  const bool cut = operand.v4_bits < 32 || operand.v6_bits < 128;
  return cut ? Type::kPrefix : Info(operand.field).type;
}

std::string NameOf(const Operand& operand) {
  const FieldInfo& info = Info(operand.field);
  if (operand.shift > 0) {
    Operand unshifted = operand;
    unshifted.shift = 0;
    if (operand.mask == ~0U << operand.shift) unshifted.mask = ~0U;
    return fmt::format("{} / {}", NameOf(unshifted), 1U << operand.shift);
  }
  if (operand.mask != ~0U) return fmt::format("{} & {:#x}", info.name, operand.mask);
  if (TypeOf(operand) != Type::kPrefix) return std::string(info.name);
  if (info.present == kHasIp) {
    return fmt::format("prefix({}, {}, {})", info.name, operand.v4_bits, operand.v6_bits);
  }
  const int bits = info.present == kHasIpv4 ? operand.v4_bits : operand.v6_bits;
  return fmt::format("prefix({}, {})", info.name, bits);
}

std::string NameOf(const program::Measure& measure) {
  if (measure.fold == query::Fold::kCount) return "count()";
  if (measure.floor > 0)
    return fmt::format("sum({}, at least {})", NameOf(measure.operand), measure.floor);
  constexpr auto kFolds = std::to_array({"count", "sum", "min", "max"});
  return fmt::format("{}({})", kFolds[static_cast<size_t>(measure.fold)], NameOf(measure.operand));
}

}  // namespace needlepoint::split
