#include "query/format.h"

#include <fmt/format.h>

#include <limits>

#include "base/time_format.h"
#include "query/operators.h"
#include "query/result.h"

namespace needlepoint::query {
namespace {

template <typename T, typename Format>
std::string Listed(const std::vector<T>& elements, Format format) {
  std::string list;
  for (const T& element : elements) list += (list.empty() ? "" : ", ") + format(element);
  return list;
}

std::string Quoted(std::string_view text) {
  std::string quoted = "\"";
  for (const char c : text) {
    if (c == '"' || c == '\\') quoted += '\\';
    quoted += c >= ' ' && c <= '~' ? std::string(1, c)
                                   : fmt::format("\\x{:02x}", static_cast<uint8_t>(c));
  }
  return quoted + '"';
}

std::string FormatLiteral(const Value& value, Type type) {
  if (const auto* text = std::get_if<std::string>(&value)) return Quoted(*text);
  // The one number that has no literal.
  if (value == Value(std::numeric_limits<int64_t>::min())) return "(-9223372036854775807 - 1)";
  return FormatValue(value, type);
}

std::string FormatOperand(const Expr& expr, Binding loosest) {
  const std::string text = FormatExpr(expr);
  return Spell(expr.op).binding < loosest ? fmt::format("({})", text) : text;
}

std::string FormatCall(const Expr& expr) {
  std::vector<Value> numbers = expr.literals;
  // One length stands for both if the IPv4 length is what it would be cut to.
  if (expr.op == Op::kPrefix && numbers[0] == std::min(numbers[1], Value(int64_t{32})) &&
      (numbers[0] == numbers[1] || !expr.args[0].column.starts_with("ip."))) {
    numbers.erase(numbers.begin());
  }
  std::string text = fmt::format("{}({}", Spell(expr.op).text, FormatExpr(expr.args[0]));
  if (expr.args.size() == 2) text += ", " + FormatExpr(expr.args[1]);
  for (const Value& number : numbers) text += ", " + FormatValue(number, Type::kNumber);
  return text + ")";
}

std::string FormatUseOfTable(const Expr& expr) {
  const auto& table = std::get<std::string>(expr.literals[0]);
  const std::string keys =
      Listed(expr.args, [](const Expr& key) { return FormatOperand(key, Binding::kSum); });
  if (expr.op == Op::kLookup) {
    return fmt::format("{}[{}].{}", table, keys, std::get<std::string>(expr.literals[1]));
  }
  return fmt::format("{} in {}", expr.args.size() == 1 ? keys : '(' + keys + ')', table);
}

std::string FormatItem(const Item& item) {
  if (item.expr.op == Op::kColumn && item.expr.column == item.name) return item.name;
  return fmt::format("{} = {}", item.name, FormatExpr(item.expr));
}

std::string FormatValues(const Item& item) {
  return fmt::format("{} = {{{}}}", item.name, Listed(item.expr.literals, [&](const Value& value) {
                       return FormatLiteral(value, item.expr.type);
                     }));
}

std::string FormatAggregate(const Aggregate& aggregate) {
  return fmt::format("{} = {}({})", aggregate.name, kFoldNames[static_cast<size_t>(aggregate.fold)],
                     aggregate.fold == Fold::kCount ? "" : FormatExpr(aggregate.argument));
}

std::string FormatJoin(std::string_view keyword, const Step& step) {
  return fmt::format("{} #{} on {}", keyword, step.inputs[1], fmt::join(step.on, ", "));
}

}  // namespace

std::string FormatExpr(const Expr& expr) {
  const auto [op, text, binding] = Spell(expr.op);
  if (op == Op::kLiteral) return FormatLiteral(expr.literals[0], expr.type);
  if (op == Op::kColumn) return expr.column;
  if (op == Op::kInTable || op == Op::kLookup) return FormatUseOfTable(expr);
  if (op == Op::kRate) {
    return FormatOperand(expr.args[0], Binding::kPrimary) + ' ' +
           std::get<std::string>(expr.literals[0]);
  }
  if (binding == Binding::kPrimary) return FormatCall(expr);
  if (op == Op::kNot) return "not " + FormatOperand(expr.args[0], binding);
  if (op == Op::kNegate) return "-" + FormatOperand(expr.args[0], binding);
  const std::string left =
      FormatOperand(expr.args[0], binding == Binding::kComparison ? Tighter(binding) : binding);
  if (op == Op::kIn) {
    return fmt::format("{} in {{{}}}", left, Listed(expr.literals, [](const Value& member) {
                         return FormatLiteral(member, Type::kAddress);
                       }));
  }
  return fmt::format("{} {} {}", left, text, FormatOperand(expr.args[1], Tighter(binding)));
}

std::string FormatStep(const Step& step) {
  switch (step.kind) {
    case StepKind::kPackets:
      return "packets";
    case StepKind::kPrevious:
      return fmt::format("previous(#{})", step.inputs[0]);
    case StepKind::kFilter:
      return "filter " + FormatExpr(step.condition);
    case StepKind::kMap:
      return "map " + Listed(ColumnsComputed(step), FormatItem);
    case StepKind::kDistinct:
      return "distinct " + Listed(step.items, FormatItem);
    case StepKind::kReduce:
      return fmt::format("reduce {}{}{}", Listed(step.aggregates, FormatAggregate),
                         step.items.empty() ? "" : " by ", Listed(step.items, FormatItem));
    case StepKind::kJoin:
      return FormatJoin("join", step);
    case StepKind::kLeftJoin:
      return FormatJoin("left join", step);
    case StepKind::kAntiJoin:
      return FormatJoin("anti join", step);
    case StepKind::kTop:
      return fmt::format("top {} by {}", step.limit, step.on[0]);
    case StepKind::kRows:
      return fmt::format("rows({})", Listed(step.items, FormatValues));
    case StepKind::kLookup:
      return "lookup " + Listed(step.items, FormatItem);
    case StepKind::kEarlier:
      if (!step.inputs.empty()) {
        return fmt::format("earlier(#{}, {}, {})", step.inputs[0],
                           FormatDuration(step.reach.furthest), FormatDuration(step.reach.nearest));
      }
      return fmt::format("rows kept as {}, from {} to {} windows back", step.limit,
                         step.reach.furthest, step.reach.nearest);
    case StepKind::kKeep:
      return fmt::format("and keep the rows of #{} as {}", step.inputs[1], step.limit);
    case StepKind::kLeaf:
      break;
  }
  return fmt::format("leaf {}", step.limit);
}

}  // namespace needlepoint::query
