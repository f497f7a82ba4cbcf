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

// --dir alone, and --dir with --cluster.
void AddDirOption(CLI::App& command, ClusterChoice& choice);
void AddClusterOptions(CLI::App& command, ClusterChoice& choice);

}  // namespace needlepoint::cli
