#include "split/row_bounds.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "bounds/expression.h"
#include "split/chain.h"

namespace needlepoint::split {
namespace {

using query::Expr;
using query::Op;
using query::StepKind;

// What a row must pass, in terms of the leaf's columns. Empty if a step looks at several rows.
std::vector<Expr> TestsOfLeaf(const std::vector<query::Step>& steps) {
  Bindings columns;
  std::vector<Expr> tests;
  for (const query::Step& step : std::span(steps).subspan(1)) {
    if (step.kind == StepKind::kFilter) {
      tests.push_back(Substitute(step.condition, columns));
      if (CountNodes(tests.back()) > kMaxInlinedNodes) return {};
      continue;
    }
    if (step.kind != StepKind::kMap && step.kind != StepKind::kLookup) return {};
    const Bindings before = columns;
    for (const auto& [name, expr] : query::ColumnsComputed(step)) {
      columns[name] = Substitute(expr, before);
      if (CountNodes(columns[name]) > kMaxInlinedNodes) return {};
    }
  }
  return tests;
}

// Those of an address that is a column of the leaf.
void CollectLookups(const Expr& expr, std::vector<const Expr*>& lookups) {
  if (expr.op == Op::kLookup && expr.args.size() == 1 && expr.args[0].op == Op::kColumn &&
      std::holds_alternative<Prefix>(expr.table->columns()[0].values.back())) {
    lookups.push_back(&expr);
  }
  for (const Expr& arg : expr.args) CollectLookups(arg, lookups);
}

// By row: a small number, which two rows share if they agree in these columns.
std::vector<uint32_t> KindsOfRows(const query::Table& table, std::span<const uint32_t> columns) {
  if (columns.empty()) return std::vector<uint32_t>(table.size());
  std::vector<uint32_t> kinds = table.columns()[columns[0]].codes;
  for (const uint32_t column : columns.subspan(1)) {
    absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> known;
    for (uint32_t row = 0; row < kinds.size(); ++row) {
      kinds[row] = known.try_emplace({kinds[row], table.columns()[column].codes[row]}, known.size())
                       .first->second;
    }
  }
  return kinds;
}

// Tests any key of the leaf, with the values of one row of the table in place of the lookups.
class RowProber {
 public:
  RowProber(const bounds::SplitQuery& query, std::vector<Expr> tests, const Expr& lookup)
      : table_(*lookup.table),
        leaf_(std::move(bounds::UnknownLeaves(query)[0])),
        tests_(std::move(tests)) {
    for (Expr& test : tests_) TakeOutUses(lookup, test);
    leaf_.rows[0].cells.resize(leaf_.columns.size());
    for (const Expr& test : tests_) expressions_.emplace_back(test, leaf_, work_);
  }

  // Rows that agree in the columns which the tests use are tried once.
  std::vector<int64_t> BoundsOfRows(uint32_t measure_column) {
    std::vector<uint32_t> columns;
    for (const Use& use : uses_) {
      if (use.column && std::ranges::count(columns, *use.column) == 0)
        columns.push_back(*use.column);
    }
    const std::vector<uint32_t> kinds = KindsOfRows(table_, columns);
    std::vector<std::optional<uint32_t>> examples;
    for (uint32_t row = 0; row < kinds.size(); ++row) {
      if (kinds[row] >= examples.size()) examples.resize(kinds[row] + 1);
      examples[kinds[row]] = row;
    }
    std::vector<int64_t> by_kind(examples.size());
    for (size_t kind = 0; kind < examples.size(); ++kind) {
      if (examples[kind]) by_kind[kind] = BoundOf(examples[kind], measure_column);
    }
    std::vector<int64_t> bounds(kinds.size());
    std::ranges::transform(kinds, bounds.begin(), [&](uint32_t kind) { return by_kind[kind]; });
    return bounds;
  }

