#include "split/missing_values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "packet/field.h"
#include "query/format.h"
#include "query/result.h"
#include "query/table.h"

namespace needlepoint::split {
namespace {

using query::Expr;
using query::Op;
using Texts = std::vector<std::string>;

// Those of the tables' columns that it can stand for. False if it can have any other.
bool CollectTexts(const query::Query& query, const Expr& expr, Texts& texts,
                  std::set<std::string>& followed) {
  if (expr.op == Op::kLookup) {
    const query::Table& table = *expr.table;
    const uint32_t column = table.IndexOf(std::get<std::string>(expr.literals[1]));
    for (const Value& value : table.columns()[column].values) {
      if (const auto* text = std::get_if<std::string>(&value)) texts.push_back(*text);
    }
    return true;
  }
  if (expr.op == Op::kLower) {
    const bool is_known = CollectTexts(query, expr.args[0], texts, followed);
    for (std::string& text : texts) absl::AsciiStrToLower(&text);
    return is_known;
  }
  if (expr.op != Op::kColumn || FindField(expr.column)) return false;
  if (!followed.insert(expr.column).second) return true;
  bool has_origin = false;
  for (const query::Step& step : query.steps) {
    for (const query::Item& item : step.items) {
      if (item.name != expr.column || item.expr == expr) continue;
      if (!CollectTexts(query, item.expr, texts, followed)) return false;
      has_origin = true;
    }
  }
  return has_origin;
}

}  // namespace

// A list may name values that no row has today, and `!=` may guard against one. Those are suspect
// only if a row has them in another case.
std::optional<std::string> WarnOfMissingValue(const query::Query& query, const Expr& test) {
  const bool compares =
      test.op == Op::kEqual || test.op == Op::kNotEqual || test.op == Op::kContains;
  if ((!compares && test.op != Op::kIn) || test.args[0].type != Type::kText) return std::nullopt;
  const size_t side =
      compares && test.op != Op::kContains && test.args[0].op == Op::kLiteral ? 1 : 0;
  if (compares && test.args[1 - side].op != Op::kLiteral) return std::nullopt;
  Texts texts;
  std::set<std::string> followed;
  if (!CollectTexts(query, test.args[side], texts, followed)) return std::nullopt;
  std::ranges::sort(texts);
  std::map<std::string, const std::string*> by_lower_case;
  for (const std::string& text : texts) by_lower_case.emplace(absl::AsciiStrToLower(text), &text);

  const std::string column = query::FormatExpr(test.args[side]);
  bool matches_any = false;
  for (const Value& literal : compares ? test.args[1 - side].literals : test.literals) {
    const auto& wanted = std::get<std::string>(literal);
    const auto holds = [&](const std::string& text) { return absl::StrContains(text, wanted); };
    if (test.op == Op::kContains ? std::ranges::any_of(texts, holds)
                                 : std::ranges::binary_search(texts, wanted)) {
      matches_any = true;
    } else if (const auto near = by_lower_case.find(absl::AsciiStrToLower(wanted));
               near != by_lower_case.end()) {
      return fmt::format(R"(No row of its table has "{}" as `{}`, though one has "{}".)",
                         query::EscapeText(wanted), column, query::EscapeText(*near->second));
    }
  }
  if (matches_any || test.op == Op::kNotEqual) return std::nullopt;
  return fmt::format("`{}` holds for no row of its table.", query::FormatExpr(test));
}

}  // namespace needlepoint::split
