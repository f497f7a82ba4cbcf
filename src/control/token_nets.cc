#include "control/token_nets.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "packet/prefix.h"
#include "program/packet_sample.h"

namespace needlepoint::control {
namespace {

bool IsWithinNets(const std::vector<Value>& values, const std::vector<Prefix>& nets) {
  return std::ranges::all_of(values, [&](const Value& value) {
    const auto* prefix = std::get_if<Prefix>(&value);
    return prefix != nullptr &&
           std::ranges::any_of(nets, [&](const Prefix& net) { return net.Contains(*prefix); });
  });
}

// Whether each packet that passes has an address in the nets.
bool KeepsToNets(const query::Expr& condition, const std::vector<Prefix>& nets) {
  using query::Op;
  const std::vector<query::Expr>& args = condition.args;
  const auto keeps = [&](const query::Expr& part) { return KeepsToNets(part, nets); };
  const auto equals = [&](const query::Expr& field, const query::Expr& value) {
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

bool ReadsOnlyNets(const query::Query& query, const std::vector<Prefix>& nets) {
  std::vector<bool> has_others;  // By step, whether it passes on anybody else's packets.
  for (const query::Step& step : query.steps) {
    const bool gets_others =
        std::ranges::any_of(step.inputs, [&](uint32_t i) -> bool { return has_others[i]; });
    const bool filters = step.kind == query::StepKind::kFilter;
    if (gets_others && !filters && step.kind != query::StepKind::kPrevious) return false;
    has_others.push_back(step.kind == query::StepKind::kPackets ||
                         (gets_others && !(filters && KeepsToNets(step.condition, nets))));
  }
  return has_others.empty() || !has_others.back();
}

}  // namespace

absl::Status CheckNetsOf(const Caller& by, const query::Query& query) {
  if (!by.IsLimited() || std::ranges::count(by.nets, kAllNets) > 0) return absl::OkStatus();
  if (by.nets.empty()) {
    return absl::PermissionDeniedError(
        "this token may ask about no traffic; make a new one with `token add --net`");
  }
  if (query.labels.contains(program::kInspectionLabel))
    return absl::PermissionDeniedError("to inspect, a token with a label needs `--net all`");
  std::vector<Prefix> nets;
  for (const std::string& net : by.nets) {
    if (const auto prefix = ParsePrefix(net)) nets.push_back(*prefix);
  }
  if (ReadsOnlyNets(query, nets)) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("with this token, {} must first filter its packets to addresses within {}",
                  query.name, absl::StrJoin(by.nets, ", ")));
}

}  // namespace needlepoint::control
