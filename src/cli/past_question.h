// Asks a cluster about its switches' recordings.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/remote.h"
#include "query/compile.h"

namespace needlepoint::cli {

struct PastOptions {
  std::string from;  // Empty if the question is not about the past.
  std::optional<std::string> to;
  std::optional<int64_t> windows;
  bool total = false;
  int64_t one_in = 1;
};

// --from, --to and --windows. Gives the first.
CLI::Option* AddPastOptions(CLI::App& command, PastOptions& options);

// Gives each result to `take`, in order, and shows the progress meanwhile. If its planner fails, it
// asks another for the rest. The sources must hold one query.
absl::Status AskAboutPast(const Remote& remote, const std::vector<query::SourceFile>& sources,
                          const PastOptions& options,
                          const std::function<absl::Status(const api::Json& result)>& take);

}  // namespace needlepoint::cli
