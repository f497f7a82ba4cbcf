#include "reference/expression.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <bitset>
#include <functional>

#include "base/status.h"
#include "query/table.h"

namespace needlepoint::reference {
namespace {

using query::Expr;
using query::Op;

// Applies `function(operands..., row, out)` to the rows that have every operand. The others are
// absent, or false if `absent_is_false`.
template <typename Function, typename... Operands>
class Apply : public Expression {
 public:
  Apply(Type type, bool absent_is_false, Function function, Operands... operands)
      : out_(type),
        absent_is_false_(absent_is_false),
        function_(function),
        operands_(operands...) {}

  const Cells& Read(const Selection& rows) override {
    std::apply([&](const auto&... operand) { Fill(rows, operand->Read(rows)...); }, operands_);
    return out_;
  }

 private:
  void Fill(const Selection& rows, const auto&... cells) {
    for (const size_t row : rows) {
      out_.present[row] = (cells.present[row] && ...);
      if (out_.present[row]) {
        function_(cells..., row, out_);
      } else if (absent_is_false_) {
        out_.SetNumber(row, 0);
      }
    }
  }

  Cells out_;
  const bool absent_is_false_;
  const Function function_;
  const std::tuple<Operands...> operands_;
};

template <typename Function, typename... Operands>
ExpressionPtr Compute(Type type, Function function, Operands... operands) {
  return std::make_shared<Apply<Function, Operands...>>(type, false, function, operands...);
}

template <typename Member, typename Predicate>
ExpressionPtr Compare(Member member, Predicate holds, const std::vector<ExpressionPtr>& args) {
  const auto function = [=](const Cells& a, const Cells& b, size_t row, Cells& out) {
    out.numbers[row] = holds((a.*member)[row], (b.*member)[row]) ? 1 : 0;
  };
  return std::make_shared<Apply<decltype(function), ExpressionPtr, ExpressionPtr>>(
      Type::kNumber, true, function, args[0], args[1]);
}

// Unsigned, so that it wraps around.
template <typename Operation>
ExpressionPtr Arithmetic(Operation operation, const std::vector<ExpressionPtr>& args) {
  const auto function = [=](const Cells& a, const Cells& b, size_t row, Cells& out) {
    out.numbers[row] = static_cast<int64_t>(
        operation(static_cast<uint64_t>(a.numbers[row]), static_cast<uint64_t>(b.numbers[row])));
  };
  return Compute(Type::kNumber, function, args[0], args[1]);
}

// In 128 bits, where the smallest number can be divided by -1.
template <typename Operation>
ExpressionPtr Division(Operation operation, const std::vector<ExpressionPtr>& args) {
  const auto function = [=](const Cells& a, const Cells& b, size_t row, Cells& out) {
    out.present[row] = b.numbers[row] != 0;
    if (!out.present[row]) return;
    out.numbers[row] = static_cast<int64_t>(operation(__int128{a.numbers[row]}, b.numbers[row]));
  };
  return Compute(Type::kNumber, function, args[0], args[1]);
}

std::string_view LastLabels(std::string_view name, int64_t labels) {
  if (labels <= 0) return {};
  for (size_t i = name.size(); i > 0; --i) {
    if (name[i - 1] == '.' && --labels == 0) return name.substr(i);
  }
  return name;
}

// The first `bits` bits are set.
Prefix MaskOf(int64_t bits) { return Prefix::V6(~0ULL, ~0ULL).Truncated(static_cast<int>(bits)); }

ExpressionPtr Unary(const Expr& expr, const ExpressionPtr& arg) {
  const auto literal = [&](size_t i) { return std::get<int64_t>(expr.literals[i]); };
  if (expr.op == Op::kNegate) {
    const auto negate = [](const Cells& a, size_t row, Cells& out) {
      out.numbers[row] = static_cast<int64_t>(-static_cast<uint64_t>(a.numbers[row]));
    };
    return Compute(expr.type, negate, arg);
  }
  if (expr.op == Op::kLen) {
    const auto length = [](const Cells& a, size_t row, Cells& out) {
      out.numbers[row] = std::ssize(a.texts[row]);
    };
    return Compute(expr.type, length, arg);
  }
  if (expr.op == Op::kLower) {
    const auto lower = [](const Cells& a, size_t row, Cells& out) {
      out.texts[row] = absl::AsciiStrToLower(a.texts[row]);
    };
    return Compute(expr.type, lower, arg);
  }
  if (expr.op == Op::kSuffix) {
    const auto suffix = [labels = literal(0)](const Cells& a, size_t row, Cells& out) {
      out.texts[row] = LastLabels(a.texts[row], labels);
    };
    return Compute(expr.type, suffix, arg);
  }
  const auto cut = [masks = std::array{MaskOf(literal(0)), MaskOf(literal(1))}](
                       const Cells& a, size_t row, Cells& out) {
    const Prefix& whole = a.prefixes[row];
    const Prefix& mask = masks[whole.v6 ? 1 : 0];
    Prefix& part = out.prefixes[row];
    part.v6 = whole.v6;
    part.high = whole.high & mask.high;
    part.low = whole.low & mask.low;
    part.length = std::min(whole.length, mask.length);
  };
  return Compute(expr.type, cut, arg);
}

// Unlike `&&` it has no branch, which packets would make hard to predict.
bool Both(bool a, bool b) { return a & b; }

// An expression that finds its true rows directly. It is never absent.
class Condition : public Expression {
 public:
  const Cells& Read(const Selection& rows) final {
    Selection passed;
    Narrow(rows, passed);
    for (const size_t row : rows) out_.SetNumber(row, 0);
    for (const size_t row : passed) out_.numbers[row] = 1;
    return out_;
  }

