// Expressions, evaluated for a chunk of rows at a time.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/query.h"
#include "reference/cells.h"

namespace needlepoint::reference {

// A value for each row of the current chunk. Not thread-safe: each thread builds its own.
class Expression {
 public:
  virtual ~Expression() = default;

  // Valid for the selected rows, until the next chunk.
  virtual const Cells& Read(const Selection& rows) = 0;

  // Selects the rows for which the value is true. `passed` may be `rows`.
  virtual void Narrow(const Selection& rows, Selection& passed);
};

using ExpressionPtr = std::shared_ptr<Expression>;

// The columns of a chunk, by name.
using Scope = std::map<std::string, ExpressionPtr, std::less<>>;

// A column that its owner fills.
struct StoredColumn : Expression {
  explicit StoredColumn(Type type) : cells(type) {}
  const Cells& Read(const Selection& /*rows*/) override { return cells; }
  Cells cells;
};

// The number, if the expression is a literal one.
std::optional<int64_t> ConstantOf(const query::Expr& expr);

ExpressionPtr Bind(const query::Expr& expr, const Scope& scope);

// Expressions that are read together.
class ExpressionList {
 public:
  void Add(ExpressionPtr expression) { expressions_.push_back(std::move(expression)); }

  const std::vector<const Cells*>& Read(const Selection& rows);

  // Also drops from `rows` each row that lacks any of the values.
  const std::vector<const Cells*>& ReadComplete(Selection& rows);

 private:
  std::vector<ExpressionPtr> expressions_;
  std::vector<const Cells*> cells_;
};

}  // namespace needlepoint::reference