  // With no row, for the keys that match none.
  int64_t BoundOf(std::optional<uint32_t> row, uint32_t measure_column) {
    bounds::Cells& cells = leaf_.rows[0].cells;
    std::ranges::transform(uses_, cells.end() - std::ssize(uses_), [&](const Use& use) {
      if (!row) return bounds::Bound::Of(use.unmatched);
      return use.column ? bounds::Bound::Of(table_.At(*use.column, *row))
                        : bounds::Bound::Between(1, 1);
    });
    const bounds::Bound any = cells[measure_column];
    // As a rule, bounds are in proportion to one of the row's numbers.
    const auto number = std::ranges::find_if(uses_, [&](const Use& use) {
      return row && use.column && std::holds_alternative<int64_t>(table_.At(*use.column, *row));
    });
    const auto unit = static_cast<double>(
        number != uses_.end() ? std::get<int64_t>(table_.At(*number->column, *row)) : 0);
    const int64_t bound = LargestThatFails(cells[measure_column], unit * bound_per_unit_);
    if (unit > 0 && bound > 0 && bound != kNeverPasses)
      bound_per_unit_ = static_cast<double>(bound) / unit;
    cells[measure_column] = any;
    return bound;
  }

 private:
  struct Use {
    std::optional<uint32_t> column;  // None for the test for a match.
    Value unmatched;
  };

  // Makes each a further column of the leaf.
  void TakeOutUses(const Expr& lookup, Expr& expr) {
    if (expr.table != lookup.table || expr.args != lookup.args) {
      for (Expr& arg : expr.args) TakeOutUses(lookup, arg);
      return;
    }
    uses_.push_back(
        expr.op == Op::kLookup
            ? Use{table_.IndexOf(std::get<std::string>(expr.literals[1])), expr.literals[2]}
            : Use{.unmatched = int64_t{0}});
    leaf_.columns.push_back({std::to_string(uses_.size()), expr.type});
    expr = ColumnExpr(leaf_.columns.back().name, expr.type);
  }

  int64_t LargestThatFails(bounds::Bound& measure, double guess) {
    const int64_t least = measure.low();
    const auto fails = [&](int64_t most) {
      measure = bounds::Bound::Between(least, most);
      work_ = {};
      return std::ranges::any_of(expressions_, [&](const bounds::Expression& test) {
        return test.Test(leaf_.rows[0]) == bounds::Truth::kFalse;
      });
    };
    int64_t high = measure.high();
    if (guess >= 1 && guess < static_cast<double>(high) / 2) {
      if (const int64_t near = std::llround(guess); fails(near) && !fails(near + 1)) return near;
    }
    if (fails(high)) return kNeverPasses;
    int64_t low = 1;
    if (!fails(low)) return -1;
    while (high - low > 1) {
      const int64_t middle = low + std::min(low, (high - low) / 2);
      (fails(middle) ? low : high) = middle;
    }
    return low;
  }

  const query::Table& table_;
  bounds::Relation leaf_;
  std::vector<Expr> tests_;
  std::vector<Use> uses_;
  bounds::Work work_;
  std::vector<bounds::Expression> expressions_;
  double bound_per_unit_ = 0;  // In the last row.
};

}  // namespace

std::optional<RowBounds> FindRowBounds(const Split& split) {
  const bounds::SplitQuery& query = split.query;
  const bounds::Leaf& leaf = query.leaves[0];
  const program::Table& shape = split.sources[0].shape;
  if (query.leaves.size() > 1 || leaf.bag || leaf.lag > 0 || !leaf.origins.empty() ||
      query::UsesEarlier(query.steps))
    return std::nullopt;
  const std::vector<Expr> tests = TestsOfLeaf(query.steps);
  std::vector<const Expr*> lookups;
  for (const Expr& test : tests) CollectLookups(test, lookups);
  const std::vector<query::Column>& columns = query.steps[0].columns;
  for (const Expr* lookup : lookups) {
    const uint32_t key =
        std::ranges::find(columns, lookup->args[0].column, &query::Column::name) - columns.begin();
    for (size_t measure = 0;
         key < leaf.key_count && measure < std::min<size_t>(shape.measures.size(), UINT8_MAX);
         ++measure) {
      if (!program::Adds(shape.measures[measure])) continue;
      RowProber prober(query, tests, *lookup);
      RowBounds found{lookup->table, key, static_cast<uint8_t>(measure)};
      found.unmatched = prober.BoundOf(std::nullopt, leaf.key_count + measure);
      found.bounds = prober.BoundsOfRows(leaf.key_count + measure);
      const auto is_threshold = [](int64_t bound) { return bound > 0 && bound != kNeverPasses; };
      if (std::ranges::any_of(found.bounds, is_threshold)) return found;
    }
  }
  return std::nullopt;
}

}  // namespace needlepoint::split
