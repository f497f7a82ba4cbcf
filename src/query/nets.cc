#include "query/nets.h"

#include <algorithm>
#include <functional>

#include "packet/field.h"
#include "packet/merged_prefixes.h"

namespace needlepoint::query {
namespace {

using ColumnTest = std::function<bool(const std::string& column)>;

bool IsWithinNets(const std::vector<Value>& values, Cut cut, const std::vector<Prefix>& nets) {
  return std::ranges::all_of(values, [&](const Value& value) {
    const auto* prefix = std::get_if<Prefix>(&value);
    return prefix != nullptr && Holds(nets, prefix->Truncated(prefix->v6 ? cut.v6 : cut.v4));
  });
}

// Whether each row that passes has one of the columns that count in the nets.
bool Confines(const Expr& condition, const ColumnTest& counts, Cut cut,
              const std::vector<Prefix>& nets) {
  const std::vector<Expr>& args = condition.args;
  const auto keeps = [&](const Expr& part) { return Confines(part, counts, cut, nets); };
  const auto is_among = [&](const Expr& field, const std::vector<Value>& values) {
    return field.op == Op::kColumn && counts(field.column) && IsWithinNets(values, cut, nets);
  };
  const auto equals = [&](const Expr& field, const Expr& value) {
    return value.op == Op::kLiteral && is_among(field, value.literals);
  };
  switch (condition.op) {
    case Op::kAnd:
      return std::ranges::any_of(args, keeps);
    case Op::kOr:
      return std::ranges::all_of(args, keeps);
    case Op::kIn:
      return is_among(args[0], condition.literals);
    case Op::kEqual:
      return equals(args[0], args[1]) || equals(args[1], args[0]);
    default:
      return false;
  }
}

// The same for `ip.dst`, `ipv6.dst` and `net.dst`. None unless it is a source or a destination.
std::optional<uint8_t> EndpointOf(const std::string& column) {
  const std::optional<Field> field = FindField(column);
  if (!field || Info(*field).storage != Storage::kAddress) return std::nullopt;
  return Info(*field).word;
}

// Follows a column back through the steps.
class ColumnTracer {
 public:
  ColumnTracer(const std::vector<Step>& steps, const std::vector<Prefix>& nets)
      : steps_(steps), nets_(nets) {}

  // Joins can lead to a step in very many ways.
  bool Keeps(uint32_t step, const std::string& column, Cut cut) {
    const std::tuple question(step, column, cut);
    if (!known_.contains(question)) known_[question] = Trace(steps_[step], column, cut);
    return known_[question];
  }

 private:
  bool Trace(const Step& step, const std::string& column, Cut cut) {
    if (const auto item = std::ranges::find(step.items, column, &Item::name);
        item != step.items.end()) {
      return Computes(step, item->expr, cut);
    }
    const auto in_input = [&](size_t input) {
      const std::vector<Column>& columns = steps_[step.inputs[input]].columns;
      return std::ranges::count(columns, column, &Column::name) > 0 &&
             Keeps(step.inputs[input], column, cut);
    };
    switch (step.kind) {
      case StepKind::kFilter:
        return Confines(step.condition, SameAs(step, column), cut, nets_) || in_input(0);
      case StepKind::kJoin:
        return in_input(0) || in_input(1);
      case StepKind::kLeftJoin:
        return in_input(std::ranges::count(step.on, column) > 0 ? 0 : 1) || in_input(0);
      case StepKind::kPrevious:
      case StepKind::kEarlier:
      case StepKind::kAntiJoin:
      case StepKind::kTop:
      case StepKind::kLookup:
        return in_input(0);
      default:
        return false;
    }
  }

  bool Computes(const Step& step, const Expr& expr, Cut cut) {
    if (step.kind == StepKind::kRows || expr.op == Op::kLiteral)
      return IsWithinNets(expr.literals, cut, nets_);
    if (expr.op == Op::kColumn) return Keeps(step.inputs[0], expr.column, cut);
    if (expr.op != Op::kPrefix) return false;
    const auto bits = [&](size_t i) {
      return static_cast<int>(std::get<int64_t>(expr.literals[i]));
    };
    return Computes(step, expr.args[0], {std::min(cut.v4, bits(0)), std::min(cut.v6, bits(1))});
  }

  // Only in packets do the names of fields say what the columns hold.
  ColumnTest SameAs(const Step& filter, const std::string& column) const {
    const Step* source = &filter;
    while (source->kind == StepKind::kFilter || source->kind == StepKind::kPrevious)
      source = &steps_[source->inputs[0]];
    const auto endpoint = source->kind == StepKind::kPackets ? EndpointOf(column) : std::nullopt;
    return [=](const std::string& other) {
      return other == column || (endpoint && EndpointOf(other) == endpoint);
    };
  }

  const std::vector<Step>& steps_;
  const std::vector<Prefix>& nets_;
  std::map<std::tuple<uint32_t, std::string, Cut>, bool> known_;
};

}  // namespace

bool KeepsToNets(const Expr& condition, const std::vector<Prefix>& nets) {
  const auto is_endpoint = [](const std::string& column) { return EndpointOf(column).has_value(); };
  return Confines(condition, is_endpoint, {}, nets);
}

bool ColumnKeepsToNets(const Query& query, const std::string& column, Cut cut,
                       const std::vector<Prefix>& nets) {
  return ColumnTracer(query.steps, nets).Keeps(query.steps.size() - 1, column, cut);
}

}  // namespace needlepoint::query
