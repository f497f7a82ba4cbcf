// Options that several commands share. launch/inputs.h and launch/cluster_file.h load what they
// name.
#pragma once

#include <filesystem>
#include <string>

#include "cli/command.h"
#include "launch/cluster_file.h"
#include "launch/inputs.h"

namespace needlepoint::cli {

// --queries, --traces, --train, --scenario, --windows, --seed, --first-window, --config and
// --strategy. `options` must outlive the parsing.
void AddInputOptions(CLI::App& command, launch::InputOptions& options);

inline constexpr char kDirVariable[] = "NEEDLEPOINT_DIR";
inline constexpr char kClusterVariable[] = "NEEDLEPOINT_CLUSTER";

// Which cluster a command speaks to.
struct ClusterChoice {
  std::string dir = ".needlepoint";
  std::string file;  // Replaces the cluster file in `dir`.

  absl::StatusOr<launch::ClusterFile> Read() const;
  std::filesystem::path Path() const;
};

// Empty if it is not set.
std::string Variable(const char* name);

// --dir alone.
void AddDirOption(CLI::App& command, ClusterChoice& choice);
// --dir for a node's state, and --cluster.
void AddNodeOptions(CLI::App& command, ClusterChoice& choice);
// The same, but a typed --dir also chooses its cluster over NEEDLEPOINT_CLUSTER.
void AddClusterOptions(CLI::App& command, ClusterChoice& choice);

}  // namespace needlepoint::cli
