// A mirror that takes a random sample of whole packets, as for `needlepoint inspect`.
#pragma once

#include <algorithm>

#include "program/program.h"

namespace needlepoint::program {

// Marks an inspection's queries. Its value N makes a mirror of whole packets take one in N.
inline constexpr const char* kInspectionLabel = "inspect_one_in";

// No more of a sample are read in a window, from all switches together.
inline constexpr int64_t kMostSampledPackets = 2'000;

inline bool MirrorsWholePackets(const Table& table) {
  return table.kind == TableKind::kMirror && table.carried.size() == kFields.size();
}

inline bool IsPacketSample(const Table& table) {
  return MirrorsWholePackets(table) &&
         std::ranges::all_of(table.regions, [](const Region& one) { return one.thinning > 1; });
}

}  // namespace needlepoint::program
