// A scenario as files, which give the same results as the scenario itself.
#pragma once

#include <filesystem>

#include "traffic/scenario.h"

namespace needlepoint::traffic {

// Writes traces/ and train/ with a capture for each switch, queries.npq and config.toml. The
// queries are those of the first window. Replaces an earlier run's files, but refuses folders that
// hold anything else, since a replay would take it for one more switch.
absl::Status WriteScenarioFiles(const Scenario& scenario, const std::filesystem::path& folder);

// Only queries.npq, and customers.csv if the scenario has that table.
absl::Status WriteScenarioQueries(const Scenario& scenario, const std::filesystem::path& folder);

}  // namespace needlepoint::traffic
