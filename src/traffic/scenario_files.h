// A scenario as files, which give the same results as the scenario itself.
#pragma once

#include <filesystem>

#include "traffic/scenario.h"

namespace needlepoint::traffic {

// Writes traces/ and train/ with a capture for each switch, queries.npq and config.toml. The
// queries are those of the first window. Replaces an earlier run's files, but refuses folders that
// hold anything else, since a replay would take it for one more switch.
absl::Status WriteScenarioFiles(const Scenario& scenario, const std::filesystem::path& folder);

// The tables that its queries name by relative paths, by those paths.
query::TableTexts TableFilesOf(const Scenario& scenario);

// Only queries.npq and those tables.
absl::Status WriteScenarioQueries(const Scenario& scenario, const std::filesystem::path& folder);

}  // namespace needlepoint::traffic
