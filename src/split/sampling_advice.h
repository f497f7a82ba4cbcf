// What becomes of a query in a cluster where some switches see only a sample of their packets.
#pragma once

#include <string>

#include "bounds/split_query.h"
#include "packet/packet.h"

namespace needlepoint::split {

// Whether samples give it only lower bounds, as it counts distinct values or reads single packets.
bool NeedsEveryPacket(const bounds::SplitQuery& query);

struct Sampling {
  int64_t one_in = 0;  // The sparsest rate.
  double chance = 0;
  Nanos window_length = 0;
};

// Why samples cannot answer it, and what would do. Empty if they can.
std::string AdviceOnSampling(const query::Query& written, const Topology& topology,
                             const Sampling& sampling);

}  // namespace needlepoint::split
