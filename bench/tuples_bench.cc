// Where a scenario's tuples go, by kind of query: the real planner, pipelines and query runs in one
// process, with no sockets, store, churn or replanning. For tuning; it does not check answers.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <map>

#include "base/hash.h"
#include "base/parallel.h"
#include "dataflow/local_run.h"
#include "packet/timeline.h"
#include "planning/planner.h"
#include "traffic/scenario.h"

namespace needlepoint {
namespace {

struct Totals {
  int64_t results = 0;
  int64_t inexact = 0;
  int64_t nonempty = 0;
  int64_t tuples = 0;
  int64_t most_tuples = 0;
  int64_t rounds = 0;
  int most_rounds = 0;
  double seconds = 0;
};

// What a run's tuples were.
struct Makeup {
  int64_t sections = 0;
  int64_t entries = 0;
  int64_t keys = 0;
  int64_t spills = 0;
};

// One run's access to a snapshot that other runs read at the same time.
class SharedSnapshot : public pipeline::Snapshot {
 public:
  SharedSnapshot(Snapshot& snapshot, std::mutex& mutex, Makeup& makeup)
      : snapshot_(snapshot), mutex_(mutex), makeup_(makeup) {}

  std::optional<pipeline::Section> Answer(const pipeline::Ask& ask) override {
    const auto lock = LockEagerly(mutex_);
    std::optional<pipeline::Section> section = snapshot_.Answer(ask);
    if (!section) return section;
    ++makeup_.sections;
    makeup_.entries += std::ssize(section->entries);
    makeup_.keys += std::ssize(section->keys);
    makeup_.spills += std::ssize(section->spills) + section->mirrored.count;
    return section;
  }
  void MarkPartial() override { snapshot_.MarkPartial(); }
  int64_t Bytes() const override { return snapshot_.Bytes(); }

 private:
  Snapshot& snapshot_;
  std::mutex& mutex_;
  Makeup& makeup_;
};

class Bench {
 public:
  Bench(const traffic::Scenario& scenario, planning::Plan plan, size_t threads, bool verbose)
      : config_(scenario.config()),
        traffic_(scenario.traffic()),
        plan_(std::make_shared<planning::Plan>(std::move(plan))),
        program_(plan_, &plan_->program),
        threads_(threads),
        verbose_(verbose),
        hints_(plan_->queries.size()),
        mutexes_(traffic_.topology.switches.size()) {}

  absl::Status Run() {
    for (uint32_t s = 0; s < traffic_.topology.switches.size(); ++s) {
      planes_.push_back(
          pipeline::DataPlane::Create(config_.limits, config_.window_length, traffic_.topology, s));
      NP_RETURN_IF_ERROR(planes_.back()->Install(program_));
    }
    const Timeline::Stretch windows = traffic_.timeline.stretches[0];
    for (Window window = windows.first; window <= windows.last; ++window) {
      snapshots_[window].resize(planes_.size());
      NP_RETURN_IF_ERROR(ParallelFor(planes_.size(), threads_,
                                     [&](size_t s, size_t) { return Count(s, window); }));
      NP_RETURN_IF_ERROR(Answer(window));
      snapshots_.erase(window - 1);
      focus_.erase(window);
    }
    fmt::print("{:<52}{:>8}{:>8}{:>9}{:>10}{:>8}{:>7}{:>5}{:>7}\n", "kind", "results", "inexact",
               "nonempty", "tuples/w", "most", "rounds", "max", "ms");
    for (const auto& [kind, totals] : totals_) {
      const auto results = static_cast<double>(totals.results);
      fmt::print("{:<52}{:>8}{:>8}{:>9}{:>10}{:>8}{:>7.1f}{:>5}{:>7.1f}\n", kind, totals.results,
                 totals.inexact, totals.nonempty, totals.tuples / CountWindows(traffic_.timeline),
                 totals.most_tuples, static_cast<double>(totals.rounds) / results,
                 totals.most_rounds, 1e3 * totals.seconds / results);
    }
    return absl::OkStatus();
  }

 private:
  absl::Status Count(size_t s, Window window) {
    pipeline::DataPlane& plane = *planes_[s];
    if (const auto due = focus_.find(window); due != focus_.end()) {
      for (const pipeline::Focus& focus : due->second) plane.Apply(focus);
    }
    plane.Begin(window);
    NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic_.open(s));
    for (const auto& lane : lanes) {
      NP_RETURN_IF_ERROR(ReadWindows(*lane, {window, window}, config_.window_length,
                                     [&](const PacketBatch& batch) { plane.Process(batch); }));
    }
    snapshots_.at(window)[s] = plane.Seal();
    return absl::OkStatus();
  }

  struct Answered {
    dataflow::LocalOutcome local;
    Makeup makeup;
    double seconds = 0;
  };

