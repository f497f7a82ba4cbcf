// Checks the declarations of tables, and their uses.
#pragma once

#include "query/parse_table.h"
#include "query/scope.h"

namespace needlepoint::query {

// Reads the tables of one compilation, each file once.
class TableReader {
 public:
  // A table's name stands for its test with no keys yet: see Operand::IsTable.
  absl::StatusOr<Definitions::Constant> Declare(const syntax::Constant& declaration);

 private:
  absl::StatusOr<ParsedTable> Read(const syntax::Constant& declaration,
                                   const std::vector<std::string>& keys);

  std::map<std::pair<std::string_view, std::vector<std::string>>, ParsedTable> parsed_;
  size_t memory_ = 0;
  size_t bytes_ = 0;
};

// Whether the table has a row for these keys.
absl::StatusOr<Expr> CheckMatch(const Span& where, const Operand& table, std::vector<Expr> keys);

// A column for each of the table's others. With `zeros`, numbers are 0 where there is no match.
std::vector<Item> LookedUpItems(const Expr& match, bool zeros);

// The name of a table that has no rows, and so leaves the output with none. Or else "".
std::string TableThatSilences(const std::vector<Step>& steps);

}  // namespace needlepoint::query
