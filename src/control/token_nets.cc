#include "control/token_nets.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <span>

#include "packet/merged_prefixes.h"
#include "program/packet_sample.h"
#include "query/nets.h"

namespace needlepoint::control {
namespace {

constexpr size_t kMaxNetsInError = 10;

bool ReadsOnlyNets(const query::Query& query, const std::vector<Prefix>& nets) {
  std::vector<bool> has_others;  // By step, whether it passes on anybody else's packets.
  for (const query::Step& step : query.steps) {
    const bool gets_others =
        std::ranges::any_of(step.inputs, [&](uint32_t i) -> bool { return has_others[i]; });
    const bool filters = step.kind == query::StepKind::kFilter;
    if (gets_others && !filters && step.kind != query::StepKind::kPrevious) return false;
    has_others.push_back(step.kind == query::StepKind::kPackets ||
                         (gets_others && !(filters && query::KeepsToNets(step.condition, nets))));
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

bool TokenNets::Has(const Prefix& prefix) const { return has_all_ || Holds(merged_, prefix); }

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
