#include "query/alert_grouping.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/suggest.h"
#include "query/result.h"

namespace needlepoint::query {
namespace {

absl::StatusOr<GroupColumn> ParseGroupColumn(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '/');
  GroupColumn column{std::string(absl::StripAsciiWhitespace(parts[0]))};
  if (parts.size() == 1) return column;
  auto& [v4, v6] = column.lengths.emplace();
  if (parts.size() > 3 || !absl::SimpleAtoi(parts[1], &v4) ||
      !absl::SimpleAtoi(parts.back(), &v6) || std::min(v4, v6) < 0 || v6 > 128 ||
      ((parts.size() == 3 || column.name.starts_with("ip.")) && v4 > 32)) {
    return BadInput("a prefix has 0 to 32 bits in IPv4, and 0 to 128 in IPv6");
  }
  if (parts.size() == 2 && column.name.starts_with("net.")) {
    return BadInput("a `net` column needs a length for each IP version");
  }
  return column;
}

// Whether that column of the last step is made from a `net` field.
bool HasBothIpVersions(const std::vector<Step>& steps, const std::string& name) {
  std::vector<std::set<std::string>> of_step;
  for (const Step& step : steps) {
    std::set<std::string> columns;
    for (const Column& column : step.columns) {
      const auto item = std::ranges::find(step.items, column.name, &Item::name);
      const Expr* from = item == step.items.end() ? nullptr : &item->expr;
      while (from != nullptr && from->op == Op::kPrefix) from = from->args.data();
      const std::string& source = from == nullptr ? column.name : from->column;
      const auto input = std::ranges::find_if(step.inputs, [&](uint32_t index) {
        return std::ranges::count(steps[index].columns, source, &Column::name) > 0;
      });
      if (input == step.inputs.end() ? source.starts_with("net.")
                                     : of_step[*input].contains(source))
        columns.insert(column.name);
    }
    of_step.push_back(std::move(columns));
  }
  return of_step.back().contains(name);
}

}  // namespace

absl::StatusOr<Grouping> ParseGrouping(std::string_view text) {
  Grouping grouping;
  const std::vector<std::string> items =
      absl::StrSplit(std::string(text), ',', absl::SkipWhitespace());
  for (const std::string& item : items) {
    NP_ASSIGN_OR_RETURN(GroupColumn column, ParseGroupColumn(item));
    if (std::ranges::count(grouping, column.name, &GroupColumn::name) > 0) {
      return BadInput("a column is given twice");
    }
    grouping.push_back(std::move(column));
  }
  return grouping;
}

absl::Status CheckGrouping(std::string_view text, const std::vector<Step>& steps) {
  const std::vector<Column>& columns = steps.back().columns;
  NP_ASSIGN_OR_RETURN(const Grouping grouping, ParseGrouping(EscapeText(text)));
  std::vector<std::string> keys;
  for (const Column& column : columns) {
    if (!column.is_value) keys.push_back(column.name);
  }
  for (const auto& [name, lengths] : grouping) {
    const auto column = std::ranges::find(columns, name, &Column::name);
    if (column == columns.end() || column->is_value) {
      return BadInput("{}", DescribeUnknown("key column", name, keys));
    }
    if (lengths && column->type != Type::kAddress && column->type != Type::kPrefix) {
      return BadInput("`{}` holds no addresses, so it has no prefix", name);
    }
  }
  const std::vector<std::string> items =
      absl::StrSplit(EscapeText(text), ',', absl::SkipWhitespace());
  for (size_t i = 0; i < grouping.size(); ++i) {
    if (std::ranges::count(items[i], '/') == 1 && HasBothIpVersions(steps, grouping[i].name))
      return BadInput("`{}` needs a length for each IP version", grouping[i].name);
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::query
