#include "cli/inputs.h"

namespace needlepoint::cli {

void AddInputOptions(CLI::App& command, launch::InputOptions& options) {
  const auto path = [&](const std::string& name, std::string& value, const std::string& type,
                        const std::string& description) {
    return command.add_option(name, value, description)->type_name(type)->group("Inputs");
  };
  const auto number = [&](const std::string& name, auto& value, const std::string& description) {
    return command.add_option(name, value, description)->type_name("N")->group("Inputs");
  };
  path("--queries", options.queries, "PATH", "A .npq file, or a folder of them");
  auto* traces = path("--traces", options.traces, "DIR", "Captures, one for each switch");
  path("--train", options.train, "DIR", "Captures to plan from");
  auto* scenario =
      path("--scenario", options.scenario, "FILE", "Generated switches, traffic and queries")
          ->excludes(traces);
  number("--windows", options.windows, "Only the first N windows");
  number("--seed", options.seed, "Replaces the scenario's seed")->needs(scenario);
  number("--first-window", options.first_window, "Moves the scenario to start at this window")
      ->needs(scenario);
  path("--config", options.config, "FILE", "Settings, in TOML");
  path("--strategy", options.strategy, "NAME", "A baseline planner, such as sonata");
}

std::filesystem::path ClusterChoice::Path() const {
  return file.empty() ? std::filesystem::path(dir) / launch::kClusterFileName
                      : std::filesystem::path(file);
}

absl::StatusOr<launch::ClusterFile> ClusterChoice::Read() const {
  if (file.empty() && !std::filesystem::exists(Path())) {
    return absl::NotFoundError(
        fmt::format("there is no cluster in {}; `needlepoint up` starts one", dir));
  }
  return launch::ReadClusterFile(Path());
}

void AddDirOption(CLI::App& command, ClusterChoice& choice) {
  command.add_option("--dir", choice.dir, "Where the cluster's state lives on this machine")
      ->type_name("DIR")
      ->envname(kDirVariable)
      ->capture_default_str();
}

void AddClusterOptions(CLI::App& command, ClusterChoice& choice) {
  AddDirOption(command, choice);
  command.add_option("--cluster", choice.file, "The cluster file of a deployment")
      ->type_name("FILE")
      ->envname(kClusterVariable);
}

}  // namespace needlepoint::cli
