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

// A number that can be read straight from the current batch.
struct HeaderNumber {
  Field field;
  const PacketBatch* const* batch;
};

// A value for each row of the current chunk. Not thread-safe: each thread builds its own.
class Expression {
 public:
  virtual ~Expression() = default;

  // Valid for the selected rows, until the next chunk.
  virtual const Cells& Read(const Selection& rows) = 0;

  // Selects the rows for which the value is true. `passed` may be `rows`.
  virtual void Narrow(const Selection& rows, Selection& passed);

  virtual std::optional<HeaderNumber> AsHeaderNumber() const { return std::nullopt; }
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
