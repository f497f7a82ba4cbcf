#include <algorithm>
#include <ranges>

#include "base/file.h"
#include "cli/command.h"
#include "packet/timeline.h"
#include "traffic/scenario_files.h"

namespace needlepoint::cli {
namespace {

struct GenOptions {
  std::string scenario;
  std::string out;
  traffic::ScenarioOptions changes;
  bool queries_only = false;
};

// Only traces/ marks a folder as earlier output, and its captures are checked when they are
// replaced. Any other queries.npq, table or config.toml may be the user's own work.
absl::Status CheckNothingIsLost(const GenOptions& options, const traffic::Scenario& scenario) {
  const std::filesystem::path folder = options.out;
  if (!options.queries_only && is_directory(folder / "traces")) return absl::OkStatus();
  const auto check = [](const std::filesystem::path& path, const std::string& text) {
    if (!exists(path) || ReadFile(path, text.size()).value_or("") == text) return absl::OkStatus();
    return BadInput("{} is not this scenario's; move it, or pick another folder", path.string());
  };
  NP_RETURN_IF_ERROR(check(folder / "queries.npq", scenario.Queries().text));
  for (const auto& [written, table] : traffic::TableFilesOf(scenario))
    NP_RETURN_IF_ERROR(check(folder / written, *table));
  if (options.queries_only) return absl::OkStatus();
  return check(folder / "config.toml", FormatConfig(scenario.config()));
}

absl::Status Gen(const GenOptions& options) {
  NP_ASSIGN_OR_RETURN(const auto scenario,
                      traffic::Scenario::Load(options.scenario, options.changes));
  NP_RETURN_IF_ERROR(CheckNothingIsLost(options, *scenario));
  if (options.queries_only) return traffic::WriteScenarioQueries(*scenario, options.out);
  NP_RETURN_IF_ERROR(traffic::WriteScenarioFiles(*scenario, options.out));
  const Traffic traffic = scenario->traffic();
  fmt::print(stderr, "Wrote {}. Switches: {}; windows: {}.\n", options.out,
             traffic.topology.switches.size(), CountWindows(traffic.timeline));
  const auto [first, last] = traffic.timeline.stretches.front();
  const auto windows = std::views::iota(first, last + 1);
  if (std::ranges::any_of(windows, [&](Window w) { return !scenario->ChangesAt(w).empty(); })) {
    fmt::print(stderr, "queries.npq has the first window's queries; later changes are left out.\n");
  }
  if (std::ranges::any_of(windows, [&](Window w) { return !scenario->OutagesIn(w).empty(); })) {
    fmt::print(stderr, "The captures have every packet; the outages are left out.\n");
  }
  return absl::OkStatus();
}

}  // namespace

void AddGenCommand(CLI::App& program) {
  const auto options = std::make_shared<GenOptions>();
  CLI::App& command = AddCommand(
      program, "gen", "Write a scenario as files: traces/, train/, queries.npq and config.toml",
      "needlepoint gen --scenario scenarios/demo.toml --out demo\n"
      "needlepoint gen --scenario scenarios/small-storm.toml --windows 3 --seed 7 --out storm",
      [options] { return Gen(*options); });
  command.add_option("--scenario", options->scenario, "The scenario")
      ->type_name("FILE")
      ->required();
  command.add_option("--out", options->out, "The folder for the files")
      ->type_name("DIR")
      ->required();
  command.add_flag("--queries-only", options->queries_only, "Write only queries.npq and its table");
  command.add_option("--windows", options->changes.windows, "Replaces the number of windows")
      ->type_name("N");
  command.add_option("--seed", options->changes.seed, "Replaces the seed")->type_name("N");
  command
      .add_option("--first-window", options->changes.first_window,
                  "Moves the scenario to start at this window")
      ->type_name("N");
}

}  // namespace needlepoint::cli