 private:
  Cells out_{Type::kNumber};
};

class And : public Condition {
 public:
  explicit And(std::vector<ExpressionPtr> args) : args_(std::move(args)) {}
  void Narrow(const Selection& rows, Selection& passed) override {
    args_[0]->Narrow(rows, passed);
    for (size_t i = 1; i < args_.size() && !passed.empty(); ++i) args_[i]->Narrow(passed, passed);
  }

 private:
  const std::vector<ExpressionPtr> args_;
};

// True where `wanted` says whether any operand is: `or` if it is true, and `not` if it is false.
class Any : public Condition {
 public:
  Any(bool wanted, std::vector<ExpressionPtr> args) : wanted_(wanted), args_(std::move(args)) {}
  void Narrow(const Selection& rows, Selection& passed) override {
    std::array<bool, kChunkRows> any = {};
    Selection hits;
    for (const ExpressionPtr& arg : args_) {
      arg->Narrow(rows, hits);
      for (const size_t row : hits) any[row] = true;
    }
    passed.SelectIf(rows, [&](size_t row) { return any[row] == wanted_; });
  }

 private:
  const bool wanted_;
  const std::vector<ExpressionPtr> args_;
};

// The commonest condition: a test of one number against constants, made in a single loop.
template <typename Predicate>
class NumberTest : public Condition {
 public:
  NumberTest(ExpressionPtr arg, Predicate holds) : arg_(std::move(arg)), holds_(holds) {}
  void Narrow(const Selection& rows, Selection& passed) override {
    const Cells& cells = arg_->Read(rows);
    passed.SelectIf(
        rows, [&](size_t row) { return Both(cells.present[row], holds_(cells.numbers[row])); });
  }

 private:
  const ExpressionPtr arg_;

