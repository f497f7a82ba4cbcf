#include "allocate/inspection.h"

#include <absl/strings/numbers.h>

#include "allocate/candidates.h"
#include "allocate/tuple_prices.h"
#include "base/must.h"
#include "program/packet_sample.h"
#include "query/compile.h"

namespace needlepoint::allocate {
namespace {

constexpr int64_t kInspectionsAtOnce = 8;
constexpr int64_t kFewestUnitsForInspections = 48;  // As the smallest profile has.

}  // namespace

std::string InspectionCount(const std::string& victim) {
  return InspectionSample(victim) +
         " | reduce pkts = count(), bytes = sum(frame.len) by switch, site";
}

std::string InspectionSample(const std::string& victim) {
  return "packets | filter net.dst in " + victim;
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

void SizeAsSample(const AllocatedQuery& query, Tap& tap) {
  const uint32_t one_in = SampleThinning(query, tap);
  if (one_in == 1) return;
  const auto packets = static_cast<double>(program::kMostSampledPackets * one_in);
  tap.load = {.packets = packets, .volume = packets, .small = false};
  tap.long_form = one_in;  // A shared region thins only as much as all its readers do.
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

std::vector<AllocatedQuery> ModelInspection(const Training& training, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  if (limits.stages * limits.stateful_per_stage < kFewestUnitsForInspections) return {};
  const std::string victim = "{0.0.0.0/32, ::/128}";
  const std::string text =
      fmt::format("query model_count {{ {} }} query model_sample [{} = \"2\"] {{ {} }}",
                  InspectionCount(victim), kInspectionLabel, InspectionSample(victim));
  std::vector<AllocatedQuery> model;
  for (const query::Query& query : Must(query::Compile({{"model", text}})))
    model.push_back(BestCandidate(query, training, network));
  return model;
}

}  // namespace needlepoint::allocate
