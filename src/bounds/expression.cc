#include "bounds/expression.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

namespace needlepoint::bounds {
namespace {

using query::Op;

constexpr int64_t kBytesReadPerWork = 16;  // One by one.
constexpr int64_t kWorkPerMember = 16;     // To sort a set.

Truth Decide(bool certainly, bool possibly) {
  if (certainly) return Truth::kTrue;
  return possibly ? Truth::kMaybe : Truth::kFalse;
}

Truth Not(Truth truth) { return Decide(truth == Truth::kFalse, truth == Truth::kMaybe); }

Bound Spanning(const std::array<Wide, 4>& corners) {
  const auto [low, high] = std::ranges::minmax(corners);
  return Wrapped(low, high);
}

Bound Divide(const Bound& a, const Bound& b, Op op) {
  const Wide low = a.low();
  const Wide high = a.high();
  if (b.IsSingle() && b.low() == 0) return {};
  const bool by_zero = b.low() <= 0 && b.high() >= 0;
  if (op == Op::kModulo) {
    if (a.IsSingle() && b.IsSingle()) return Wrapped(low % b.low(), low % b.low());
    const Wide reach = std::max(-Wide{b.low()}, Wide{b.high()}) - 1;
    return Wrapped(std::clamp(low, -reach, Wide{0}), std::clamp(high, Wide{0}, reach))
        .OrAbsent(by_zero);
  }
  if (b.low() < 0 && b.high() > 0) {
    const Wide reach = std::max(-low, high);
    return Wrapped(-reach, reach).OrAbsent();
  }
  const Wide least = b.low() == 0 ? 1 : b.low();
  const Wide greatest = b.high() == 0 ? -1 : b.high();
  return Spanning({low / least, low / greatest, high / least, high / greatest}).OrAbsent(by_zero);
}

Bound BitAnd(const Bound& a, const Bound& b) {
  if (a.IsSingle() && b.IsSingle()) return Bound::Of(a.low() & b.low());
  if (a.low() < 0 && b.low() < 0) return Bound::Any(Type::kNumber);
  return Bound::Between(0, std::min(a.low() < 0 ? kHighest : a.high(),  //
                                    b.low() < 0 ? kHighest : b.high()));
}

Bound Arithmetic(Op op, const Bound& a, const Bound& b) {
  const Wide low = a.low();
  const Wide high = a.high();
  switch (op) {
    case Op::kAdd:
      return Wrapped(low + b.low(), high + b.high());
    case Op::kSubtract:
      return Wrapped(low - b.high(), high - b.low());
    case Op::kMultiply:
      return Spanning({low * b.low(), low * b.high(), high * b.low(), high * b.high()});
    case Op::kLeast:
      return Bound::Between(std::min(a.low(), b.low()), std::min(a.high(), b.high()));
    case Op::kBitAnd:
      return BitAnd(a, b);
    default:
      return Divide(a, b, op);
  }
}

std::string LastLabels(const std::string& name, int64_t count) {
  for (size_t i = name.size(); i > 0; --i) {
    if (name[i - 1] == '.' && --count == 0) return name.substr(i);
  }
  return name;
}

Bound Unary(const query::Expr& expr, const Bound& a) {
  const auto literal = [&](size_t i) { return std::get<int64_t>(expr.literals[i]); };
  if (expr.op == Op::kNegate) return Wrapped(-Wide{a.high()}, -Wide{a.low()});
  if (expr.op == Op::kPrefix) {
    const std::optional<Prefix> whole = a.enclosing();
    if (!whole) return Bound::Any(expr.type);
    const auto bits = static_cast<int>(literal(whole->v6 ? 1 : 0));
    const Prefix cut = whole->Truncated(bits);
    return a.IsSingle() || cut.length == bits ? Bound::Of(cut) : Bound::Within(cut);
  }
  if (!a.IsSingle()) {
    return expr.op == Op::kLen ? Bound::Between(0, UINT32_MAX) : Bound::Any(expr.type);
  }
  const std::string& text = a.text();
  if (expr.op == Op::kLen) return Bound::Of(static_cast<int64_t>(text.size()));
  if (expr.op == Op::kLower) return Bound::Of(absl::AsciiStrToLower(text));
  return Bound::Of(LastLabels(text, literal(0)));
}

Truth Compare(Op op, const Bound& a, const Bound& b) {
  const bool single = a.IsSingle() && b.IsSingle();
  switch (op) {
    case Op::kEqual:
      return Decide(single && a.MayEqual(b), a.MayEqual(b));
    case Op::kNotEqual:
      return Not(Compare(Op::kEqual, a, b));
    case Op::kLess:
      return Decide(a.high() < b.low(), a.low() < b.high());
    case Op::kLessEqual:
      return Not(Compare(Op::kLess, b, a));
    case Op::kGreater:
      return Compare(Op::kLess, b, a);
    case Op::kGreaterEqual:
      return Not(Compare(Op::kLess, a, b));
    default:
      return Truth::kMaybe;
  }
}

// Skips ahead by the byte that last failed to match, so that a text which is full of one of the
// part's bytes takes no longer than another. If the work runs out, the answer means nothing.
bool Contains(std::string_view text, std::string_view part, Work& work) {
  constexpr int64_t kWorkOfFalseStart = 2;
  constexpr int64_t kBytesScannedPerWork = 256;
  if (part.empty() || !work.Spend(std::ssize(text) / kBytesScannedPerWork)) return true;
  for (size_t start = 0, anchor = 0;; ++start) {
    const size_t found = text.find(part[anchor], start + anchor);
    start = found - anchor;
    if (found == std::string_view::npos || start + part.size() > text.size()) return false;
    anchor = std::ranges::mismatch(part, text.substr(start)).in1 - part.begin();
    if (anchor == part.size()) return true;
    if (!work.Spend(kWorkOfFalseStart + static_cast<int64_t>(anchor) / kBytesReadPerWork))
      return true;
  }
}

// A comparison with an absent value is false.
Truth Needing(const Bound& operand, Truth truth) {
  return std::min(truth, Decide(!operand.MayBeAbsent(), operand.MayBePresent()));
}

}  // namespace

Bound Wrapped(Wide low, Wide high) {
  if (low != high && (low < kLowest || high > kHighest)) return Bound::Any(Type::kNumber);
  return Bound::Between(static_cast<int64_t>(low), static_cast<int64_t>(high));
}

int64_t WorkOf(const query::Expr& expr) {
  constexpr int64_t kWorkOfSearchOrText = 8;
  const bool dear = expr.op == Op::kIn || expr.op == Op::kContains || expr.op == Op::kSuffix ||
                    expr.op == Op::kLower;
  int64_t work = dear || !expr.table.empty() ? kWorkOfSearchOrText : 1;
  for (const query::Expr& arg : expr.args) work += WorkOf(arg);
  return work;
}

Expression::Expression(const query::Expr& expr, const Relation& input, Work& work)
    : expr_(&expr), work_(&work) {
  if (expr.op == Op::kColumn) column_ = input.IndexOf(expr.column);
  if (expr.op == Op::kLiteral) literal_ = Bound::Of(expr.literals[0]);
  if (expr.op == Op::kLookup) {
    looked_up_ = expr.table->IndexOf(std::get<std::string>(expr.literals[1]));
    literal_ = Bound::Of(expr.literals[2]);
  }
  if (expr.op == Op::kIn) {
    work.Spend(kWorkPerMember * std::ssize(expr.literals));
    members_.emplace(expr.literals);
  }
  for (const query::Expr& arg : expr.args) args_.emplace_back(arg, input, work);
}

TableMatches Expression::MatchesOf(const Row& row) const {
  Cells keys;
  for (const Expression& arg : args_) keys.push_back(arg.Evaluate(row));
  return {*expr_->table, keys};
}

Bound Expression::Compute(const Row& row) const {
  if (expr_->op == Op::kLiteral) return literal_;
  if (expr_->op == Op::kLookup) return MatchesOf(row).ValueOf(looked_up_, literal_, *work_);
  if (IsCondition(expr_->op)) {
    const Truth truth = Test(row);
    return Bound::Between(truth == Truth::kTrue ? 1 : 0, truth == Truth::kFalse ? 0 : 1);
  }
  const Bound a = args_[0].Evaluate(row);
  if (!a.MayBePresent()) return {};
  if (a.IsText() && expr_->op != Op::kLen) work_->Spend(std::ssize(a.text()) / kBytesReadPerWork);
  if (args_.size() == 1) return Unary(*expr_, a).OrAbsent(a.MayBeAbsent());
  const Bound b = args_[1].Evaluate(row);
  if (!b.MayBePresent()) return {};
  Bound outcome = Arithmetic(expr_->op, a, b);
  outcome.AllowAbsent(a.MayBeAbsent() || b.MayBeAbsent());
  return outcome;
}

Truth Expression::Test(const Row& row) const {
  const Op op = expr_->op;
  if (!IsCondition(op)) {
    const Bound number = Evaluate(row);
    return Needing(number, Compare(Op::kNotEqual, number, Bound::Between(0, 0)));
  }
  if (op == Op::kInTable) return MatchesOf(row).Exist();
  if (op == Op::kNot) return Not(args_[0].Test(row));
  if (op == Op::kAnd || op == Op::kOr) {
    const Truth decisive = op == Op::kOr ? Truth::kTrue : Truth::kFalse;
    Truth truth = Not(decisive);
    for (const Expression& arg : args_) {
      const Truth next = arg.Test(row);
      if (next == decisive) return decisive;
      if (next == Truth::kMaybe) truth = next;
    }
    return truth;
  }
  const Bound a = args_[0].Evaluate(row);
  if (op == Op::kIn) return Needing(a, members_->Has(a));
  const Bound b = args_[1].Evaluate(row);
  if (!a.MayBePresent() || !b.MayBePresent()) return Truth::kFalse;
  const bool searches = op == Op::kContains && a.IsSingle() && b.IsSingle();
  const Truth truth =
      searches ? Decide(Contains(a.text(), b.text(), *work_), false) : Compare(op, a, b);
  return Needing(a, Needing(b, truth));
}

bool Expression::Narrow(Row& row, const ColumnSet& kept) const {
  const Op op = expr_->op;
  if (op == Op::kAnd) {
    const bool first = args_[0].Narrow(row, kept);
    return args_[1].Narrow(row, kept) || first;
  }
  if (op < Op::kLess || op > Op::kGreaterEqual) return false;
  const bool ascending = op == Op::kLess || op == Op::kLessEqual;
  const Expression& lesser = args_[ascending ? 0 : 1];
  const Expression& greater = args_[ascending ? 1 : 0];
  const Bound a = lesser.Evaluate(row);
  const Bound b = greater.Evaluate(row);
  const int gap = op == Op::kLess || op == Op::kGreater ? 1 : 0;
  if (!a.MayBePresent() || !b.MayBePresent() || Wide{a.low()} + gap > b.high()) return false;
  const auto cut = [&](const Expression& side, int64_t low, int64_t high) {
    if (side.column_ && std::ranges::count(kept, *side.column_) == 0) {
      row.cells[*side.column_] = Bound::Between(low, high);
    }
  };
  cut(lesser, a.low(), std::min(a.high(), b.high() - gap));
  cut(greater, std::max(b.low(), a.low() + gap), b.high());
  return true;
}

}  // namespace needlepoint::bounds
