#include "query/term_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "packet/field.h"
#include "query/limits.h"
#include "query/operators.h"
#include "query/table_checker.h"

namespace needlepoint::query {
namespace {

using syntax::Term;

constexpr int64_t kIpv4Bits = 32;
constexpr int64_t kIpv6Bits = 128;
constexpr int64_t kMaxDnsLabels = 127;

bool IsIp(Type type) { return type == Type::kAddress || type == Type::kPrefix; }
bool IsLiteral(const Expr& expr) { return expr.op == Op::kLiteral; }

size_t TermsIn(const Operand& operand) {
  size_t terms = 0;
  for (const Value& value : operand.expr.literals) {
    const auto* text = std::get_if<std::string>(&value);
    terms += 1 + (text == nullptr ? 0 : text->size() / kBytesPerTerm);
  }
  return terms;
}

// For a value that something is to be equal to.
absl::Status RefuseRange(const Term& term, const Operand& operand) {
  if (!operand.looks_like_range) return absl::OkStatus();
  return ErrorAt(term.span,
                 fmt::format("`-` subtracts, so this is {} and not a range",
                             std::get<int64_t>(operand.expr.literals[0])),
                 "write a range as `x >= 1 and x <= 1024`");
}

class TermChecker {
 public:
  TermChecker(const std::vector<Column>& columns, Scope& scope)
      : columns_(columns), scope_(scope) {}

  absl::StatusOr<Operand> Any(const Term& term) {
    if (term.kind == Term::Kind::kName) return Name(term.span);
    if (term.kind == Term::Kind::kSet) return Set(term);
    Operand operand{{.type = term.type, .literals = {term.value}}};
    NP_RETURN_IF_ERROR(scope_.Charge(term.span, TermsIn(operand)));
    if (term.kind == Term::Kind::kOperation) {
      NP_ASSIGN_OR_RETURN(operand.expr, Operation(term));
      operand.looks_like_range = term.op == Op::kSubtract && IsLiteral(operand.expr) &&
                                 term.args[0].kind != Term::Kind::kOperation &&
                                 std::get<int64_t>(operand.expr.literals[0]) <= 0;
    }
    return operand;
  }

  absl::StatusOr<Expr> Single(const Term& term, bool is_matched = false) {
    NP_ASSIGN_OR_RETURN(Operand operand, Any(term));
    if (is_matched) NP_RETURN_IF_ERROR(RefuseRange(term, operand));
    if (operand.IsTable()) {
      return ErrorAt(term.span, "a table is not a single value",
                     "use it with `lookup TABLE on x` or `x in TABLE`");
    }
    if (operand.is_set) {
      return ErrorAt(term.span, "a set is not a single value", "test it with `x in SET`");
    }
    return std::move(operand.expr);
  }

  absl::StatusOr<Expr> Typed(const Term& term, Type type) {
    NP_ASSIGN_OR_RETURN(Expr expr, Single(term));
    if (AreAlike(expr.type, type)) return expr;
    return ErrorAt(
        term.span, fmt::format("expected {}, but this is {}", Describe(type), Describe(expr.type)),
        expr.type == Type::kText ? "text takes ==, !=, in, contains, len, lower and suffix"
        : IsIp(expr.type)        ? "addresses take ==, !=, in and prefix"
                                 : "use a column or a literal of that type");
  }

 private:
  absl::StatusOr<Operand> Name(const Span& name) {
    const auto column = std::ranges::find(columns_, name.Text(), &Column::name);
    const auto parameter = scope_.parameters.find(name.Text());
    const bool is_parameter = parameter != scope_.parameters.end();
    if (column != columns_.end()) {
      if (is_parameter) {
        return ErrorAt(name, fmt::format("`{}` is both a column and a parameter", name.Text()),
                       "rename one of them");
      }
      NP_RETURN_IF_ERROR(scope_.Charge(name, 1));
      return Operand{{Op::kColumn, column->type, column->name}};
    }
    if (is_parameter) {
      NP_RETURN_IF_ERROR(scope_.Charge(name, TermsIn(parameter->second)));
      return parameter->second;
    }
    if (scope_.definitions.constants.contains(name.Text())) return UseConstant(name, scope_);
    std::vector<std::string> names = NamesIn(scope_.definitions.constants);
    std::ranges::move(NamesIn(scope_.parameters), std::back_inserter(names));
    if (!columns_.empty()) return UnknownColumn(name, columns_, std::move(names));
    return ErrorAt(name, fmt::format("`{}` is not a constant", name.Text()),
                   Suggest(name, names, "write a literal here, or define it with `const`"));
  }

