#include "rival_input.h"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/file.h"
#include "query/result.h"

namespace needlepoint {
namespace {

using nlohmann::json;

// In the order of their enums.
constexpr std::array kOps = {"literal", "column", "or", "and",    "not",      "=",   "<>",    "<",
                             "<=",      ">",      ">=", "in",     "contains", "+",   "-",     "*",
                             "/",       "%",      "&",  "negate", "prefix",   "len", "suffix"};
constexpr std::array kFolds = {"count", "sum", "min", "max"};
constexpr std::array kSteps = {"packets", "previous",  "filter",    "map", "distinct", "reduce",
                               "join",    "left join", "anti join", "top", "leaf"};
static_assert(kOps.size() == static_cast<size_t>(query::Op::kSuffix) + 1);
static_assert(kSteps.size() == static_cast<size_t>(query::StepKind::kLeaf) + 1);

json ExprAsJson(const query::Expr& expr) {
  json literals = json::array();
  for (const Value& value : expr.literals) {
    const auto* number = std::get_if<int64_t>(&value);
    literals.push_back(number ? json(*number) : json(query::FormatValue(value, Type::kPrefix)));
  }
  json args = json::array();
  for (const query::Expr& arg : expr.args) args.push_back(ExprAsJson(arg));
  return {{"op", kOps.at(static_cast<size_t>(expr.op))},
          {"column", expr.column},
          {"literals", literals},
          {"args", args}};
}

json StepAsJson(const query::Step& step) {
  json columns = json::array();
  json items = json::array();
  json aggregates = json::array();
  for (const query::Column& column : step.columns) columns.push_back(column.name);
  for (const query::Item& item : step.items) items.push_back(ExprAsJson(item.expr));
  for (const query::Aggregate& aggregate : step.aggregates) {
    aggregates.push_back({{"fold", kFolds.at(static_cast<size_t>(aggregate.fold))},
                          {"argument", ExprAsJson(aggregate.argument)}});
  }
  return {{"kind", kSteps.at(static_cast<size_t>(step.kind))},
          {"inputs", step.inputs},
          {"columns", columns},
          {"condition", ExprAsJson(step.condition)},
          {"items", items},
          {"aggregates", aggregates},
          {"on", step.on}};
}

void CollectFields(const query::Expr& expr, std::set<Field>& fields) {
  if (const auto field = FindField(expr.column)) fields.insert(*field);
  for (const query::Expr& arg : expr.args) CollectFields(arg, fields);
}

std::set<Field> FieldsRead(const std::vector<query::Query>& queries) {
  std::set<Field> fields;
  for (const query::Query& query : queries) {
    for (const query::Step& step : query.steps) {
      CollectFields(step.condition, fields);
      for (const query::Item& item : step.items) CollectFields(item.expr, fields);
      for (const query::Aggregate& each : step.aggregates) CollectFields(each.argument, fields);
    }
  }
  return fields;
}

std::string CsvCell(Value value) {
  if (const auto* number = std::get_if<int64_t>(&value)) return fmt::to_string(*number);
  if (const auto* address = std::get_if<Prefix>(&value)) {
    return address->v6 ? fmt::to_string(__uint128_t{address->high} << 64 | address->low)
                       : fmt::to_string(address->high >> 32);
  }
  if (IsAbsent(value)) return "";
  // This keeps the length, and every word that a stock query looks for.
  auto& text = std::get<std::string>(value);
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~' || c == ','; }, '?');
  return std::move(text);
}

}  // namespace

absl::Status WritePacketsAsCsv(const std::vector<PacketBatch>& batches, const Topology& topology,
                               const std::vector<query::Query>& queries,
                               const std::filesystem::path& file) {
  const std::set<Field> fields = FieldsRead(queries);
  std::ofstream out(file);
  const auto write_line = [&](const auto& cell_of) {
    std::string line;
    for (const Field field : fields) (line += cell_of(field)) += ',';
    line.back() = '\n';
    out << line;
  };
  write_line([](Field field) { return Info(field).name; });
  for (const PacketBatch& batch : batches) {
    for (uint32_t i = 0; i < batch.size; ++i) {
      write_line([&](Field field) { return CsvCell(ReadField(field, batch, i, topology)); });
    }
  }
  return out.flush() ? absl::OkStatus() : SystemError("cannot write " + file.string());
}

json QueryAsJson(const query::Query& query) {
  json steps = json::array();
  for (const query::Step& step : query.steps) steps.push_back(StepAsJson(step));
  return steps;
}

}  // namespace needlepoint
