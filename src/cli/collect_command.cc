#include "cli/inputs.h"
#include "cli/output_file.h"
#include "cli/recording.h"

namespace needlepoint::cli {
namespace {

struct CollectOptions {
  ClusterChoice cluster;
  RecordingOptions recording;
  int64_t windows = kNever;
};

absl::Status Collect(const CollectOptions& options) {
  const Nanos began = net::SteadyNow();
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, options.cluster.Read());
  NP_RETURN_IF_ERROR(CheckApart(options.recording.out, options.cluster.Path()));
  NP_RETURN_IF_ERROR(CheckApart(options.recording.stats, options.cluster.Path()));
  NP_RETURN_IF_ERROR(CheckApart(options.recording.timeline, options.cluster.Path()));
  NP_ASSIGN_OR_RETURN(const auto self,
                      node::Participant::Join(cluster, {protocol::Role::kConductor, 0}));
  self->loop().StopOnSignals();
  Recording recording(options.recording, cluster);
  NP_RETURN_IF_ERROR(recording.OpenFiles());
  const absl::Status followed = recording.Follow(*self, options.windows);
  const absl::Status finished = recording.Finish(net::SteadyNow() - began);
  return followed.ok() || absl::IsCancelled(followed) ? finished : followed;
}

}  // namespace

void AddCollectCommand(CLI::App& program) {
  const auto options = std::make_shared<CollectOptions>();
  CLI::App& command = AddCommand(program, "collect",
                                 "Record a running cluster's results and statistics, as `run` does",
                                 "needlepoint collect --cluster cluster.toml --windows 100 --out "
                                 "results.jsonl --stats stats.json",
                                 [options] { return Collect(*options); });
  AddClusterOptions(command, options->cluster);
  AddRecordingOptions(command, options->recording);
  command.add_option("--windows", options->windows, "Stop after the cluster's first N windows")
      ->type_name("N")
      ->check(CLI::PositiveNumber);
}

}  // namespace needlepoint::cli
