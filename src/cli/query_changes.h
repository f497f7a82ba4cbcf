// The `query` commands that change what runs.
#pragma once

#include "cli/remote.h"

namespace needlepoint::cli {

struct ChangeOptions {
  Remote remote;
  api::ChangeRequest request;  // Its sources come from `paths`.
  std::vector<std::string> paths;
  std::vector<std::string> replaces;  // Each is NAME=VERSION.
  bool dry_run = false;
  bool explain = false;
  std::string expression;  // Of `query run`.
};

struct LoadedQueries {
  std::vector<query::SourceFile> sources;
  std::vector<query::Query> queries;
};

// Reads and checks query files, without a cluster. A path of "-" is standard input.
absl::StatusOr<LoadedQueries> LoadQueryFiles(const std::vector<std::string>& paths);

// `add`, `apply` and `rm`. Fails if a query was refused or not found; the others take effect.
absl::Status ChangeQueries(const ChangeOptions& options);

// Adds a query that expires, and prints its results.
absl::Status RunQuery(const ChangeOptions& options);

}  // namespace needlepoint::cli
