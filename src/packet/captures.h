// A network's traffic from capture files, one for each switch.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "packet/source.h"

namespace needlepoint {

struct CaptureFile {
  std::string switch_name;  // The file's, less ".pcap", ".pcapng" and ".gz".
  std::filesystem::path path;
};

// One file, or those in a folder that are named or start like a capture, in the order of their
// switches' names. Hidden files are left out.
absl::StatusOr<std::vector<CaptureFile>> ListCaptures(const std::filesystem::path& path);

// Must keep the switches in the order given.
using TopologyMaker = std::function<Topology(const std::vector<std::string>& switch_names)>;

// Reads every file through once, for the timeline and to find any damage.
absl::StatusOr<Traffic> OpenCaptures(const std::filesystem::path& path, Nanos window_length,
                                     const TopologyMaker& make_topology);

// One switch's packets, without touching any other file.
absl::StatusOr<Lanes> OpenCapture(const std::filesystem::path& file, Nanos window_length,
                                  uint32_t switch_index, uint32_t site_index);

}  // namespace needlepoint
