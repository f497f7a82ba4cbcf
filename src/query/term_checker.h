// Resolves the names in expressions, checks their types and inlines constants.
#pragma once

#include "query/scope.h"

namespace needlepoint::query {

// Any value that is not a set.
absl::StatusOr<Expr> CheckTerm(const syntax::Term& term, const std::vector<Column>& columns,
                               Scope& scope);
absl::StatusOr<Expr> CheckNumber(const syntax::Term& term, const std::vector<Column>& columns,
                                 Scope& scope);

// A literal or a set, once constants are inlined.
absl::StatusOr<Operand> CheckConstant(const syntax::Term& term, Scope& scope);
// The same, or a table, or a literal's rate.
absl::StatusOr<Operand> CheckArgument(const syntax::Term& term, Scope& scope);
absl::StatusOr<int64_t> CheckConstantBetween(const syntax::Term& term, int64_t low, int64_t high,
                                             Scope& scope);

// The value of the constant that `name` refers to, which must be defined.
absl::StatusOr<Operand> UseConstant(const Span& name, Scope& scope);

// `others` are further names that the user may have meant.
absl::Status UnknownColumn(const Span& name, const std::vector<Column>& columns,
                           std::vector<std::string> others = {});

// Works out arithmetic on literals, so that a threshold such as `4 * n` is a plain number.
Expr Folded(Expr expr);

// Whether one can be `in` a set of the other.
bool AreAlike(Type a, Type b);

// "a number", "an address" and so on.
std::string_view Describe(Type type);

}  // namespace needlepoint::query
