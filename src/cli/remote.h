// What the commands that call a cluster's API share.
#pragma once

#include <memory>

#include "api/client.h"
#include "cli/inputs.h"
#include "cli/terminal.h"

namespace needlepoint::cli {

struct Remote {
  // As typed. The environment names the cluster only if none of these three does, so that a
  // variable left over from production cannot redirect a change that is meant for a lab.
  std::string dir;
  std::string file;
  std::string addresses;  // With commas between.

  std::string credentials;
  std::string token_file;
  double timeout_seconds = 60;
  bool json = false;

  absl::StatusOr<std::unique_ptr<api::Client>> Connect() const;

  absl::StatusOr<deploy::ClusterFile> ReadClusterFile() const;

  // The folder, if this names a local cluster.
  std::optional<std::string> LocalDir() const;

  // A name or a window that the cluster does not know is bad input.
  absl::StatusOr<api::Json> Get(const std::vector<std::string>& path,
                                const api::QueryString& query = {}) const;
  // Likewise, and so is a name that is taken.
  absl::StatusOr<api::Json> Post(const std::vector<std::string>& path, const api::Json& body) const;
};

// --dir, --cluster, --api, --credentials, --token-file, --timeout and --json.
void AddRemoteOptions(CLI::App& command, Remote& remote);

// Says which of the names no query has now. Empty if there is none, or no planner answers soon.
std::string DescribeUnknownQueries(Remote remote, std::vector<std::string> names, bool events);

// Turns the line of a result or an event into what is printed: itself, unless standard output is a
// terminal.
std::function<std::string(const std::string& line)> LineFormat(const Remote& remote, bool events);

// Prints each line of "results" or "events" as it comes, until `last` says that it was the last.
// `check` is as for Client::Watch.
absl::Status PrintLog(const Remote& remote, const std::string& log, const api::QueryString& query,
                      const std::function<bool(const std::string& line)>& last,
                      const std::function<absl::Status()>& check = nullptr);

}  // namespace needlepoint::cli
