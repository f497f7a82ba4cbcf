#include "query/nets.h"

#include <algorithm>

#include "packet/merged_prefixes.h"

namespace needlepoint::query {
namespace {

bool IsWithinNets(const std::vector<Value>& values, const std::vector<Prefix>& nets) {
  return std::ranges::all_of(values, [&](const Value& value) {
    const auto* prefix = std::get_if<Prefix>(&value);
    return prefix != nullptr && Holds(nets, *prefix);
  });
}

}  // namespace

bool KeepsToNets(const Expr& condition, const std::vector<Prefix>& nets) {
  const std::vector<Expr>& args = condition.args;
  const auto keeps = [&](const Expr& part) { return KeepsToNets(part, nets); };
  const auto equals = [&](const Expr& field, const Expr& value) {
    return field.op == Op::kColumn && value.op == Op::kLiteral &&
           IsWithinNets(value.literals, nets);
  };
  switch (condition.op) {
    case Op::kAnd:
      return std::ranges::any_of(args, keeps);
    case Op::kOr:
      return std::ranges::all_of(args, keeps);
    case Op::kIn:
      return args[0].op == Op::kColumn && IsWithinNets(condition.literals, nets);
    case Op::kEqual:
      return equals(args[0], args[1]) || equals(args[1], args[0]);
    default:
      return false;
  }
}

}  // namespace needlepoint::query
