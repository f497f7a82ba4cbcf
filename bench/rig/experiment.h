// Runs a scenario on the rig. docs/internals/rig.md says what is real there, and what is not.
#pragma once

#include <ostream>

#include "base/parallel.h"
#include "deploy/inputs.h"
#include "rig/cluster.h"

namespace needlepoint::rig {

struct Experiment {
  enum class Plans : uint8_t {
    kAuto,      // Recorded ones, if they are for the same settings and queries.
    kLive,      // The real planners train, admit and replan, and their plans are recorded.
    kRecorded,  // Even if they are for other settings.
  };

  deploy::InputOptions inputs;  // With a scenario.
  std::string cache;
  Plans plans = Plans::kAuto;
  double most_drift_percent = 100;  // See Fleet.
  Hardware hardware;
  std::vector<Fault> faults;
  size_t threads = CoreCount();
};

// Writes the results as `needlepoint run --out` does. Returns what its --stats holds, with the
// rig's own measurements, and its modes under "rig".
absl::StatusOr<nlohmann::ordered_json> Run(const Experiment& experiment, std::ostream& results);

}  // namespace needlepoint::rig
