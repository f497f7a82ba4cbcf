// What `run`, `demo`, `up` and `init` share.
#pragma once

#include "cli/inputs.h"
#include "cli/recording.h"
#include "deploy/supervisor.h"

namespace needlepoint::cli {

inline constexpr int64_t kMaxDefaultThreads = 8;  // Of a switch; a scenario has no more lanes.

struct ClusterOptions {
  deploy::InputOptions inputs;
  double speed = 0;
  int64_t threads = 0;  // For each switch; 0 shares out this machine's cores.
  bool xdp = false;     // For every live interface.
};

void AddSpeedOption(CLI::App& command, ClusterOptions& options);

CLI::Option* AddXdpFlag(CLI::App& command, ClusterOptions& options);

// The input options, --speed and --threads.
void AddClusterInputs(CLI::App& command, ClusterOptions& options);

// Checks the inputs, so that no process is started for bad ones. The nodes have no addresses yet.
absl::StatusOr<deploy::ClusterFile> PrepareCluster(const ClusterOptions& options, bool standing);

// The same for a standing cluster whose switches read interfaces.
absl::StatusOr<deploy::ClusterFile> PrepareLiveCluster(const ClusterOptions& options,
                                                       std::vector<deploy::SwitchEntry> switches);

// Starts a cluster in `dir`, or in a temporary folder if that is empty, records its windows, and
// stops it.
absl::Status RunToEnd(const ClusterOptions& options, const RecordingOptions& recording,
                      const std::string& dir);

// Readies the folder for a new cluster, whose store would wait for ever on a disk without room.
// The caller has taken its turn.
absl::Status ClaimFolder(const deploy::StateFolder& folder);

}  // namespace needlepoint::cli
