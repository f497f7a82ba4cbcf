#include "control/request.h"

#include <absl/container/flat_hash_set.h>

#include "control/membership.h"
#include "control/packed_record.h"
#include "control/token_nets.h"
#include "query/stock_templates.h"
#include "store/keys.h"

namespace needlepoint::control {
namespace {

constexpr const char* kReceiptPrefix = "requests/";
constexpr const char* kCutoffPrefix = "request_cutoff/";

struct Receipt {
  uint64_t request = 0;
  Window from = 0;
  std::vector<allocate::Verdict> verdicts;
  uint64_t timing = 0;  // Earlier releases stored none.
  std::string conflict;
  std::vector<Overwritten> overwritten;
  uint64_t asker = 0;  // Earlier releases stored none.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Receipt, request, from, verdicts, timing, conflict,
                                                overwritten, asker)

// Without the secret, so that a retry outlasts its renewal.
uint64_t AskerOf(const Request& request) {
  return wire::Fingerprint(request.by.name, request.by.label, request.by.label_value);
}

uint64_t TimingOf(const Request& request) {
  uint64_t hash = wire::Fingerprint(request.window.value_or(kNever));
  for (const allocate::Change& change : request.changes) {
    hash = wire::Fingerprint(hash, change.windows);
  }
  return hash;
}

uint64_t Fingerprint(const Request& request) {
  uint64_t hash = wire::Fingerprint(request.prune, request.drain, request.undrain);
  for (const allocate::Change& change : request.changes) {
    hash = wire::Fingerprint(hash, change.name,
                             change.query ? query::TextAsSent(change.query->text) : "");
  }
  for (const auto& [name, version] : request.replaces) {
    hash = wire::Fingerprint(hash, name, version);
  }
  if (request.overwrite) hash = wire::Fingerprint(hash, request.overwrite);
  if (request.nodes.empty()) return hash;
  std::string bytes = wire::Encode(hash, request.nodes.size());
  for (const NodeChange& node : request.nodes) {
    bytes +=
        wire::Encode(node.role, node.id, node.address, node.site, node.remove, node.only_if_new);
    bytes += node.replaces;
  }
  return HashBytes(bytes);
}

absl::Status CheckCallersLimit(const Request& request) {
  const Caller& by = request.by;
  if (!by.IsLimited()) return absl::OkStatus();
  if (!by.writes || !request.drain.empty() || !request.undrain.empty() || !request.nodes.empty()) {
    return absl::PermissionDeniedError(fmt::format(
        "this token can only {} the queries with its label", by.writes ? "change" : "read"));
  }
  const TokenNets nets(by);
  for (const allocate::Change& change : request.changes) {
    if (!change.query) continue;
    if (!by.Sees(change.query->labels)) {
      return absl::PermissionDeniedError(
          fmt::format(R"(with this token, {} needs the label [{} = "{}"])", change.name, by.label,
                      by.label_value));
    }
    NP_RETURN_IF_ERROR(nets.Check(*change.query));
    NP_RETURN_IF_ERROR(CheckLabelsAreOwn(*change.query, by,
                                         change.token_labels.value_or(std::set<std::string>())));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status Validate(const Request& request) {
  if (!request.dry_run && (request.id.empty() || request.id.size() > kMaxRequestIdBytes)) {
    return BadInput("a request id has 1 to {} bytes", kMaxRequestIdBytes);
  }
  if (request.changes.size() + request.nodes.size() > kMaxChangesPerRequest) {
    return BadInput("{} changes in one request; the limit is {}",
                    request.changes.size() + request.nodes.size(), kMaxChangesPerRequest);
  }
  NP_RETURN_IF_ERROR(CheckCallersLimit(request));
  absl::flat_hash_set<std::string> names;
  for (const allocate::Change& change : request.changes) {
    if (!names.insert(change.name).second) return BadInput("{} is named twice", change.name);
  }
  for (const auto& [name, version] : request.replaces) {
    if (request.prune || names.contains(name)) continue;
    return BadInput("`replaces` names {}, which the request neither adds nor removes", name);
  }
  const bool others = !request.changes.empty() || request.prune || request.dry_run ||
                      !request.drain.empty() || !request.undrain.empty();
  if (!request.nodes.empty() && others) {
    return BadInput("a request that changes nodes can change nothing else, and has no dry run");
  }
  for (const NodeChange& change : request.nodes) NP_RETURN_IF_ERROR(Validate(change));
  return absl::OkStatus();
}

absl::Status ValidateDrains(const Request& request, const plan::Members& members, Window from) {
  for (const auto* switches : {&request.drain, &request.undrain}) {
    for (const std::string& name : *switches) {
      if (!members.SwitchesNamed(name, from).empty()) continue;
      return BadInput("there is no switch named '{}'", name);
    }
  }
  return absl::OkStatus();
}

store::KeyRange Receipts() { return store::PrefixRange(kReceiptPrefix); }
store::KeyRange CutoffsFrom(store::Revision arrived) {
  return {kCutoffPrefix + store::Padded(arrived), store::PrefixRange(kCutoffPrefix).end};
}
store::KeyRange ReceiptKey(const Request& request) { return {kReceiptPrefix + request.id}; }

std::string FormatReceipt(const Request& request, const Answer& answer) {
  return PackRecord(Receipt{Fingerprint(request), answer.from, answer.verdicts, TimingOf(request),
                            answer.conflict, answer.overwritten, AskerOf(request)});
}

absl::StatusOr<Answer> ParseReceipt(const Request& request, std::string_view receipt) {
  NP_ASSIGN_OR_RETURN(Receipt parsed, UnpackRecord<Receipt>(receipt));
  if (parsed.asker != 0 && parsed.asker != AskerOf(request))
    return BadInput("request id '{}' was already used by another token", request.id);
  if (parsed.request != Fingerprint(request) ||
      (parsed.timing != 0 && parsed.timing != TimingOf(request))) {
    return BadInput("request id '{}' was already used for another change", request.id);
  }
  return Answer{.from = parsed.from,
                .verdicts = std::move(parsed.verdicts),
                .conflict = std::move(parsed.conflict),
                .overwritten = std::move(parsed.overwritten)};
}

}  // namespace needlepoint::control
