// The queries of `needlepoint inspect`, and the room that is kept for them. One counts a victim's
// packets at each switch, and one samples them. Neither costs more as an attack grows.
#pragma once

#include <span>

#include "allocate/budget.h"
#include "allocate/planner.h"
#include "allocate/sharing.h"
#include "allocate/sizing.h"
#include "allocate/training.h"
#include "program/packet_sample.h"

namespace needlepoint::allocate {

using program::kInspectionLabel;

// One prefix, or a set of several.
std::string VictimText(std::span<const Prefix> victims);

// The two queries' bodies. The count's columns are switch, site, pkts and bytes.
std::string InspectionCount(const std::string& victim);
std::string InspectionSample(const std::string& victim);

// Fails if any other query has the label, as it would take their room. Needs a query.
absl::Status CheckInspectionLabel(const Change& change);

bool IsInspection(const Change& change);
bool IsInspection(const AllocatedQuery& query);

// 1 unless the tap is an inspection's sample.
uint32_t SampleThinning(const AllocatedQuery& query, const Tap& tap);

// An inspection shares no table with other queries, so that it is placed just as its model was.
// Training knows nothing of the attack, so a sample is sized for all that may be read of it.
void SizeAsInspection(const AllocatedQuery& query, Tap& tap);

// The tuples that only inspections may reserve. While none runs, they are free for surges.
Ledger InspectionLedger(const std::vector<AllocatedQuery>& queries, const Network& network);

// Queries like those of an inspection of a victim of that IP version.
std::vector<AllocatedQuery> ModelInspection(bool ipv6, const Training& training,
                                            const Network& network);

// Whether the switches hold an inspection of a victim of that IP version beside these tables, in
// place of any that is running. A very small switch keeps no such room, and always passes.
absl::Status CheckRoomToInspect(const std::vector<SharedTable>& shared, bool ipv6,
                                const Training& training, const Network& network);

}  // namespace needlepoint::allocate
