#include "cli/local_cluster.h"

namespace needlepoint::cli {
namespace {

struct RunOptions {
  ClusterOptions cluster;
  RecordingOptions recording;
  std::string dir;
};

}  // namespace

void AddRunCommand(CLI::App& program) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = AddCommand(
      program, "run", "Replay captures or a scenario on a local cluster, then stop it",
      "needlepoint run --queries floods.npq --traces captures --out results.jsonl\n"
      "needlepoint run --scenario scenarios/small-storm.toml --windows 5 --stats stats.json",
      [options] { return RunToEnd(options->cluster, options->recording, options->dir); });
  AddClusterInputs(command, options->cluster);
  AddRecordingOptions(command, options->recording);
  command.add_option("--dir", options->dir, "Keep the cluster's state and logs there")
      ->type_name("DIR");
}

}  // namespace needlepoint::cli
