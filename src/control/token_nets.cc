#include "control/token_nets.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <span>

#include "packet/merged_prefixes.h"
#include "program/packet_sample.h"

namespace needlepoint::control {
namespace {

constexpr size_t kMaxNetsInError = 10;

// The nets are merged, so only the last that is not after a prefix can hold it.
bool IsWithinNets(const std::vector<Value>& values, const std::vector<Prefix>& nets) {
  return std::ranges::all_of(values, [&](const Value& value) {
    const auto* prefix = std::get_if<Prefix>(&value);
    if (prefix == nullptr) return false;
    const auto after = std::ranges::upper_bound(nets, *prefix);
    return after != nets.begin() && std::prev(after)->Contains(*prefix);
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

TokenNets::TokenNets(const Caller& by)
    : has_all_(!by.IsLimited() || std::ranges::count(by.nets, kAllNets) > 0) {
  std::vector<Prefix> nets;
  for (const std::string& net : by.nets) {
    if (const auto prefix = ParsePrefix(net)) nets.push_back(*prefix);
  }
  merged_ = Merged(std::move(nets));
}

absl::Status TokenNets::Check(const query::Query& query) const {
  if (has_all_) return absl::OkStatus();
  if (merged_.empty()) {
    return absl::PermissionDeniedError(
        "this token may ask about no traffic; make a new one with `token add --net`");
  }
  if (query.labels.contains(program::kInspectionLabel))
    return absl::PermissionDeniedError("to inspect, a token with a label needs `--net all`");
  if (ReadsOnlyNets(query, merged_)) return absl::OkStatus();
  const std::span shown(merged_.data(), std::min(merged_.size(), kMaxNetsInError));
  const auto format = [](std::string* out, const Prefix& net) { *out += FormatPrefix(net); };
  const size_t others = merged_.size() - shown.size();
  return absl::PermissionDeniedError(fmt::format(
      "with this token, {} must first filter its packets to addresses within {}{}", query.name,
      absl::StrJoin(shown, ", ", format), others > 0 ? fmt::format(" and {} more", others) : ""));
}

}  // namespace needlepoint::control
