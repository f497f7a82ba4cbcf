#include "cli/truth.h"

#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "packet/timeline.h"
#include "query/compile.h"
#include "query/windows.h"
#include "reference/probes.h"
#include "traffic/attack_packets.h"

namespace needlepoint::cli {
namespace {

constexpr int64_t kMaxWindows = 10'000'000;
constexpr size_t kMinGroupBytes = 1 << 20;
constexpr double kMinSievedPacketsPerWindow = 1e8;
constexpr int kWindowsToNameSlowConnections = 3;

reference::Injection ToInjection(const traffic::Attack& attack, Nanos window_length) {
  reference::Injection injection = {attack.kind, attack.query,   attack.multiple, attack.start,
                                    attack.end,  attack.sources, attack.victims};
  injection.abrupt = attack.abrupt;
  injection.packets_per_victim = attack.packets_per_victim;
  std::ranges::sort(injection.sources);
  std::ranges::sort(injection.victims);
  if (attack.kind == "slow_connections") injection.windows_to_name = kWindowsToNameSlowConnections;
  if (attack.surge_kind) {
    for (const Prefix& victim : attack.victims) {
      std::ranges::copy(traffic::TypicalPackets(*attack.surge_kind, victim),
                        std::back_inserter(injection.packets));
    }
  }
  if (attack.ramp > 0 || !attack.bursts.empty()) {
    injection.part_in = [attack, window_length](Window window) {
      return attack.PartIn(window, window_length);
    };
  }
  return injection;
}

absl::Status AddToWorkload(const traffic::QueryChange& change, Workload& workload) {
  reference::Submission& submission = workload.submissions.emplace_back(
      reference::Submission{.window = change.window, .name = change.name});
  if (change.text.empty()) return absl::OkStatus();
  NP_ASSIGN_OR_RETURN(auto queries, query::Compile({{change.name, change.text}}));
  NP_CHECK(queries.size() == 1);
  submission.query = std::move(queries[0]);
  return absl::OkStatus();
}

bool Touches(const reference::Injection& attack, const query::Query& query) {
  if (attack.query == query.name) return true;
  return reference::MaySee(query, attack.victims) &&
         (attack.packets.empty() || reference::AreReached({&query}, attack.packets)[0]);
}

// The windows in which attacks touch the query, in order. Each attack adds the window before it,
// which tells what rows it causes, and those after it that the query's `previous` carries it into.
std::vector<Timeline::Stretch> TouchedWindows(const query::Query& query, const Workload& workload) {
  const Nanos length = workload.traffic.window_length;
  std::set<Window> windows;
  for (const reference::Injection& attack : workload.attacks) {
    if (!Touches(attack, query)) continue;
    const Window last = WindowOf(attack.end - 1, length) + query::WindowsReached(query, length);
    for (Window window = WindowOf(attack.start, length) - 1;
         window <= std::min(last, workload.windows.back()); ++window) {
      windows.insert(window);
    }
  }
  std::vector<Timeline::Stretch> stretches;
  for (const Window window : windows) {
    if (stretches.empty() || stretches.back().last + 1 < window) stretches.push_back({window});
    stretches.back().last = window;
  }
  return stretches;
}

}  // namespace

bool IsChosen(const std::string& name, const TruthOptions& options) {
  const auto matches = [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  };
  return (options.only.empty() || std::ranges::any_of(options.only, matches)) &&
         std::ranges::none_of(options.skip, matches);
}

void AddTruthOptions(CLI::App& command, TruthOptions& options) {
  AddInputOptions(command, options.inputs);
  command
      .add_option("--sample", options.sample_percent,
                  "Evaluate only the queries that an attack touches, and this share of the rest")
      ->type_name("PERCENT")
      ->check(CLI::Range(0.0, 100.0).description(""));
  command.add_option("--only", options.only, "Evaluate only queries named so, such as 'syn_*'")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  command.add_option("--skip", options.skip, "Leave out queries named so")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  command
      .add_option("--threads", options.evaluation.threads,
                  "How many threads to use; all cores by default")
      ->type_name("N")
      ->check(CLI::Range(1, 1'024).description(""));
  command
      .add_option("--memory", options.evaluation.group_bytes,
                  "The most to spend on groups, such as 16GB; half of the machine's by default")
      ->type_name("SIZE")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->check(CLI::Range(kMinGroupBytes, SIZE_MAX).description(""));
  command.add_flag_function(
      "--sieve,!--no-sieve", [&](int64_t votes) { options.sieve = votes > 0; },
      "Read the packets again to rule out keys first; the default for large scenarios");
}

reference::EvaluationOptions ChooseEvaluation(const TruthOptions& options,
                                              const Workload& workload) {
  reference::EvaluationOptions evaluation = options.evaluation;
  evaluation.sieve =
      options.sieve.value_or(workload.packets_per_window >= kMinSievedPacketsPerWindow);
  return evaluation;
}

absl::StatusOr<Workload> LoadWorkload(const deploy::InputOptions& options) {
  if (options.queries.empty() && options.scenario.empty()) {
    return BadInput("there are no queries: give --queries PATH or --scenario FILE");
  }
  NP_ASSIGN_OR_RETURN(const deploy::Inputs inputs, deploy::LoadInputs(options));
  const traffic::Scenario* scenario = inputs.scenario.get();
  const Timeline& timeline = inputs.traffic.timeline;
  if (CountWindows(timeline) > kMaxWindows) {
    return BadInput("the traffic has more than {} windows: give --windows N", kMaxWindows);
  }

  LogSkippedWindows(timeline);

  Workload workload = {inputs.config, inputs.traffic,
                       scenario != nullptr ? scenario->PacketsPerWindow() : 0};
  const Window first = timeline.AtOrAfter(reference::kAllWindows.first);
  NP_ASSIGN_OR_RETURN(const auto queries, deploy::LoadQueries(options, scenario));
  for (const query::Query& query : queries)
    workload.submissions.push_back({first, query.name, query});

  for (Window window = first; window != kNever; window = timeline.AtOrAfter(window + 1)) {
    workload.windows.push_back(window);
    if (scenario == nullptr) continue;
    for (const traffic::QueryChange& change : deploy::ChangesAt(options, scenario, window)) {
      NP_RETURN_IF_ERROR(AddToWorkload(change, workload));
    }
    for (const traffic::Outage& outage : scenario->OutagesIn(window)) {
      if (outage.windows.first != window) continue;
      workload.outages.push_back({outage.switch_name, outage.windows, outage.keeps_counting});
    }
    for (const traffic::Attack& attack : scenario->AttacksIn(window)) {
      if (window == first || WindowOf(attack.start, inputs.traffic.window_length) == window) {
        workload.attacks.push_back(ToInjection(attack, inputs.traffic.window_length));
      }
    }
  }
  return workload;
}

std::vector<reference::Assignment> SampleAssignments(
    const std::vector<reference::Assignment>& assignments, const Workload& workload,
    const TruthOptions& options) {
  constexpr uint64_t kStepsPerPercent = 10'000;
  std::vector<reference::Assignment> sampled;
  for (const reference::Assignment& each : assignments) {
    if (!IsChosen(each.query.name, options)) continue;
    const auto draw = static_cast<double>(HashBytes(each.query.name) % (100 * kStepsPerPercent));
    if (draw < options.sample_percent * kStepsPerPercent) {
      sampled.push_back(each);
      continue;
    }
    for (const Timeline::Stretch touched : TouchedWindows(each.query, workload))
      sampled.push_back(each.Within(touched));
  }
  return sampled;
}

absl::StatusOr<double> MeasureFloor(const Workload& workload,
                                    const std::vector<reference::Assignment>& sampled,
                                    const reference::EvaluationOptions& evaluation) {
  std::vector<reference::Assignment> floors;
  for (const reference::Assignment& each : sampled) {
    if (auto floor = reference::FloorQuery(each.query))
      floors.push_back({*std::move(floor), each.version, each.windows});
  }
  int64_t tuples = 0;
  NP_RETURN_IF_ERROR(
      reference::Evaluate(workload.traffic, floors, evaluation, [&](const query::Result& count) {
        if (!count.rows.empty()) tuples += std::get<int64_t>(count.rows[0][0]);
        return absl::OkStatus();
      }));
  const Nanos duration = std::ssize(workload.windows) * workload.traffic.window_length;
  return tuples == 0 ? 0 : static_cast<double>(tuples) * kSecond / static_cast<double>(duration);
}

}  // namespace needlepoint::cli
