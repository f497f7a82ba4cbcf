// Options that several commands share. deploy/inputs.h and deploy/cluster_file.h load what they
// name.
#pragma once

#include <filesystem>
#include <string>

#include "cli/command.h"
#include "deploy/cluster_file.h"
#include "deploy/inputs.h"

namespace needlepoint::cli {

// --queries, --traces, --train, --scenario, --windows, --seed, --first-window, --config,
// --strategy, --ports, --mtu, --repeats and --tunnel. `options` must outlive the parsing.
void AddInputOptions(CLI::App& command, deploy::InputOptions& options);

// From a list such as "eth0,eth1:7". Without a number, an interface's in_port is its place, from 0.
absl::StatusOr<std::vector<LiveInterface>> ParseInterfaces(const std::string& list);
CLI::Option* AddInterfaceOption(CLI::App& command, std::vector<LiveInterface>& interfaces);
CLI::Option* AddTunnelOption(CLI::App& command, std::optional<MirrorTunnel>& tunnel);

// --sflow and --exporter. Gives the first.
struct SflowOptions {
  std::optional<net::Address> listen;
  std::vector<std::string> exporters;  // Each is [NAME=]ADDRESS.

  // One for each exporter, named by its address if it has no name; or one for loopback.
  std::vector<deploy::SwitchEntry> Switches(const std::string& loopback_name) const;
};
CLI::Option* AddSflowOptions(CLI::App& command, SflowOptions& options);

inline constexpr char kDirVariable[] = "NEEDLEPOINT_DIR";
inline constexpr char kClusterVariable[] = "NEEDLEPOINT_CLUSTER";

// Which cluster a command speaks to.
struct ClusterChoice {
  std::string dir = ".needlepoint";
  std::string file;  // Replaces the cluster file in `dir`.

  absl::StatusOr<deploy::ClusterFile> Read() const;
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