  absl::StatusOr<Operand> Set(const Term& term) {
    Operand set{.is_set = true};
    std::vector<Value>& members = set.expr.literals;
    for (const Term& member : term.args) {
      NP_ASSIGN_OR_RETURN(Operand operand, CheckConstant(member, scope_));
      NP_RETURN_IF_ERROR(RefuseRange(member, operand));
      if (operand.expr.literals.empty()) continue;
      if (!members.empty() && !AreAlike(set.expr.type, operand.expr.type)) {
        return ErrorAt(member.span,
                       fmt::format("this is {}, but the set starts with {}",
                                   Describe(operand.expr.type), Describe(set.expr.type)),
                       "keep one kind of value in a set");
      }
      set.expr.type = operand.expr.type;
      std::ranges::move(operand.expr.literals, std::back_inserter(members));
      if (members.size() > kMaxSetMembers) {
        return ErrorAt(member.span,
                       fmt::format("a set may have at most {} members", kMaxSetMembers),
                       "merge addresses into prefixes, or split the query");
      }
    }
    std::ranges::sort(members);
    members.erase(std::unique(members.begin(), members.end()), members.end());
    return set;
  }

  absl::StatusOr<Expr> Operation(const Term& term) {
    switch (term.op) {
      case Op::kEqual:
      case Op::kNotEqual:
        return Equality(term);
      case Op::kIn:
        return Membership(term);
      case Op::kContains:
        return Uniform(term, Type::kText);
      case Op::kLen:
        if (term.args.size() != 1) return WrongArguments(term, "len(payload)");
        return Uniform(term, Type::kText);
      case Op::kLower:
        return LowerOf(term);
      case Op::kPrefix:
        return PrefixOf(term);
      case Op::kSuffix:
        return SuffixOf(term);
      case Op::kRate: {
        NP_ASSIGN_OR_RETURN(Expr rate, Uniform(term, Type::kNumber));
        rate.literals = {term.value};
        return rate;
      }
      default:
        NP_ASSIGN_OR_RETURN(Expr expr, Uniform(term, Type::kNumber));
        return Folded(std::move(expr));
    }
  }

  // An operation that takes values of one type and gives a number.
  absl::StatusOr<Expr> Uniform(const Term& term, Type type) {
    Expr expr{term.op};
    for (const Term& arg : term.args) {
      NP_ASSIGN_OR_RETURN(expr.args.emplace_back(), Typed(arg, type));
    }
    return expr;
  }

  static absl::Status CannotCompare(const Term& term, Type left, Type right) {
    return ErrorAt(
        term.span, fmt::format("cannot compare {} with {}", Describe(left), Describe(right)),
        AreAlike(left, right) ? "use `in` to test whether a prefix holds an address"
                              : "give both sides one type; only text is written in quotes");
  }

  absl::StatusOr<Expr> Equality(const Term& term) {
    NP_ASSIGN_OR_RETURN(Expr left, Single(term.args[0]));
    NP_ASSIGN_OR_RETURN(Expr right, Single(term.args[1], FindField(left.column).has_value()));
    for (auto [side, other] : {std::pair(&left, &right), std::pair(&right, &left)}) {
      // 192.0.2.1/32 is an address too.
      if (IsLiteral(*side) && side->type == Type::kPrefix && other->type == Type::kAddress &&
          std::get<Prefix>(side->literals[0]).IsAddress()) {
        side->type = Type::kAddress;
      }
    }
    if (left.type != right.type) return CannotCompare(term, left.type, right.type);
    return Expr{.op = term.op, .args = {std::move(left), std::move(right)}};
  }

