#include "cli/recording.h"

#include <unistd.h>

#include <iostream>

#include "base/file.h"
#include "cli/output_file.h"
#include "cli/result_text.h"
#include "cli/text_table.h"

namespace needlepoint::cli {
namespace {

// Nothing for an exact result without rows, as most are.
std::string DescribeResult(const std::string& line) {
  const auto result = nlohmann::ordered_json::parse(line);
  return result.at("rows").empty() && result.at("affected").empty() ? "" : ResultText(result);
}

std::string Summarize(const nlohmann::ordered_json& stats) {
  const auto count = [&](const char* key) { return GroupDigits(stats.at(key)); };
  const double wall_seconds = stats.at("wall_seconds");
  return FormatTable({
      {"windows", fmt::format("{} in {:.1f} s", count("windows"), wall_seconds)},
      {"packets", count("packets")},
      {"results",
       fmt::format("{}: {} exact, {} late", count("results"), count("exact"), count("late"))},
      {"tuples", fmt::format("{}: {} a second, {} at the peak", count("tuples"),
                             count("tuples_per_second_mean"), count("tuples_per_second_peak"))},
      {"delivery", fmt::format("{:.2f} s after the window's close at p99",
                               stats.value("delivery_seconds_p99", 0.0))},
  });
}

}  // namespace

void AddRecordingOptions(CLI::App& command, RecordingOptions& options) {
  command.add_option("--out", options.out, "Write the results there, as JSON Lines")
      ->type_name("FILE");
  command.add_option("--stats", options.stats, "Write the run's statistics there, as JSON")
      ->type_name("FILE");
  command
      .add_option("--timeline", options.timeline,
                  "Write where each window's time went there, as JSON Lines")
      ->type_name("FILE");
  command.add_flag("--json", options.json, "Print results as JSON Lines on a terminal too");
}

absl::Status ReportAdmission(const std::vector<std::string>& refusals,
                             const std::vector<std::string>& coarse) {
  for (const std::string& note : coarse) fmt::print(stderr, "admitted coarser {}\n", note);
  for (const std::string& note : refusals) fmt::print(stderr, "refused {}\n", note);
  if (refusals.empty()) return absl::OkStatus();
  return OverLimit("{} {} refused", refusals.size(),
                   refusals.size() == 1 ? "query was" : "queries were");
}

absl::Status Recording::OpenFiles() {
  NP_RETURN_IF_ERROR(CheckApart(options_.out, options_.stats));
  NP_RETURN_IF_ERROR(CheckApart(options_.timeline, options_.out));
  NP_RETURN_IF_ERROR(CheckApart(options_.timeline, options_.stats));
  NP_RETURN_IF_ERROR(OpenOutput(options_.timeline, timeline_));
  NP_RETURN_IF_ERROR(OpenOutput(options_.stats, stats_));
  return OpenOutput(options_.out, out_);
}

absl::Status Recording::Follow(node::Participant& self, int64_t windows) {
  progress_.Show("Starting the cluster and planning");
  NP_ASSIGN_OR_RETURN(runtime::Cluster cluster, self.AwaitCluster());
  cluster.timeline = deploy::FirstWindows(cluster.timeline, windows);
  statistics_.NoteRefusals(self.start().refusals);
  coarse_ = self.start().coarse;
  const auto progress = [this](Window window, int64_t finished, int64_t total) {
    progress_.Clear();
    if (finished == total) return;
    if (options_.narrate) options_.narrate(window);
    progress_.Show(fmt::format("Window {}{}, {} results so far", GroupDigits(finished + 1),
                               total == kNever ? "" : " of " + GroupDigits(total),
                               GroupDigits(statistics_.results())));
  };
  conductor_.emplace(self, std::move(cluster), statistics_,
                     replay::Conductor::Hooks{std::bind_front(&Recording::Deliver, this), progress,
                                              timeline_.is_open() ? &timeline_ : nullptr});
  return conductor_->Run();
}

absl::Status Recording::Deliver(const std::vector<store::StoredResult>& page) {
  const bool to_file = out_.is_open();
  const bool as_text = !options_.json && (options_.narrate || (!to_file && IsTerminal(stdout)));
  if (!page.empty() && (as_text || !to_file)) progress_.Clear();
  for (const store::StoredResult& result : page) {
    if (as_text) std::cout << DescribeResult(result.line);
    if (to_file || !as_text) (to_file ? out_ : std::cout) << result.line << '\n';
  }
  const bool written = std::cout.flush() && (!to_file || out_.flush());
  return written ? absl::OkStatus() : SystemError("cannot write the results");
}

absl::Status Recording::Finish(Nanos wall_duration) {
  progress_.Clear();
  statistics_.NoteOther("conductor", ResourceUseOf(getpid()));
  const nlohmann::ordered_json stats = statistics_.ToJson(wall_duration);
  if (stats_.is_open() && !(stats_ << stats.dump(2) << '\n' << std::flush)) {
    return SystemError("cannot write " + options_.stats);
  }
  fmt::print(stderr, "{}", Summarize(stats));
  return ReportAdmission({statistics_.refusals().begin(), statistics_.refusals().end()}, coarse_);
}

}  // namespace needlepoint::cli
