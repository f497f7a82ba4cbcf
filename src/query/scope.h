// What names mean while one query is checked, and how much it has expanded.
#pragma once

#include <map>
#include <set>
#include <string_view>

#include "query/syntax.h"

namespace needlepoint::query {

// A checked expression, or a set, whose members are in `expr.literals`.
struct Operand {
  Expr expr;
  bool is_set = false;
  bool looks_like_range = false;  // A subtraction such as `1-1024`.

  // A table counts as a set.
  bool IsTable() const { return is_set && expr.op == Op::kInTable; }
};

// What all the files of one compilation share.
struct Definitions {
  struct Constant {
    const syntax::Constant* syntax = nullptr;
    std::string text;                          // For the text of a query that uses it.
    std::optional<Operand> value;              // Worked out on first use.
    std::map<std::string, std::string> notes;  // Of a table: see ParsedTable.
    std::set<std::string_view> uses;
    int depth = 1;  // Of the chain of constants that define it.
    bool in_progress = false;
  };
  std::map<std::string_view, Constant> constants;  // And tables.
  std::map<std::string_view, const syntax::Template*> templates;
  size_t terms = 0;
};

struct Scope {
  Definitions& definitions;
  std::map<std::string_view, Operand> parameters;
  std::set<std::string_view> used_constants;  // Directly or not.
  size_t terms = 0;
  int constants_in_progress = 0;

  // Counts expansion against the limits on terms.
  absl::Status Charge(const Span& where, size_t count);
};

template <typename Map>
std::vector<std::string> NamesIn(const Map& map) {
  std::vector<std::string> names;
  names.reserve(map.size());
  for (const auto& [name, value] : map) names.emplace_back(name);
  return names;
}

}  // namespace needlepoint::query
