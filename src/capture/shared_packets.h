// Refuses captures of different switches that have the same packets.
#pragma once

#include "capture/capture_files.h"
#include "capture/packet_sample.h"
#include "config/config.h"

namespace needlepoint {

// Takes a sample for each capture. One whose settings count repeats is not compared.
absl::Status CheckShareNoPackets(const std::vector<Capture>& captures,
                                 const std::vector<PacketSample>& samples, const Config& config);

}  // namespace needlepoint
