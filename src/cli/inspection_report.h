// What `inspect` says of a victim, from one window's counts and sample.
#pragma once

#include "api/protocol.h"
#include "cli/sampled_packet.h"

namespace needlepoint::cli {

struct Inspection {
  Prefix victim;
  std::vector<Prefix> more_victims;  // Of the same IP version. The rules are for the first.
  Nanos window_length = 0;
  query::Result counts;  // Of allocate::InspectionCount.
  uint32_t one_in = 1;
  std::vector<SampledPacket> sample;
  bool has_fallen = false;  // A later window had far less traffic.

  std::vector<Prefix> Victims() const;
  // These are estimates if any switch is sampled.
  int64_t Packets() const;
  int64_t Bytes() const;
  // The thinning that suits this window's traffic.
  uint32_t BestOneIn() const;
  // Whether the sample is about as large as the counts say that it should be. If not, a switch or a
  // stream node cut it short, and it may favour some packets.
  bool IsSampleWhole() const;
};

// docs/operations/inspect.md describes the JSON.
api::Json InspectionJson(const Inspection& inspection);
std::string InspectionText(const api::Json& report);

}  // namespace needlepoint::cli