  const Predicate holds_;
};

template <typename Predicate>
ExpressionPtr TestNumber(const ExpressionPtr& arg, Predicate holds) {
  return std::make_shared<NumberTest<Predicate>>(arg, holds);
}

template <typename Predicate>
ExpressionPtr Comparison(const Expr& expr, Predicate holds, const Scope& scope,
                         const std::vector<ExpressionPtr>& args) {
  const Expr& left = expr.args[0];
  if (left.type == Type::kText) return Compare(&Cells::texts, holds, args);
  if (left.type != Type::kNumber) return Compare(&Cells::prefixes, holds, args);
  const std::optional<int64_t> right = ConstantOf(expr.args[1]);
  if (!right) return Compare(&Cells::numbers, holds, args);
  const auto mask = left.op == Op::kBitAnd ? ConstantOf(left.args[1]) : std::nullopt;
  return TestNumber(mask ? Bind(left.args[0], scope) : args[0],
                    [holds, mask = mask.value_or(-1), right = *right](int64_t number) {
                      return holds(number & mask, right);
                    });
}

template <typename T>
class InSet : public Condition {
 public:
  InSet(std::vector<T> Cells::*values, ExpressionPtr arg, const std::vector<Value>& members)
      : values_(values), arg_(std::move(arg)) {
    for (const Value& member : members) members_.insert(std::get<T>(member));
  }
  void Narrow(const Selection& rows, Selection& passed) override {
    const Cells& cells = arg_->Read(rows);
    passed.SelectIf(rows, [&](size_t row) {
      return cells.present[row] && members_.contains((cells.*values_)[row]);
    });
  }

 private:
  std::vector<T> Cells::*const values_;
  const ExpressionPtr arg_;
  absl::flat_hash_set<T> members_;
};

class InPrefixes : public Condition {
 public:
  InPrefixes(ExpressionPtr arg, const std::vector<Value>& members) : arg_(std::move(arg)) {
    for (const Value& member : members) {
      const auto& prefix = std::get<Prefix>(member);
      members_.push_back({prefix, MaskOf(prefix.length)});
    }
  }
  void Narrow(const Selection& rows, Selection& passed) override {
    const Cells& cells = arg_->Read(rows);
    passed.SelectIf(rows, [&](size_t row) {
      bool inside = false;
      for (const Member& member : members_) inside |= member.Contains(cells.prefixes[row]);
      return Both(inside, cells.present[row]);
    });
  }

 private:
  struct Member {
    Prefix prefix;
    Prefix mask;

    bool Contains(const Prefix& other) const {
      return (other.v6 == prefix.v6) & (other.length >= prefix.length) &
             ((other.high & mask.high) == prefix.high) & ((other.low & mask.low) == prefix.low);
    }
  };

  const ExpressionPtr arg_;
  std::vector<Member> members_;
};

ExpressionPtr NumberMembership(const ExpressionPtr& arg, const std::vector<Value>& members) {
  constexpr uint64_t kPorts = 1 << 16;
  std::bitset<kPorts + 1> is_member;  // The last stands for every other number.
  for (const Value& member : members) {
    const uint64_t number = std::get<int64_t>(member);
    if (number >= kPorts) return std::make_shared<InSet<int64_t>>(&Cells::numbers, arg, members);
    is_member[number] = true;
  }
  return TestNumber(arg,
                    [is_member](uint64_t number) { return is_member[std::min(number, +kPorts)]; });
}

ExpressionPtr Membership(const Expr& expr, const ExpressionPtr& arg) {
  if (expr.args[0].type == Type::kNumber) return NumberMembership(arg, expr.literals);
  if (expr.args[0].type == Type::kText) {
    return std::make_shared<InSet<std::string>>(&Cells::texts, arg, expr.literals);
  }
  return std::make_shared<InPrefixes>(arg, expr.literals);
}

// Whether a table has a row for the keys, or that row's value in a column.
class FromTable : public Expression {
 public:
  FromTable(Expr expr, const std::vector<ExpressionPtr>& keys)
      : expr_(std::move(expr)), key_(keys.size()), out_(expr_.type) {
    for (const ExpressionPtr& key : keys) keys_.Add(key);
    if (expr_.op == Op::kLookup)
      column_ = expr_.table->IndexOf(std::get<std::string>(expr_.literals[1]));
  }