  absl::StatusOr<Expr> Membership(const Term& term) {
    NP_ASSIGN_OR_RETURN(Expr left, Single(term.args[0]));
    NP_ASSIGN_OR_RETURN(Operand operand, Any(term.args[1]));
    NP_RETURN_IF_ERROR(RefuseRange(term.args[1], operand));
    if (operand.IsTable()) return CheckMatch(term.span, operand, {std::move(left)});
    Expr& right = operand.expr;
    const bool is_empty_set = operand.is_set && right.literals.empty();
    if (!is_empty_set && !AreAlike(left.type, right.type)) {
      return CannotCompare(term, left.type, right.type);
    }
    if (IsLiteral(right)) {
      return Expr{.op = Op::kIn, .literals = std::move(right.literals), .args = {std::move(left)}};
    }
    if (right.op != Op::kPrefix || right.args[0].type != Type::kAddress) {
      return ErrorAt(term.args[1].span, "`in` takes a set, a literal prefix or prefix(ADDRESS, N)",
                     "to match a column of prefixes, write `prefix(ip.dst, 24) == COLUMN`");
    }
    Expr cut{Op::kPrefix, Type::kPrefix, "", right.literals, {std::move(left)}};
    return Expr{.op = Op::kEqual, .args = {std::move(cut), std::move(right)}};
  }

  static absl::Status WrongArguments(const Term& term, std::string_view example) {
    return ErrorAt(term.span, fmt::format("wrong number of values for `{}`", Spell(term.op).text),
                   fmt::format("write it as {}", example));
  }

  absl::StatusOr<Expr> PrefixOf(const Term& term) {
    if (term.args.size() != 2 && term.args.size() != 3) {
      return WrongArguments(term, "prefix(ip.dst, 24) or prefix(net.dst, 24, 48)");
    }
    NP_ASSIGN_OR_RETURN(Expr address, Typed(term.args[0], Type::kAddress));
    const bool only_ipv4 =
        term.args.size() == 3 || address.column == "ip.src" || address.column == "ip.dst";
    NP_ASSIGN_OR_RETURN(
        const int64_t first,
        CheckConstantBetween(term.args[1], 0, only_ipv4 ? kIpv4Bits : kIpv6Bits, scope_));
    NP_ASSIGN_OR_RETURN(const int64_t last,
                        CheckConstantBetween(term.args.back(), 0, kIpv6Bits, scope_));
    return Expr{
        Op::kPrefix, Type::kPrefix, "", {std::min(first, kIpv4Bits), last}, {std::move(address)}};
  }

  absl::StatusOr<Expr> SuffixOf(const Term& term) {
    if (term.args.size() != 2) return WrongArguments(term, "suffix(dns.qry.name, 2)");
    NP_ASSIGN_OR_RETURN(Expr name, Typed(term.args[0], Type::kText));
    NP_ASSIGN_OR_RETURN(const int64_t labels,
                        CheckConstantBetween(term.args[1], 1, kMaxDnsLabels, scope_));
    return Expr{Op::kSuffix, Type::kText, "", {labels}, {std::move(name)}};
  }

  absl::StatusOr<Expr> LowerOf(const Term& term) {
    if (term.args.size() != 1) return WrongArguments(term, "lower(dns.qry.name)");
    NP_ASSIGN_OR_RETURN(Expr text, Typed(term.args[0], Type::kText));
    return Expr{Op::kLower, Type::kText, "", {}, {std::move(text)}};
  }

