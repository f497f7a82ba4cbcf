// The queries of `needlepoint inspect`, and the room that is kept for them. One counts a victim's
// packets at each switch, and one samples them. Neither costs more as an attack grows.
#pragma once

#include "allocate/budget.h"
#include "allocate/planner.h"
#include "allocate/sizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// Marks such a query. Its value N makes a mirror of whole packets take one in N.
inline constexpr const char* kInspectionLabel = "inspect_one_in";

// The two queries' bodies. The count's columns are switch, site, pkts and bytes.
std::string InspectionCount(const std::string& victim);
std::string InspectionSample(const std::string& victim);

bool IsInspection(const Change& change);
bool IsInspection(const AllocatedQuery& query);

// 1 unless the tap is an inspection's sample.
uint32_t SampleThinning(const AllocatedQuery& query, const Tap& tap);

// Training knows nothing of the attack, so a sample is sized for all that may be read of it.
void SizeAsSample(const AllocatedQuery& query, Tap& tap);

// The tuples that only inspections may reserve. While none runs, they are free for surges.
Ledger InspectionLedger(const std::vector<AllocatedQuery>& queries, const Network& network);

// Queries like an inspection's, to leave room for. A very small switch keeps no such room.
std::vector<AllocatedQuery> ModelInspection(const Training& training, const Network& network);

}  // namespace needlepoint::allocate
