#include "query/table_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/limits.h"
#include "query/term_checker.h"

namespace needlepoint::query {
namespace {

std::vector<std::string> KeyNamesOf(const Table& table) {
  std::vector<std::string> names;
  names.reserve(table.key_count());
  for (uint32_t i = 0; i < table.key_count(); ++i) names.push_back(table.columns()[i].name);
  return names;
}

absl::StatusOr<ParsedTable> FindStoredTable(const syntax::Term& id,
                                            const std::vector<std::string>& keys) {
  TableRef table = TableRef::Find(std::get<std::string>(id.value));
  if (table.empty()) {
    return ErrorAt(id.span, "only a cluster that has lately used this table knows it by its hash",
                   "write the path of its CSV file here");
  }
  if (KeyNamesOf(*table) != keys) {
    return ErrorAt(id.span,
                   fmt::format("this table was stored by {}", fmt::join(KeyNamesOf(*table), ", ")),
                   "to give it other keys, write the path of its CSV file here");
  }
  return ParsedTable{std::move(table)};
}

std::string EmptyTableRequiredBy(const Expr& test) {
  if (test.op == Op::kInTable && test.table->size() == 0)
    return std::get<std::string>(test.literals[0]);
  if (test.op != Op::kAnd && test.op != Op::kOr) return "";
  const auto [least, most] =
      std::minmax({EmptyTableRequiredBy(test.args[0]), EmptyTableRequiredBy(test.args[1])});
  return test.op == Op::kAnd ? most : least;
}

}  // namespace

absl::StatusOr<ParsedTable> TableReader::Read(const syntax::Constant& declaration,
                                              const std::vector<std::string>& keys) {
  const Span& where = declaration.term.span;
  const auto& written = std::get<std::string>(declaration.term.value);
  if (written.starts_with(kTableIdPrefix)) return FindStoredTable(declaration.term, keys);
  const std::string path = PathOfTable(*where.file, written);
  if (!where.file->tables || !where.file->tables->contains(path)) {
    return ErrorAt(where, "this file did not come with the query",
                   "use `needlepoint query add`, or send its text in the request's `tables`");
  }
  const std::string& text = *where.file->tables->at(path);
  const auto [parsed, is_new] = parsed_.try_emplace({text, keys});
  if (is_new) {
    bytes_ += text.size();
    NP_RETURN_IF_ERROR(CheckTableSize(path, bytes_));
    NP_ASSIGN_OR_RETURN(parsed->second, ParseTable(path, text, keys, memory_));
    memory_ += parsed->second.table->BytesInMemory();
  }
  return parsed->second;
}

absl::StatusOr<Definitions::Constant> TableReader::Declare(const syntax::Constant& declaration) {
  std::vector<std::string> keys;
  for (const Span& key : declaration.table_keys) {
    if (std::ranges::count(keys, key.Text()) > 0) {
      return ErrorAt(key, "this key is named twice", "remove one");
    }
    keys.emplace_back(key.Text());
  }
  NP_ASSIGN_OR_RETURN(ParsedTable parsed, Read(declaration, keys));
  const std::string name(declaration.name.Text());
  return Definitions::Constant{
      .syntax = &declaration,
      .text = fmt::format("table {} from \"{}\" by {};", name, parsed.table.id(),
                          fmt::join(keys, ", ")),
      .value = Operand{.expr = {.op = Op::kInTable, .literals = {name}, .table = parsed.table},
                       .is_set = true},
      .notes = std::move(parsed.notes)};
}

absl::StatusOr<Expr> CheckMatch(const Span& where, const Operand& table, std::vector<Expr> keys) {
  const Table& rows = *table.expr.table;
  const auto& name = std::get<std::string>(table.expr.literals[0]);
  if (keys.size() != rows.key_count()) {
    return ErrorAt(where,
                   fmt::format("`{}` is keyed by {}", name, fmt::join(KeyNamesOf(rows), ", ")),
                   fmt::format("write `lookup {} on` a column for each key, in that order", name));
  }
  // A table with no rows shows no types.
  for (size_t i = 0; i < keys.size() && rows.size() > 0; ++i) {
    const TableColumn& key = rows.columns()[i];
    if (AreAlike(keys[i].type, key.type)) continue;
    return ErrorAt(where,
                   fmt::format("the key `{}` of `{}` is {}, and cannot match {}", key.name, name,
                               Describe(key.type), Describe(keys[i].type)),
                   "match it with a column of its own type");
  }
  Expr match = table.expr;
  match.args = std::move(keys);
  return match;
}

std::string TableThatSilences(const std::vector<Step>& steps) {
  std::vector<std::string> causes;  // By step.
  for (const Step& step : steps) {
    std::string cause = EmptyTableRequiredBy(step.condition);
    if (cause.empty() && !step.inputs.empty()) cause = causes[step.inputs[0]];
    if (cause.empty() && step.kind == StepKind::kJoin) cause = causes[step.inputs[1]];
    causes.push_back(std::move(cause));
  }
  return causes.back();
}

std::vector<Item> LookedUpItems(const Expr& match, bool zeros) {
  std::vector<Item> items;
  for (const TableColumn& column : match.table->other_columns()) {
    const Value unmatched = zeros && column.type == Type::kNumber ? Value(int64_t{0}) : Value();
    items.push_back({column.name,
                     {.op = Op::kLookup,
                      .type = column.type,
                      .literals = {match.literals[0], column.name, unmatched},
                      .args = match.args,
                      .table = match.table}});
  }
  return items;
}

}  // namespace needlepoint::query
