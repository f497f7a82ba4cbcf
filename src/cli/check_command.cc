#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/terminal.h"
#include "cli/truth.h"
#include "reference/complete.h"
#include "scoring/victim_times.h"

namespace needlepoint::cli {
namespace {

using reference::Assignment;
using Lines = std::vector<std::string>;

constexpr int64_t kLiveChangeDelayWindows = 4;

struct CheckOptions {
  TruthOptions truth;
  std::string results;
  std::vector<std::string> truth_files;
  std::optional<int64_t> change_delay;
  std::vector<std::string> down;
  std::string stats;
  std::string baseline;
  std::string events;
  // Tells whether each degraded result without rows is truly empty. Off, as it reads the packets
  // again. Turn it on if the truth is partial and many results are degraded. See
  // journal/counting-rules.md.
  bool decide = false;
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

reference::Answered FindAnswered(const Lines& results) {
  reference::Answered answered;
  for (const std::string& line : results) {
    if (const auto id = reference::IdentifyResult(line)) {
      answered[id->query].try_emplace(id->window, id->version);
    }
  }
  return answered;
}

// A version counts as refused if it has no result at all.
std::vector<Assignment> ScheduleAsRun(const Workload& workload, reference::Answered answered) {
  return reference::Schedule(workload.submissions, [&](const Assignment& each) {
    return std::ranges::any_of(answered[each.query.name], [&](const auto& result) {
      return each.Answers(result.first) && result.second == each.version;
    });
  });
}

// A scenario's truth may be for the run's own start, or for the start that the scenario has by
// itself. A line counts from the later of them that it does not precede.
absl::StatusOr<std::function<Window(Window)>> MoveToRun(deploy::InputOptions inputs) {
  const std::optional<Window> run = std::exchange(inputs.first_window, std::nullopt);
  if (!run || inputs.scenario.empty()) return std::function<Window(Window)>(std::identity());
  NP_ASSIGN_OR_RETURN(const auto scenario, deploy::LoadScenario(inputs));
  const Window own = scenario->traffic().timeline.AtOrAfter(reference::kAllWindows.first);
  return std::function([own, run = *run](Window window) {
    const bool from_run = window < own || (own <= run && run <= window);
    return from_run ? window : window - own + run;
  });
}

absl::Status ReadTruth(const std::string& path, const std::function<Window(Window)>& move,
                       reference::OwedResults& owed_results) {
  NP_ASSIGN_OR_RETURN(const Lines lines, ReadLines(path));
  for (size_t i = 0; i < lines.size(); ++i) {
    if (const absl::Status status = owed_results.AddTruthLine(lines[i], move); !status.ok()) {
      return BadInput("{}: entry {}: {}", path, i + 1, std::string(status.message()));
    }
  }
  return absl::OkStatus();
}

// Adds the chosen queries' undecided results, unless `wanted` holds them already.
std::vector<Assignment> AddUndecided(std::vector<Assignment> wanted,
                                     const reference::OwedResults& owed_results,
                                     const TruthOptions& options) {
  for (Assignment& open : owed_results.Undecided()) {
    const auto holds = [&](const Assignment& each) {
      return each.query.name == open.query.name && each.Answers(open.windows.first) &&
             each.Answers(open.windows.last);
    };
    if (IsChosen(open.query.name, options) && std::ranges::none_of(wanted, holds))
      wanted.push_back(std::move(open));
  }
  return wanted;
}

// `text` is SWITCH:FIRST:LAST, with windows numbered as in results.
absl::StatusOr<reference::Outage> ParseOutage(const std::string& text, const Topology& topology) {
  std::vector<std::string> parts = absl::StrSplit(text, ':');
  Timeline::Stretch windows;
  const size_t count = parts.size();
  if (count < 3 || !absl::SimpleAtoi(parts[count - 2], &windows.first) ||
      !absl::SimpleAtoi(parts[count - 1], &windows.last) || windows.first > windows.last) {
    return BadInput(
        "--down {}: write SWITCH:FIRST:LAST, with the first and last windows that it was down",
        text);
  }
  parts.resize(count - 2);
  const std::string name = fmt::format("{}", fmt::join(parts, ":"));
  if (std::ranges::count(topology.switches, name, &Topology::Switch::name) == 0) {
    return BadInput("--down {}: there is no switch named `{}`", text, name);
  }
  return reference::Outage{name, windows};
}

absl::StatusOr<scoring::DeliverySeconds> ReadDeliveries(const std::string& path) {
  scoring::DeliverySeconds seconds;
  if (path.empty()) return seconds;
  NP_ASSIGN_OR_RETURN(const Lines lines, ReadLines(path));
  try {
    const auto stats = nlohmann::json::parse(fmt::format("{}", fmt::join(lines, "")));
    for (const auto& window : stats.at("first_windows")) {
      for (const auto& [query, delay] : window.at("delivery_seconds_by_query").items()) {
        seconds[{query, window.at("window").get<Window>()}] = delay.get<double>();
      }
    }
  } catch (const nlohmann::json::exception&) {
    return BadInput("{} has no delivery times: give what this version's `run --stats` wrote", path);
  }
  return seconds;
}

absl::StatusOr<std::optional<reference::OwedResults>> ReadBaseline(const std::string& path,
                                                                   const Workload& workload) {
  if (path.empty()) return std::nullopt;
  NP_ASSIGN_OR_RETURN(const Lines lines, ReadLines(path));
  reference::OwedResults baseline(ScheduleAsRun(workload, FindAnswered(lines)),
                                  workload.traffic.timeline, workload.traffic.window_length);
  for (const std::string& line : lines) baseline.AddResultLine(line);
  if (const reference::Faults faults = baseline.faults(); lines.empty() || faults.Total() > 0) {
    return BadInput("{} is not a whole run of the same queries and windows: {}", path,
                    lines.empty() ? "it is empty" : faults.examples.front());
  }
  return baseline;
}

absl::Status PassOrFail(const reference::Report& report) {
  if (report.faults.Total() > 0) {
    return absl::DataLossError(fmt::format("the results have faults: {}", report.faults.Total()));
  }
  if (report.refused > 0) return OverLimit("queries without any result: {}", report.refused);
  return absl::OkStatus();
}

absl::Status Check(const CheckOptions& options) {
  NP_ASSIGN_OR_RETURN(const Lines results, ReadLines(options.results));
  NP_ASSIGN_OR_RETURN(Workload workload, LoadWorkload(options.truth.inputs));
  for (const std::string& text : options.down) {
    NP_ASSIGN_OR_RETURN(workload.outages.emplace_back(),
                        ParseOutage(text, workload.traffic.topology));
  }
  NP_ASSIGN_OR_RETURN(const auto deliveries, ReadDeliveries(options.stats));
  NP_ASSIGN_OR_RETURN(const auto baseline, ReadBaseline(options.baseline, workload));
  const reference::Answered answered = FindAnswered(results);
  const int64_t max_delay = options.change_delay.value_or(
      options.truth.inputs.first_window ? kLiveChangeDelayWindows : 0);
  const int64_t delayed =
      workload.windows.empty()
          ? 0
          : reference::DelayAsRun(answered, {workload.windows.front(), workload.windows.back()},
                                  max_delay, workload.submissions);
  const std::vector<Assignment> assignments = ScheduleAsRun(workload, answered);
  const auto sampled = SampleAssignments(assignments, workload, options.truth);
  const reference::EvaluationOptions evaluation = ChooseEvaluation(options.truth, workload);

  reference::OwedResults owed_results(assignments, workload.traffic.timeline,
                                      workload.traffic.window_length);
  NP_ASSIGN_OR_RETURN(const auto move, MoveToRun(options.truth.inputs));
  for (const std::string& path : options.truth_files) {
    NP_RETURN_IF_ERROR(ReadTruth(path, move, owed_results));
  }
  for (const std::string& line : results) owed_results.AddResultLine(line);
  if (options.truth_files.empty() || options.decide) {
    const auto wanted =
        AddUndecided(options.truth_files.empty() ? sampled : std::vector<Assignment>(),
                     owed_results, options.truth);
    NP_RETURN_IF_ERROR(
        reference::Evaluate(workload.traffic, wanted, evaluation, [&](query::Result truth) {
          owed_results.AddTruth(std::move(truth));
          return absl::OkStatus();
        }));
    NP_RETURN_IF_ERROR(reference::CheckCompleteResults(workload.traffic, evaluation, owed_results));
  }

  reference::Report report = reference::Score(owed_results, workload.attacks, workload.outages);
  scoring::ScoreAlerts({workload.config, owed_results, workload.attacks,
                        baseline ? &*baseline : nullptr, deliveries},
                       report);
  if (!options.events.empty()) {
    NP_ASSIGN_OR_RETURN(const Lines events, ReadLines(options.events));
    NP_ASSIGN_OR_RETURN(report.alerts->victims,
                        scoring::TimeVictims(owed_results, workload.attacks, events));
  }
  report.delayed_changes = delayed;
  if (report.results > 0 && report.results_checked.count == 0) {
    return BadInput(
        "no result could be checked: --truth, --sample, --only or --skip leaves none of them");
  }
  if (options.floor) {
    NP_ASSIGN_OR_RETURN(report.floor_tuples_per_second,
                        MeasureFloor(workload, sampled, evaluation));
  }
  NP_RETURN_IF_ERROR(Print(options.json ? FormatReportAsJson(report) : FormatReport(report)));
  return PassOrFail(report);
}

}  // namespace

void AddCheckCommand(CLI::App& program) {
  const auto options = std::make_shared<CheckOptions>();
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
  command
      .add_option("--change-delay", options->change_delay,
                  fmt::format("How late a scenario's query change may take effect; {} by default "
                              "with --first-window, otherwise 0",
                              kLiveChangeDelayWindows))
      ->type_name("WINDOWS")
      ->check(CLI::Range(0, 1'000).description(""));
  command
      .add_option(
          "--down", options->down,
          "A switch that was really down, beside a scenario's own outages; repeat it for each")
      ->type_name("SWITCH:FIRST:LAST")
      ->allow_extra_args(false);
  command
      .add_option("--stats", options->stats,
                  "What `run --stats` wrote, for the seconds to each alert")
      ->type_name("FILE");
  command
      .add_option("--baseline", options->baseline,
                  "The results of a run without the outages; by default, alerts are timed against "
                  "the truth")
      ->type_name("FILE");
  command
      .add_option("--events", options->events,
                  "Alert events, each after the Unix time of its arrival; with --json, lists when "
                  "each victim's alert came")
      ->type_name("FILE");
  command.add_flag("--decide", options->decide,
                   "With --truth, also evaluate the degraded results without rows that it lacks");
  command.add_flag("--floor", options->floor,
                   "Also find the fewest tuples that could give the true results");
  command.add_flag("--json", options->json, "Print the score as JSON");
}

}  // namespace needlepoint::cli