  const std::vector<Column>& columns_;
  Scope& scope_;
};

absl::Status Evaluate(const Span& use, Definitions::Constant& constant, const Scope& user) {
  if (constant.in_progress) {
    return ErrorAt(use, fmt::format("`{}` is defined in terms of itself", use.Text()),
                   "write a literal here");
  }
  Scope own{.definitions = user.definitions,
            .constants_in_progress = user.constants_in_progress + 1};
  if (own.constants_in_progress <= kMaxConstantDepth) {
    constant.in_progress = true;
    NP_ASSIGN_OR_RETURN(constant.value, CheckArgument(constant.syntax->term, own));
    constant.uses = std::move(own.used_constants);
    for (const std::string_view name : constant.uses) {
      constant.depth = std::max(constant.depth, own.definitions.constants[name].depth + 1);
    }
    if (constant.depth <= kMaxConstantDepth) return absl::OkStatus();
  }
  return ErrorAt(use, fmt::format("constants may nest at most {} levels deep", kMaxConstantDepth),
                 "write a literal here");
}

}  // namespace

absl::StatusOr<Expr> CheckTerm(const Term& term, const std::vector<Column>& columns, Scope& scope) {
  return TermChecker(columns, scope).Single(term);
}

absl::StatusOr<Expr> CheckNumber(const Term& term, const std::vector<Column>& columns,
                                 Scope& scope) {
  return TermChecker(columns, scope).Typed(term, Type::kNumber);
}

absl::StatusOr<Operand> CheckConstant(const Term& term, Scope& scope) {
  NP_ASSIGN_OR_RETURN(Operand operand, CheckArgument(term, scope));
  if (IsLiteral(operand.expr)) return operand;
  return ErrorAt(term.span,
                 fmt::format("a {} cannot stand here", operand.IsTable() ? "table" : "rate"),
                 "write a literal");
}

absl::StatusOr<Operand> CheckArgument(const Term& term, Scope& scope) {
  NP_ASSIGN_OR_RETURN(Operand operand, TermChecker({}, scope).Any(term));
  const Expr& expr = operand.expr;
  if (operand.IsTable() || IsLiteral(expr.op == Op::kRate ? expr.args[0] : expr)) return operand;
  return ErrorAt(term.span, "this is not a constant",
                 "write a literal, a set, or arithmetic that does not divide by zero");
}

absl::StatusOr<int64_t> CheckConstantBetween(const Term& term, int64_t low, int64_t high,
                                             Scope& scope) {
  NP_ASSIGN_OR_RETURN(const Expr expr, CheckNumber(term, {}, scope));
  if (IsLiteral(expr)) {
    const int64_t number = std::get<int64_t>(expr.literals[0]);
    if (low <= number && number <= high) return number;
  }
  return ErrorAt(term.span, "this is out of range",
                 fmt::format("use a number from {} to {}", low, high));
}

absl::StatusOr<Operand> UseConstant(const Span& name, Scope& scope) {
  auto& [key, constant] = *scope.definitions.constants.find(name.Text());
  if (!constant.value) NP_RETURN_IF_ERROR(Evaluate(name, constant, scope));
  NP_RETURN_IF_ERROR(scope.Charge(name, TermsIn(*constant.value) + constant.uses.size()));
  scope.used_constants.insert(key);
  scope.used_constants.insert(constant.uses.begin(), constant.uses.end());
  return *constant.value;
}

absl::Status UnknownColumn(const Span& name, const std::vector<Column>& columns,
                           std::vector<std::string> others) {
  constexpr size_t kMaxListed = 12;
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const Column& column : columns) names.push_back(column.name);
  const std::string listing =
      names.size() > kMaxListed
          ? "see the fields in docs/reference/language.md; text goes in \"quotes\""
          : fmt::format("the columns here are {}", fmt::join(names, ", "));
  if (FindField(name.Text())) {
    return ErrorAt(name, fmt::format("an earlier step dropped `{}`", name.Text()),
                   fmt::format("keep it in each `map`, `distinct` and `by`; {}", listing));
  }
  std::ranges::move(others, std::back_inserter(names));
  return ErrorAt(name, fmt::format("unknown name `{}`", name.Text()),
                 Suggest(name, names, listing));
}

Expr Folded(Expr expr) {
  const bool is_arithmetic = expr.op >= Op::kAdd && expr.op <= Op::kNegate;
  if (!is_arithmetic || !std::ranges::all_of(expr.args, IsLiteral)) return expr;
  const int64_t a = std::get<int64_t>(expr.args.front().literals[0]);
  const int64_t b = std::get<int64_t>(expr.args.back().literals[0]);
  const auto number = [](uint64_t bits) { return Expr{.literals = {static_cast<int64_t>(bits)}}; };
  const auto wrapping = static_cast<uint64_t>(a);
  if (expr.op == Op::kAdd) return number(wrapping + b);
  if (expr.op == Op::kSubtract) return number(wrapping - b);
  if (expr.op == Op::kMultiply) return number(wrapping * b);
  if (expr.op == Op::kBitAnd) return number(wrapping & b);
  if (expr.op == Op::kNegate) return number(-wrapping);
  if (expr.op == Op::kDivide && b != 0) return number(b == -1 ? -wrapping : a / b);
  if (expr.op == Op::kModulo && b != 0) return number(b == -1 ? 0 : a % b);
  return expr;
}

bool AreAlike(Type a, Type b) { return a == b || (IsIp(a) && IsIp(b)); }

std::string_view Describe(Type type) {
  constexpr std::string_view kNames[] = {"a number", "an address", "a prefix", "text"};
  return kNames[static_cast<size_t>(type)];
}

}  // namespace needlepoint::query