  const Cells& Read(const Selection& rows) override {
    const std::vector<const Cells*>& keys = keys_.Read(rows);
    for (const size_t row : rows) {
      for (size_t i = 0; i < keys.size(); ++i) key_[i] = keys[i]->Get(row);
      const std::optional<uint32_t> match = expr_.table->Find(key_);
      if (column_) {
        out_.Set(row, match ? expr_.table->At(*column_, *match) : expr_.literals[2]);
      } else {
        out_.SetNumber(row, match ? 1 : 0);
      }
    }
    return out_;
  }

 private:
  const Expr expr_;
  std::optional<uint32_t> column_;
  ExpressionList keys_;
  std::vector<Value> key_;
  Cells out_;
};

ExpressionPtr Literal(const Expr& expr) {
  const auto column = std::make_shared<StoredColumn>(expr.type);
  for (size_t row = 0; row < kChunkRows; ++row) column->cells.Set(row, expr.literals[0]);
  return column;
}

bool ContainsBytes(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

}  // namespace

std::optional<int64_t> ConstantOf(const Expr& expr) {
  const auto* number = expr.op == Op::kLiteral ? std::get_if<int64_t>(&expr.literals[0]) : nullptr;
  return number != nullptr ? std::optional(*number) : std::nullopt;
}

void Expression::Narrow(const Selection& rows, Selection& passed) {
  const Cells& cells = Read(rows);
  passed.SelectIf(rows, [&](size_t row) { return cells.IsTrue(row); });
}

ExpressionPtr Bind(const Expr& expr, const Scope& scope) {
  std::vector<ExpressionPtr> args;
  for (const Expr& arg : expr.args) args.push_back(Bind(arg, scope));
  switch (expr.op) {
    case Op::kLiteral:
      return Literal(expr);
    case Op::kColumn:
      return scope.at(expr.column);
    case Op::kOr:
    case Op::kNot:
      return std::make_shared<Any>(expr.op == Op::kOr, args);
    case Op::kAnd:
      return std::make_shared<And>(args);
    case Op::kEqual:
      return Comparison(expr, std::equal_to(), scope, args);
    case Op::kNotEqual:
      return Comparison(expr, std::not_equal_to(), scope, args);
    case Op::kLess:
      return Comparison(expr, std::less(), scope, args);
    case Op::kLessEqual:
      return Comparison(expr, std::less_equal(), scope, args);
    case Op::kGreater:
      return Comparison(expr, std::greater(), scope, args);
    case Op::kGreaterEqual:
      return Comparison(expr, std::greater_equal(), scope, args);
    case Op::kIn:
      return Membership(expr, args[0]);
    case Op::kContains:
      return Compare(&Cells::texts, ContainsBytes, args);
    case Op::kAdd:
      return Arithmetic(std::plus(), args);
    case Op::kSubtract:
      return Arithmetic(std::minus(), args);
    case Op::kMultiply:
      return Arithmetic(std::multiplies(), args);
    case Op::kBitAnd:
      return Arithmetic(std::bit_and(), args);
    case Op::kDivide:
      return Division(std::divides(), args);
    case Op::kModulo:
      return Division(std::modulus(), args);
    case Op::kNegate:
    case Op::kPrefix:
    case Op::kLen:
    case Op::kSuffix:
    case Op::kLower:
      return Unary(expr, args[0]);
    case Op::kInTable:
    case Op::kLookup:
      return std::make_shared<FromTable>(expr, args);
    case Op::kRate:   // The evaluator has replaced it.
    case Op::kLeast:  // No query can be written with it.
      break;
  }
  NP_CHECK(false);
}

const std::vector<const Cells*>& ExpressionList::Read(const Selection& rows) {
  cells_.clear();
  for (const ExpressionPtr& expression : expressions_) cells_.push_back(&expression->Read(rows));
  return cells_;
}

const std::vector<const Cells*>& ExpressionList::ReadComplete(Selection& rows) {
  for (const Cells* cells : Read(rows)) {
    const auto has = [&](size_t row) { return cells->present[row]; };
    if (!std::all_of(rows.begin(), rows.end(), has)) rows.SelectIf(rows, has);
  }
  return cells_;
}

}  // namespace needlepoint::reference
