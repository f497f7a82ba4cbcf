// The rig's command line. bench/experiment.py runs it, and scores the results.
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "base/file.h"
#include "rig/experiment.h"
#include "rig/wall_clock.h"

namespace needlepoint::rig {
namespace {

constexpr double kLongestFaultSeconds = 1e6;

struct RunOptions {
  Experiment experiment;
  std::vector<std::tuple<std::string, std::string, double, double>> faults;
  double link_mbit = 0;
  int64_t step_milliseconds = Hardware().step / kMillisecond;
  std::string out;
  std::string stats;
};

absl::StatusOr<Fault> MakeFault(const std::string& kind, const std::string& target, double at,
                                double lasts) {
  const std::map<std::string, Fault::Kind> kinds = {
      {"kill", Fault::Kind::kKill}, {"pause", Fault::Kind::kPause}, {"cut", Fault::Kind::kCut}};
  if (!kinds.contains(kind)) return BadInput("a fault is kill, pause or cut, not `{}`", kind);
  for (const double seconds : {at, lasts}) {
    if (seconds >= 0 && seconds <= kLongestFaultSeconds) continue;
    return BadInput("a fault's times are from 0 to {} seconds", kLongestFaultSeconds);
  }
  return Fault{kinds.at(kind), target, static_cast<Nanos>(at * kSecond),
               static_cast<Nanos>(lasts * kSecond)};
}

absl::Status RunAndWrite(RunOptions options) {
  Experiment& experiment = options.experiment;
  experiment.hardware.link_bits_per_second = options.link_mbit * 1e6;
  experiment.hardware.step = options.step_milliseconds * kMillisecond;
  for (const auto& words : options.faults) {
    NP_ASSIGN_OR_RETURN(experiment.faults.emplace_back(), std::apply(MakeFault, words));
  }
  std::ofstream results(options.out);
  if (!results) return SystemError("cannot write " + options.out);
  NP_ASSIGN_OR_RETURN(const nlohmann::ordered_json stats, Run(experiment, results));
  if (!results.flush()) return SystemError("cannot write " + options.out);
  return ReplaceFile(options.stats, stats.dump() + "\n");
}

void AddRunOptions(CLI::App& command, RunOptions& options) {
  Experiment& experiment = options.experiment;
  command.add_option("--scenario", experiment.inputs.scenario)->required();
  command.add_option("--seed", experiment.inputs.seed, "Replaces the scenario's");
  command.add_option("--windows", experiment.inputs.windows, "Only the first so many");
  command.add_option("--cache", experiment.cache, "A folder for one recording")->required();
  command.add_option("--out", options.out, "For the results")->required();
  command.add_option("--stats", options.stats, "For the statistics")->required();
  using enum Experiment::Plans;
  const std::map<std::string, Experiment::Plans> plans = {
      {"auto", kAuto}, {"live", kLive}, {"recorded", kRecorded}};
  command.add_option("--plans", experiment.plans, "By default, recorded ones if they suit")
      ->transform(CLI::CheckedTransformer(plans).description("auto|live|recorded"));
  command
      .add_option("--most-drift", experiment.most_drift_percent,
                  "Count a cached window again if over this percentage of its pins differ")
      ->check(CLI::Range(0.0, 100.0));
  command.add_flag("--charge-cpu", experiment.hardware.charges_cpu, "Computing takes time");
  command.add_option("--link-mbit", options.link_mbit, "Each switch's link; no limit by default")
      ->check(CLI::Range(0.001, 1e6));
  command.add_option("--step", options.step_milliseconds, "In ms; also the delay in the cluster")
      ->check(CLI::Range(1, 40));
  command.add_option("--fault", options.faults, "kill|pause|cut TARGET AT_SECONDS FOR_SECONDS");
  command.add_option("--threads", experiment.threads)->check(CLI::Range(1, 1'024));
}

struct ServeOptions {
  std::string cluster;
  std::string cache;
  std::string host;
  std::string scenario;  // To count.
  int64_t lead_seconds = 15;
};

void AddServeOptions(CLI::App& command, ServeOptions& options) {
  command.add_option("--cluster", options.cluster, "The cluster file")->required();
  command.add_option("--cache", options.cache, "What `rig run` recorded")->required();
}

absl::Status Serve(const ServeOptions& options, bool switches) {
  std::signal(SIGPIPE, SIG_IGN);
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, deploy::ReadClusterFile(options.cluster));
  const Cache cache(options.cache);
  if (!options.scenario.empty())
    return CountSwitches(cluster, options.scenario, cache, options.host);
  return switches ? ServeSwitches(cluster, cache, options.host)
                  : PublishPlans(cluster, cache, options.lead_seconds * kSecond);
}

int Main(int count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("rig"));
  spdlog::set_pattern("%T %^%l%$: %v");
  spdlog::cfg::load_env_levels();
  CLI::App app(
      "Runs Needlepoint's real roles against cached snapshots. See docs/internals/rig.md.");
  app.require_subcommand(1);
  RunOptions run;
  AddRunOptions(*app.add_subcommand("run", "A whole cluster, on virtual time"), run);
  ServeOptions serve;
  CLI::App& plans = *app.add_subcommand("plans", "Start a real cluster on the recorded plans");
  AddServeOptions(plans, serve);
  plans.add_option("--lead", serve.lead_seconds, "Seconds until the first window")
      ->check(CLI::Range(1, 3'600));
  CLI::App& switches = *app.add_subcommand("switches", "Real switches that serve cached windows");
  CLI::App& part = *app.add_subcommand("count", "Make one host's part of a recording again");
  part.add_option("--scenario", serve.scenario, "The recording's")
      ->required()
      ->check(CLI::ExistingFile);
  for (CLI::App* command : {&switches, &part}) {
    AddServeOptions(*command, serve);
    command->add_option("--host", serve.host, "As the cluster file names it")->required();
  }
  CLI11_PARSE(app, count, arguments);
  const absl::Status status =
      plans || switches || part ? Serve(serve, switches.parsed()) : RunAndWrite(std::move(run));
  if (status.ok()) return 0;
  fmt::print(stderr, "rig: {}\n", std::string(status.message()));
  return absl::IsInvalidArgument(status) ? 2 : 1;
}

}  // namespace
}  // namespace needlepoint::rig

int main(int count, char** arguments) { return needlepoint::rig::Main(count, arguments); }
