// The `query` commands that change what runs.
#pragma once

#include "cli/past_question.h"
#include "cli/remote.h"
#include "query/result.h"

namespace needlepoint::cli {

struct ChangeOptions {
  Remote remote;
  api::ChangeRequest request;  // Its sources come from `paths`.
  std::vector<std::string> paths;
  std::vector<std::string> replaces;  // Each is NAME=VERSION.
  bool dry_run = false;
  bool explain = false;
  std::string expression;  // Of `query run`.
  PastOptions past;
};

struct LoadedQueries {
  std::vector<query::SourceFile> sources;
  std::vector<query::Query> queries;
};

// Reads and checks query files, without a cluster. A path of "-" is standard input.
absl::StatusOr<LoadedQueries> LoadQueryFiles(const std::vector<std::string>& paths);

// Sources that hold only that query of theirs, with its tables.
std::vector<query::SourceFile> SourcesOf(const query::Query& query,
                                         const std::vector<query::SourceFile>& sources);

// `add`, `apply` and `rm`. Fails if a query was refused or not found; the others take effect.
absl::Status ChangeQueries(const ChangeOptions& options);

// A name for a query that expires.
std::string NewRunName();

// Adds the queries in `text` for one window, and gives their results, in any order. Those in
// `spare` are left out if they are refused. A result's `query` is set.
absl::StatusOr<std::vector<query::Result>> AskForOneWindow(const Remote& remote,
                                                           const std::string& text,
                                                           const std::set<std::string>& spare);

// Adds a query that expires, or asks the recording, and prints its results.
absl::Status RunQuery(const ChangeOptions& options);

}  // namespace needlepoint::cli
