// Rewriting and recognising expressions over packet fields.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "program/program.h"
#include "query/query.h"

namespace needlepoint::split {

using Names = std::set<std::string>;
using Bindings = std::map<std::string, query::Expr>;

query::Expr ColumnExpr(std::string name, Type type);
query::Expr NumberExpr(int64_t value);
query::Expr Apply(query::Op op, query::Expr left, query::Expr right);

// Their `or`. There must be one.
query::Expr AnyOf(std::span<const query::Expr> conditions);

// A condition that holds unless `expr` is absent.
inline query::Expr IsPresent(const query::Expr& expr) {
  return Apply(query::Op::kEqual, expr, expr);
}

// Whether it is 1 or 0, and so never absent.
bool IsCondition(const query::Expr& expr);

void CollectColumns(const query::Expr& expr, Names& names);
void CollectConjuncts(const query::Expr& expr, std::vector<query::Expr>& conjuncts);

bool ReadsOnly(const query::Expr& expr, const std::vector<std::string>& columns);

// Whether it can be absent though all its columns are present.
bool MayGiveNothing(const query::Expr& expr);

Bindings BindingsOf(const std::vector<query::Item>& items);

// Columns without a binding stay as they are.
query::Expr Substitute(const query::Expr& expr, const Bindings& bindings);
size_t CountNodes(const query::Expr& expr);

// The rest need an expression whose columns are all fields.

// A shallow field, masked, shifted or cut to a prefix.
std::optional<program::Operand> AsOperand(const query::Expr& expr);

// The same expression over columns that are named after operands, which it adds to `operands`. They
// keep as few bits as it can tell will do. None if it reads a deep field.
std::optional<query::Expr> OverOperands(const query::Expr& expr,
                                        std::set<program::Operand>& operands);

struct Linear {
  std::map<program::Operand, int64_t> factors;
  int64_t constant = 0;
};
std::optional<Linear> AsLinear(const query::Expr& expr);

Type TypeOf(const program::Operand& operand);
std::string NameOf(const program::Operand& operand);
std::string NameOf(const program::Measure& measure);

}  // namespace needlepoint::split
