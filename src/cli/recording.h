// Results and statistics on their way from a cluster to files and the terminal.
#pragma once

#include <fstream>
#include <optional>

#include "cli/command.h"
#include "cli/terminal.h"
#include "replay/conductor.h"

namespace needlepoint::cli {

struct RecordingOptions {
  std::string out;
  std::string stats;
  std::string timeline;
  bool json = false;
  // If set, it is told of each window as it begins, and results are shown as text.
  std::function<void(Window)> narrate;
};

// --out, --stats, --timeline and --json.
void AddRecordingOptions(CLI::App& command, RecordingOptions& options);

// Prints the queries that were refused or made coarser. kResourceExhausted if any was refused.
absl::Status ReportAdmission(const std::vector<std::string>& refusals,
                             const std::vector<std::string>& coarse);

class Recording {
 public:
  // `cluster` outlives this.
  Recording(RecordingOptions options, const deploy::ClusterFile& cluster)
      : options_(std::move(options)), statistics_(cluster) {}

  absl::Status OpenFiles();

  // Waits for the cluster to start, and follows at most `windows` of it.
  absl::Status Follow(node::Participant& self, int64_t windows = kNever);

  // Writes the statistics and the summary. kResourceExhausted if a query was refused.
  absl::Status Finish(Nanos wall_duration);

 private:
  absl::Status Deliver(const std::vector<store::StoredResult>& page);

  const RecordingOptions options_;
  replay::Statistics statistics_;
  std::vector<std::string> coarse_;
  std::ofstream out_;
  std::ofstream stats_;
  std::ofstream timeline_;
  ProgressLine progress_;
  std::optional<replay::Conductor> conductor_;  // Its timers stay in the loop after it has run.
};

}  // namespace needlepoint::cli
