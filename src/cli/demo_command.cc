#include <fmt/format.h>

#include "base/file.h"
#include "cli/local_cluster.h"
#include "demo_scenario.h"

namespace needlepoint::cli {
namespace {

struct DemoOptions {
  ClusterOptions cluster{.speed = 1};
  RecordingOptions recording;
};

void Narrate(const traffic::Scenario& scenario, Window window) {
  const Nanos length = scenario.config().window_length;
  for (const traffic::Attack& attack : scenario.AttacksIn(window)) {
    if (attack.start < window * length) continue;
    std::vector<std::string> victims;
    for (const Prefix& victim : attack.victims) victims.push_back(FormatAddress(victim));
    fmt::print(stderr, "\n--> The generator starts a {} attack on {}.\n\n", attack.kind,
               fmt::join(victims, ", "));
  }
}

absl::Status Demo(DemoOptions options) {
  const TemporaryFolder folder;
  options.cluster.inputs.scenario = folder.path() / "demo.toml";
  NP_RETURN_IF_ERROR(ReplaceFile(options.cluster.inputs.scenario, kDemoScenario));
  NP_ASSIGN_OR_RETURN(const auto scenario, deploy::LoadScenario(options.cluster.inputs));
  fmt::print(stderr,
             "Starting {} switches and {} stream nodes, with queries for SYN floods, slow\n"
             "connections and suddenly popular hosts. Results with rows follow. Ctrl-C stops.\n",
             scenario->traffic().topology.switches.size(), scenario->config().stream_nodes);
  options.recording.narrate = [&](Window window) { Narrate(*scenario, window); };
  return RunToEnd(options.cluster, options.recording, "");
}

}  // namespace

void AddDemoCommand(CLI::App& program) {
  const auto options = std::make_shared<DemoOptions>();
  CLI::App& command = AddCommand(
      program, "demo", "Watch a small cluster find three generated attacks",
      "needlepoint demo\nneedlepoint demo --speed 4", [options] { return Demo(*options); });
  AddSpeedOption(command, options->cluster);
  AddRecordingOptions(command, options->recording);
}

}  // namespace needlepoint::cli
