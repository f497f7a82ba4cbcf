#include "control/token_nets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <span>

#include "packet/merged_prefixes.h"
#include "program/packet_sample.h"
#include "query/alert_grouping.h"
#include "query/nets.h"

namespace needlepoint::control {
namespace {

constexpr size_t kMaxNetsInError = 10;
// As examples/block_with_gobgp.py has them.
constexpr const char* kBlockLabel = "block";
constexpr std::array<std::string_view, 4> kVictimColumns = {"ip.dst", "ipv6.dst", "net.dst", "net"};
constexpr query::Cut kWidestOfGroup{24, 48};

// As Alertmanager gets it.
std::string AsLabelName(std::string name) {
  std::ranges::replace_if(name, std::not_fn(absl::ascii_isalnum), '_');
  return name;
}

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

TokenNets::TokenNets(const Caller& by) : TokenNets(std::span(&by, 1)) {}

TokenNets::TokenNets(std::span<const Caller> tokens, const TokenNets* others) {
  if (others != nullptr) *this = *others;
  for (const Caller& by : tokens) {
    has_all_ |= !by.IsLimited() || std::ranges::count(by.nets, kAllNets) > 0;
    for (const std::string& net : by.nets) {
      if (const auto prefix = ParsePrefix(net)) merged_.push_back(*prefix);
    }
  }
  merged_ = Merged(std::move(merged_));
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
  if (ReadsOnlyNets(query, merged_)) return CheckVictims(query);
  const std::span shown(merged_.data(), std::min(merged_.size(), kMaxNetsInError));
  const auto format = [](std::string* out, const Prefix& net) { *out += FormatPrefix(net); };
  const size_t others = merged_.size() - shown.size();
  return absl::PermissionDeniedError(fmt::format(
      "with this token, {} must first filter its packets to addresses within {}{}", query.name,
      absl::StrJoin(shown, ", ", format), others > 0 ? fmt::format(" and {} more", others) : ""));
}

absl::Status TokenNets::CheckVictims(const query::Query& query) const {
  if (!query.labels.contains(kBlockLabel)) return absl::OkStatus();
  const bool is_grouped = query.labels.contains(query::kGroupingLabel);
  for (const query::Column& column : query.steps.back().columns) {
    if (column.is_value || std::ranges::count(kVictimColumns, column.name) == 0 ||
        query::ColumnKeepsToNets(query, column.name, is_grouped ? kWidestOfGroup : query::Cut(),
                                 merged_))
      continue;
    return absl::PermissionDeniedError(fmt::format(
        "with this token, {} may have the label `{}` only if it filters `{}` to the token's nets{}",
        query.name, kBlockLabel, column.name, is_grouped ? ", in whole /24s or /48s" : ""));
  }
  return absl::OkStatus();
}

absl::Status CheckLabelsAreOwn(const query::Query& query, const Caller& by,
                               std::set<std::string> token_labels) {
  token_labels.insert(by.label);
  std::vector<std::pair<const char*, std::string>> names;
  for (const auto& [name, value] : query.labels) {
    if (name != by.label) names.emplace_back("label", name);
  }
  for (const query::Column& column : query.steps.back().columns) {
    if (!column.is_value) names.emplace_back("key column", column.name);
  }
  for (const auto& [kind, name] : names) {
    if (std::ranges::count(token_labels, AsLabelName(name), AsLabelName) == 0) continue;
    return absl::PermissionDeniedError(
        fmt::format("with this token, {} may not have the {} `{}`, as a label of that name says "
                    "whose an alert is: give it another name",
                    query.name, kind, name));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::control
