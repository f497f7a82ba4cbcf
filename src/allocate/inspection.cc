#include "allocate/inspection.h"

#include <absl/strings/numbers.h>

#include <array>

#include "allocate/candidates.h"
#include "allocate/layout.h"
#include "allocate/tuple_prices.h"
#include "base/must.h"
#include "program/packet_sample.h"
#include "query/compile.h"

namespace needlepoint::allocate {
namespace {

constexpr int64_t kInspectionsAtOnce = 8;
constexpr int64_t kFewestUnitsForInspections = 48;  // As the smallest profile has.

std::vector<query::Query> ModelOf(const std::string& victim) {
  const std::string text = fmt::format(
      R"(query model_count [{0} = "1"] {{ {1} }} query model_sample [{0} = "2"] {{ {2} }})",
      kInspectionLabel, InspectionCount(victim), InspectionSample(victim));
  return Must(query::Compile({{"model", text}}));
}

bool HasStepsOfInspection(const query::Query& query) {
  if (query.steps.size() < 2 || query.steps[1].condition.literals.empty()) return false;
  std::vector<Prefix> victims;
  for (const auto& literal : query.steps[1].condition.literals) {
    const auto* prefix = std::get_if<Prefix>(&literal);
    if (prefix == nullptr) return false;
    victims.push_back(*prefix);
  }
  const auto has_body = [&](const std::string& body) {
    const auto model = query::Compile({{"model", fmt::format("query model {{ {} }}", body)}});
    return model.ok() && HashOfSteps(model->front()) == HashOfSteps(query);
  };
  const std::string victim = VictimText(victims);
  return has_body(InspectionCount(victim)) || has_body(InspectionSample(victim));
}

}  // namespace

std::string VictimText(std::span<const Prefix> victims) {
  std::string text;
  for (const Prefix& victim : victims) text += (text.empty() ? "" : ", ") + FormatPrefix(victim);
  return victims.size() == 1 ? text : '{' + text + '}';
}

std::string InspectionCount(const std::string& victim) {
  return InspectionSample(victim) +
         " | reduce pkts = count(), bytes = sum(frame.len) by switch, site";
}

std::string InspectionSample(const std::string& victim) {
  return "packets | filter net.dst in " + victim;
}

absl::Status CheckInspectionLabel(const Change& change) {
  if (!change.query->labels.contains(kInspectionLabel)) return absl::OkStatus();
  if (change.windows == 1 && HasStepsOfInspection(*change.query)) return absl::OkStatus();
  return BadInput("only the queries of `needlepoint inspect` may have the label {}",
                  kInspectionLabel);
}

bool IsInspection(const Change& change) {
  return change.windows > 0 && change.query->labels.contains(kInspectionLabel);
}

bool IsInspection(const AllocatedQuery& query) {
  return query.expires && query.labels.contains(kInspectionLabel);
}

uint32_t SampleThinning(const AllocatedQuery& query, const Tap& tap) {
  if (!program::MirrorsWholePackets(tap.source.shape)) return 1;
  const auto label = query.labels.find(kInspectionLabel);
  uint32_t one_in = 0;
  const bool given = label != query.labels.end() && absl::SimpleAtoi(label->second, &one_in);
  return given ? std::max(one_in, 1U) : 1;
}

void SizeAsInspection(const AllocatedQuery& query, Tap& tap) {
  if (!query.labels.contains(kInspectionLabel)) return;
  const uint32_t one_in = SampleThinning(query, tap);
  tap.long_form = one_in;  // A shared region thins only as much as all its readers do.
  if (one_in == 1) return;
  const auto packets = static_cast<double>(program::kMostSampledPackets * one_in);
  tap.load = {.packets = packets, .volume = packets, .small = false};
}

Ledger InspectionLedger(const std::vector<AllocatedQuery>& queries, const Network& network) {
  const int64_t each = program::kMostSampledPackets + 2 * FixedTuples(network) +
                       std::ssize(network.topology.switches);
  Ledger ledger(std::min(kInspectionsAtOnce * each, CapacityOf(network.config).margin), 0);
  for (const AllocatedQuery& query : queries) {
    if (IsInspection(query) && !query.IsLate()) ledger.Hold(query.name, query.reservation);
  }
  return ledger;
}

std::vector<AllocatedQuery> ModelInspection(bool ipv6, const Training& training,
                                            const Network& network) {
  static const std::array kModels = {ModelOf("0.0.0.1/32"), ModelOf("::1/128")};
  std::vector<AllocatedQuery> model;
  for (const query::Query& query : kModels[ipv6 ? 1 : 0])
    model.push_back(BestCandidate(query, training, network));
  return model;
}

absl::Status CheckRoomToInspect(const std::vector<SharedTable>& shared, bool ipv6,
                                const Training& training, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  if (limits.stages * limits.stateful_per_stage < kFewestUnitsForInspections ||
      network.IsBaseline())
    return absl::OkStatus();
  const std::vector<AllocatedQuery> model = ModelInspection(ipv6, training, network);
  std::vector<SharedTable> all = Share(model, training, network);
  std::ranges::remove_copy_if(shared, std::back_inserter(all), &SharedTable::IsOfInspection);
  return BuildProgram(all, network).status();
}

}  // namespace needlepoint::allocate
