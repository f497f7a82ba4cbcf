// How operators, functions and aggregates are written.
#pragma once

#include <array>
#include <string_view>

#include "query/query.h"

namespace needlepoint::query {

// Loosest first.
enum class Binding : uint8_t { kOr, kAnd, kNot, kComparison, kSum, kProduct, kNegate, kPrimary };

constexpr Binding Tighter(Binding binding) {
  return static_cast<Binding>(static_cast<int>(binding) + 1);
}

struct Spelling {
  Op op;
  std::string_view text;
  Binding binding;  // Functions are kPrimary.
};

inline constexpr auto kSpellings = std::to_array<Spelling>({
    {Op::kOr, "or", Binding::kOr},
    {Op::kAnd, "and", Binding::kAnd},
    {Op::kNot, "not", Binding::kNot},
    {Op::kEqual, "==", Binding::kComparison},
    {Op::kNotEqual, "!=", Binding::kComparison},
    {Op::kLess, "<", Binding::kComparison},
    {Op::kLessEqual, "<=", Binding::kComparison},
    {Op::kGreater, ">", Binding::kComparison},
    {Op::kGreaterEqual, ">=", Binding::kComparison},
    {Op::kIn, "in", Binding::kComparison},
    {Op::kContains, "contains", Binding::kComparison},
    {Op::kAdd, "+", Binding::kSum},
    {Op::kSubtract, "-", Binding::kSum},
    {Op::kMultiply, "*", Binding::kProduct},
    {Op::kDivide, "/", Binding::kProduct},
    {Op::kModulo, "%", Binding::kProduct},
    {Op::kBitAnd, "&", Binding::kProduct},
    {Op::kNegate, "-", Binding::kNegate},
    {Op::kPrefix, "prefix", Binding::kPrimary},
    {Op::kLen, "len", Binding::kPrimary},
    {Op::kLower, "lower", Binding::kPrimary},
    {Op::kSuffix, "suffix", Binding::kPrimary},
});

constexpr Spelling Spell(Op op) {
  if (op == Op::kLeast) return {op, "least", Binding::kPrimary};
  if (op == Op::kInTable) return {op, "in", Binding::kComparison};
  if (op == Op::kRate) return {op, "", Binding::kNegate};
  for (const Spelling& spelling : kSpellings) {
    if (spelling.op == op) return spelling;
  }
  return {op, "", Binding::kPrimary};
}

// In the order of Fold.
inline constexpr std::array<std::string_view, 4> kFoldNames = {"count", "sum", "min", "max"};

}  // namespace needlepoint::query
