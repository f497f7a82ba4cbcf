// A network's traffic from captures, one for each switch.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "capture/capture_files.h"
#include "packet/source.h"

namespace needlepoint {

// Must keep the switches in the order given.
using TopologyMaker = std::function<Topology(const std::vector<std::string>& switch_names)>;

enum class CaptureUse : uint8_t { kReplay, kTraining };

// Reads every file through, for the timeline and to find any damage. A replay's core ports must be
// ones that its captures can have. Adds each switch's extent to `extents`.
absl::StatusOr<Traffic> OpenCaptures(const std::filesystem::path& path, Nanos window_length,
                                     const TopologyMaker& make_topology,
                                     CaptureUse use = CaptureUse::kReplay,
                                     std::vector<CaptureExtent>* extents = nullptr);

// One switch's packets, from a Capture's `path`. Windows lack what `known` has and the capture no
// longer does. `known` is then widened to what it has now.
absl::StatusOr<Lanes> OpenCapture(const std::filesystem::path& path, Nanos window_length,
                                  const Topology::Switch& origin, CaptureExtent& known);

// For a source whose packets all come in at port 0, such as an interface or a scenario.
absl::Status CheckHasOnlyPortZero(const Topology::Switch& origin);

}  // namespace needlepoint
