// A type-checked query: a graph of steps over bags of rows. docs/reference/language.md defines it.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/period.h"
#include "packet/value.h"
#include "query/table_ref.h"

namespace needlepoint::query {

// Numbers are stored in plans: append only.
enum class Op : uint8_t {
  kLiteral,  // literals[0]
  kColumn,   // column
  kOr,
  kAnd,
  kNot,  // An absent operand of these three is false.
  kEqual,
  kNotEqual,
  kLess,
  kLessEqual,
  kGreater,
  kGreaterEqual,  // Only numbers are ordered.
  kIn,            // args[0] equals a member of `literals`, or lies inside one that is a prefix.
  kContains,
  kAdd,  // Arithmetic wraps around at 64 bits.
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kBitAnd,
  kNegate,
  kPrefix,  // args[0] cut to literals[0] bits if IPv4, literals[1] if IPv6.
  kLen,
  kSuffix,   // The last literals[0] dot-separated labels of args[0]; all of it if it has fewer.
  kLower,    // With A to Z made small.
  kLeast,    // The smaller of two numbers. Only after splitting.
  kInTable,  // `table`, whose name is literals[0], has a row for the keys in `args`.
  kLookup,   // That row's value in the column named literals[1]; with no such row, literals[2].
  kRate,     // args[0] in the unit named literals[0]. Only until ForWindow: see rates.h.
};

// Whether it gives 1 or 0, and so is never absent.
constexpr bool IsCondition(Op op) {
  return (op >= Op::kOr && op <= Op::kContains) || op == Op::kInTable;
}

struct Expr {
  Op op = Op::kLiteral;
  Type type = Type::kNumber;
  std::string column;
  std::vector<Value> literals;
  std::vector<Expr> args;
  TableRef table;
  bool operator==(const Expr&) const = default;
};

struct Item {
  std::string name;
  Expr expr;
};

enum class Fold : uint8_t { kCount, kSum, kMin, kMax };

struct Aggregate {
  std::string name;
  Fold fold = Fold::kCount;
  Expr argument;  // The literal 1 for kCount.
};

struct Column {
  std::string name;
  Type type = Type::kNumber;
  bool is_value = false;  // Computed from an aggregate, and not grouped or joined on since.
};

// kMap, kDistinct and kReduce drop a row for which an item comes out absent, or every aggregate's
// argument does. An aggregate skips absent arguments; over none, a sum is 0 and a min or max
// absent. In a join, an absent value matches nothing.
enum class StepKind : uint8_t {
  kPackets,   // Every field is a column.
  kPrevious,  // inputs[0], one window earlier.
  kFilter,    // condition
  kMap,       // items. After splitting, also aggregates: their arguments, which may stay absent.
  kDistinct,  // items
  kReduce,    // Columns: items, then aggregates.
  kJoin,      // on. Columns: the left's, then the right's that are not joined on.
  kLeftJoin,
  kAntiJoin,
  // The `limit` rows largest in column on[0], of those that have it. Ties go to the row that is
  // smaller as a vector of Values.
  kTop,
  kLeaf,  // Only in what is left of a query after splitting: the rows of leaf number `limit`.
  kRows,  // No input. A row for each way to take one of every item's literals.
  // Keeps every row. Each column is the item of its name, which may be absent, or else the input's.
  // A `lookup` that drops rows has a filter before it.
  kLookup,
  // The rows of inputs[0] in all the windows of `reach`. After splitting it has no input, and
  // stands for the rows that the kKeep step with the same `limit` kept in those windows.
  kEarlier,
  // Only after splitting, and only at the end: the rows of both inputs. See bounds/keep.h.
  kKeep,
};

// How long before a window the earlier ones began. In nanoseconds, and after ForWindow in windows.
struct Reach {
  int64_t furthest = 0;
  int64_t nearest = 0;
};

struct Step {
  StepKind kind = StepKind::kPackets;
  std::vector<uint32_t> inputs;  // Earlier steps.
  std::vector<Column> columns;   // Of the output.
  Expr condition;
  std::vector<Item> items;
  std::vector<Aggregate> aggregates;
  std::vector<std::string> on;
  int64_t limit = 0;
  Reach reach;
};

// The items, then each aggregate's argument under its name.
std::vector<Item> ColumnsComputed(const Step& step);

// Of a kRows step.
std::vector<std::vector<Value>> ListedRows(const Step& step);

bool UsesEarlier(const std::vector<Step>& steps);

// Without the steps that `output` does not depend on.
std::vector<Step> StepsLeadingTo(uint32_t output, std::vector<Step> steps);

struct Query {
  std::string name;
  std::map<std::string, std::string> labels;
  // The last is the output, and every other leads to it. Steps carry no source positions, so two
  // queries mean the same if their steps, labels and `every` encode to the same bytes.
  std::vector<Step> steps;
  // The query's source with the constants and templates that it uses; compiles alone to this query.
  // It names its tables by their ids.
  std::string text;
  std::vector<TableRef> tables;
  Nanos every = 0;  // The length of its windows, or 0 for the cluster's.
};

}  // namespace needlepoint::query
