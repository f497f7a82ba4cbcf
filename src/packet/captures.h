// A network's traffic from captures, one for each switch.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "packet/capture_files.h"
#include "packet/source.h"

namespace needlepoint {

// Must keep the switches in the order given.
using TopologyMaker = std::function<Topology(const std::vector<std::string>& switch_names)>;

// Reads every file through once, for the timeline and to find any damage.
absl::StatusOr<Traffic> OpenCaptures(const std::filesystem::path& path, Nanos window_length,
                                     const TopologyMaker& make_topology);

// One switch's packets, from a Capture's `path`.
absl::StatusOr<Lanes> OpenCapture(const std::filesystem::path& path, Nanos window_length,
                                  uint32_t switch_index, uint32_t site_index,
                                  const std::vector<uint32_t>& core_ports = {});

}  // namespace needlepoint