  Answered RunQuery(size_t i, Window window) {
    const auto start = std::chrono::steady_clock::now();
    const dataflow::Layout layout{program_, {plan_, &plan_->queries[i].split}};
    const int64_t share = config_.budget / config_.stream_nodes;
    Answered answered;
    std::optional<SharedSnapshot> shared;
    answered.local = dataflow::RunLocally(
        {.topology = &traffic_.topology,
         .strategy = config_.strategy,
         .levers = config_.levers,
         .window = window,
         .layouts = {layout, snapshots_.contains(window - 1) ? layout : dataflow::Layout{}},
         .hints = hints_[i]},
        [&](uint32_t s, Window at) {
          return &shared.emplace(*snapshots_.at(at)[s], mutexes_[s], answered.makeup);
        },
        2 * share, share, std::numeric_limits<size_t>::max(), config_.stream_nodes - 1);
    answered.seconds =
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
    return answered;
  }

  absl::Status Answer(Window window) {
    std::vector<Answered> all(plan_->queries.size());
    NP_RETURN_IF_ERROR(ParallelFor(all.size(), threads_, [&](size_t i, size_t) {
      all[i] = RunQuery(i, window);
      return absl::OkStatus();
    }));
    int64_t tuples = 0;
    int64_t inexact = 0;
    for (size_t i = 0; i < all.size(); ++i) {
      const planning::PlannedQuery& query = plan_->queries[i];
      auto& [outcome, rounds, parts, tuples_of_parts] = all[i].local;
      outcome.usage.tuples += tuples_of_parts;
      hints_[i] = outcome.hints;
      focus_[window + 2].insert(focus_[window + 2].end(), outcome.focus.begin(),
                                outcome.focus.end());
      auto labels = query.labels;
      const std::string kind = fmt::format("{} {} {}", labels["kind"], labels["role"],
                                           labels.contains("customer") ? "customer" : "network");
      Totals& totals = totals_[kind];
      ++totals.results;
      totals.inexact += outcome.usage.exact ? 0 : 1;
      totals.nonempty += outcome.result.rows.empty() ? 0 : 1;
      totals.tuples += outcome.usage.tuples;
      totals.most_tuples = std::max(totals.most_tuples, outcome.usage.tuples);
      totals.rounds += rounds;
      totals.most_rounds = std::max(totals.most_rounds, rounds);
      totals.seconds += all[i].seconds;
      tuples += outcome.usage.tuples;
      inexact += outcome.usage.exact ? 0 : 1;
      if (!verbose_) continue;
      const auto& [sections, entries, keys, spills] = all[i].makeup;
      fmt::print(
          "  {} ({}): {} rows, {} expected, {} parts, {} sections, {} entries, {} keys, {} spills, "
          "{}\n",
          query.name, kind, outcome.result.rows.size(), query.expected_tuples, parts, sections,
          entries, keys, spills, FormatUsage(outcome.usage));
    }
    fmt::print("window {}: {} tuples, {} inexact\n", window, tuples, inexact);
    std::fflush(stdout);
    return absl::OkStatus();
  }

  const Config config_;
  const Traffic traffic_;
  const std::shared_ptr<const planning::Plan> plan_;
  const std::shared_ptr<const pipeline::Program> program_;
  const size_t threads_;
  const bool verbose_;
  std::vector<std::shared_ptr<const dataflow::Hints>> hints_;
  std::vector<std::mutex> mutexes_;  // By switch.
  std::vector<std::unique_ptr<pipeline::DataPlane>> planes_;
  std::map<Window, std::vector<std::unique_ptr<pipeline::Snapshot>>> snapshots_;
  std::map<Window, std::vector<pipeline::Focus>> focus_;
  std::map<std::string, Totals> totals_;
};

absl::Status Measure(const std::string& file, const traffic::ScenarioOptions& options,
                     size_t threads, bool verbose) {
  NP_ASSIGN_OR_RETURN(const auto scenario, traffic::Scenario::Load(file, options));
  NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({scenario->Queries()}));
  const Traffic traffic = scenario->traffic();
  planning::Decision decision =
      planning::Planner::Create(scenario->config(), traffic.topology,
                                scenario->SampleTraining(kMaxTrainingPackets))
          ->Start(queries, traffic.timeline.stretches[0].first, Mix(options.seed.value_or(0), 0));
  for (const planning::Verdict& verdict : decision.verdicts) {
    if (!verdict.why.empty()) fmt::print("{}: {}\n", verdict.name, verdict.why);
  }
  return Bench(*scenario, std::move(decision.plan), threads, verbose).Run();
}

}  // namespace
}  // namespace needlepoint

int main(int argc, char** argv) {
  CLI::App app("Where a scenario's tuples go, by kind of query");
  std::string file;
  needlepoint::traffic::ScenarioOptions options;
  size_t threads = needlepoint::CoreCount();
  bool verbose = false;
  app.add_option("scenario", file)->required();
  app.add_option("--windows", options.windows);
  app.add_option("--seed", options.seed);
  app.add_option("--threads", threads);
  app.add_flag("--verbose", verbose, "Describe each result");
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = needlepoint::Measure(file, options, threads, verbose);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
