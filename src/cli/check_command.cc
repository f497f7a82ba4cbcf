#include <fstream>
#include <set>

#include "base/file.h"
#include "cli/truth.h"
#include "reference/probes.h"

namespace needlepoint::cli {
namespace {

using reference::Assignment;
using Lines = std::vector<std::string>;

struct Options {
  TruthOptions truth;
  std::string results;
  std::vector<std::string> truth_files;
  bool floor = false;
  bool json = false;
};

// Without the blank ones.
absl::StatusOr<Lines> ReadLines(const std::string& path) {
  std::ifstream in(path);
  Lines lines;
  for (std::string line; std::getline(in, line);) {
    if (line.find_first_not_of(" \t\r") != std::string::npos) lines.push_back(std::move(line));
  }
  if (!in.eof()) return BadInput("{}", std::string(SystemError("cannot read " + path).message()));
  return lines;
}

// A version counts as refused if it has no result at all.
std::vector<Assignment> ScheduleAsRun(const Workload& workload, const Lines& results) {
  std::map<std::pair<std::string, int64_t>, std::set<Window>> answered;
  for (const std::string& line : results) {
    if (const auto id = reference::IdentifyResult(line))
      answered[{id->query, id->version}].insert(id->window);
  }
  return reference::Schedule(workload.submissions, [&](const Assignment& each) {
    const std::set<Window>& windows = answered[{each.query.name, each.version}];
    const auto first = windows.lower_bound(each.windows.first);
    return first != windows.end() && each.Answers(*first);
  });
}

absl::Status ReadTruth(const std::string& path, reference::Ledger& ledger) {
  NP_ASSIGN_OR_RETURN(const Lines lines, ReadLines(path));
  for (size_t i = 0; i < lines.size(); ++i) {
    if (const absl::Status status = ledger.AddTruthLine(lines[i]); !status.ok()) {
      return BadInput("{}: entry {}: {}", path, i + 1, std::string(status.message()));
    }
  }
  return absl::OkStatus();
}

// In tuples a second.
absl::StatusOr<double> MeasureFloor(const Workload& workload,
                                    const std::vector<Assignment>& sampled, size_t threads) {
  std::vector<Assignment> floors;
  for (const Assignment& each : sampled) {
    if (auto floor = reference::FloorQuery(each.query))
      floors.push_back({*std::move(floor), each.version, each.windows});
  }
  int64_t tuples = 0;
  NP_RETURN_IF_ERROR(reference::Evaluate(workload.traffic, floors, {.threads = threads},
                                         [&](const query::Result& count) {
                                           if (!count.rows.empty())
                                             tuples += std::get<int64_t>(count.rows[0][0]);
                                           return absl::OkStatus();
                                         }));
  const Nanos duration = std::ssize(workload.windows) * workload.traffic.window_length;
  return tuples == 0 ? 0 : static_cast<double>(tuples) * kSecond / static_cast<double>(duration);
}

absl::Status Verdict(const reference::Report& report) {
  if (report.faults.Total() > 0) {
    return absl::DataLossError(fmt::format("the results have faults: {}", report.faults.Total()));
  }
  if (report.refused > 0) return OverLimit("queries without any result: {}", report.refused);
  return absl::OkStatus();
}

absl::Status Check(const Options& options) {
  NP_ASSIGN_OR_RETURN(const Lines results, ReadLines(options.results));
  NP_ASSIGN_OR_RETURN(const Workload workload, LoadWorkload(options.truth.inputs));
  const std::vector<Assignment> assignments = ScheduleAsRun(workload, results);
  const auto sampled = SampleAssignments(assignments, workload, options.truth.sample_percent);
  const size_t threads = options.truth.threads;

  reference::Ledger ledger(assignments, workload.traffic.timeline, workload.traffic.window_length);
  for (const std::string& path : options.truth_files) NP_RETURN_IF_ERROR(ReadTruth(path, ledger));
  if (options.truth_files.empty()) {
    NP_RETURN_IF_ERROR(reference::Evaluate(workload.traffic, sampled, {.threads = threads},
                                           [&](query::Result truth) {
                                             ledger.AddTruth(std::move(truth));
                                             return absl::OkStatus();
                                           }));
  }
  for (const std::string& line : results) ledger.AddResultLine(line);

  reference::Report report = reference::Score(ledger, workload.attacks);
  if (report.results > 0 && report.results_checked.count == 0) {
    return BadInput("no result could be checked: --truth or --sample covers none of them");
  }
  if (options.floor) {
    NP_ASSIGN_OR_RETURN(report.floor_tuples_per_second, MeasureFloor(workload, sampled, threads));
  }
  fmt::print("{}", options.json ? FormatReportAsJson(report) : FormatReport(report));
  std::fflush(stdout);
  return Verdict(report);
}

}  // namespace

void AddCheckCommand(CLI::App& program) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      AddCommand(program, "check", "Score a run's results against the true ones",
                 "needlepoint check results.jsonl --queries queries --traces captures\n"
                 "needlepoint check results.jsonl --scenario storm.toml --truth truth.jsonl --json",
                 [options] { return Check(*options); });
  command.add_option("results", options->results, "What `run --out` wrote")
      ->type_name("FILE")
      ->required();
  AddTruthOptions(command, options->truth);
  command
      .add_option("--truth", options->truth_files,
                  "What `reference` wrote; repeat it for each shard")
      ->type_name("FILE")
      ->allow_extra_args(false);
  command.add_flag("--floor", options->floor,
                   "Also find the fewest tuples that could give the true results");
  command.add_flag("--json", options->json, "Print the score as JSON");
}

}  // namespace needlepoint::cli
