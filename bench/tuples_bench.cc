// Where a scenario's tuples go, by kind of query: the real planner, pipelines and query runs in one
// process, with no sockets, store, churn or replanning. For tuning; it does not check answers.
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <map>

#include "allocate/planner.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/wire.h"
#include "fetch/testing/local_run.h"
#include "packet/timeline.h"
#include "program/preview_lead.h"
#include "spill_report.h"
#include "traffic/scenario.h"

namespace needlepoint {
namespace {

struct Options {
  std::string file;
  traffic::ScenarioOptions scenario;
  size_t threads = CoreCount();
  int64_t warm_up = 0;  // Windows left out of the table.
  double run_share = 0.1;
  size_t helpers = 0;
  bool verbose = false;
  std::vector<uint32_t> only;  // If there are any, only these switches count, and no query runs.
};

// Lanes take so many turns in a window, so that packets come nearly in the order of their times.
constexpr int kTurns = 100;

// What one run or many took.
struct Costs {
  int64_t results = 0;
  int64_t inexact = 0;
  int64_t nonempty = 0;
  int64_t rows = 0;
  int64_t tuples = 0;
  int64_t entries = 0;
  int64_t keys = 0;
  int64_t spills = 0;
  int64_t repeats = 0;  // Records that the same run had been sent before.
  int64_t request_items = 0;
  int64_t request_bytes = 0;
  std::map<int, int64_t> by_rounds;
  double seconds = 0;

  void Add(const Costs& more) {
    for (const auto count : {&Costs::results, &Costs::inexact, &Costs::nonempty, &Costs::rows,
                             &Costs::tuples, &Costs::entries, &Costs::keys, &Costs::spills,
                             &Costs::repeats, &Costs::request_items, &Costs::request_bytes}) {
      this->*count += more.*count;
    }
    for (const auto& [rounds, runs] : more.by_rounds) by_rounds[rounds] += runs;
    seconds += more.seconds;
  }

  double MeanRounds() const {
    int64_t all = 0;
    for (const auto& [rounds, runs] : by_rounds) all += rounds * runs;
    return static_cast<double>(all) / static_cast<double>(results);
  }
};

// One run's access to the snapshots, which other runs read at the same time.
class MeteredSnapshot : public emulator::Snapshot {
 public:
  explicit MeteredSnapshot(Costs& costs) : costs_(costs) {}

  Snapshot* Open(Snapshot& snapshot, std::mutex& mutex) {
    snapshot_ = &snapshot;
    mutex_ = &mutex;
    return this;
  }

  std::optional<program::Section> Answer(const program::Ask& ask) override {
    costs_.request_items += ask.Items();
    costs_.request_bytes += std::ssize(wire::Encode(ask));
    const auto lock = LockEagerly(*mutex_);
    std::optional<program::Section> section = snapshot_->Answer(ask);
    if (!section) return section;
    costs_.entries += std::ssize(section->entries);
    costs_.keys += std::ssize(section->keys);
    costs_.spills +=
        std::ssize(section->spills) + std::ssize(section->drawn) + section->mirrored.count;
    const uint64_t seed = Mix(ask.view, std::bit_cast<uint64_t>(snapshot_));
    const auto note = [&](uint64_t hash) { costs_.repeats += sent_.insert(hash).second ? 0 : 1; };
    for (const program::Reading& entry : section->entries) note(HashWords(entry.key, seed));
    for (const program::Reading& key : section->keys) note(HashWords(key.key, seed));
    for (const program::Spill& spill : section->spills) note(Mix(spill.serial, seed));
    return section;
  }
  void MarkPartial() override { snapshot_->MarkPartial(); }
  int64_t Bytes() const override { return snapshot_->Bytes(); }

 private:
  Costs& costs_;
  Snapshot* snapshot_ = nullptr;
  std::mutex* mutex_ = nullptr;
  absl::flat_hash_set<uint64_t> sent_;
};

class Bench {
 public:
  Bench(const traffic::Scenario& scenario, allocate::Allocation plan, const Options& options)
      : config_(scenario.config()),
        traffic_(scenario.traffic()),
        plan_(std::make_shared<allocate::Allocation>(std::move(plan))),
        program_(plan_, &plan_->program),
        options_(options),
        hints_(plan_->queries.size()),
        mutexes_(traffic_.topology.switches.size()),
        previews_(mutexes_.size()) {}

  absl::Status Run() {
    for (uint32_t s = 0; s < traffic_.topology.switches.size(); ++s) {
      planes_.push_back(
          emulator::DataPlane::Create(config_.limits, config_.window_length, traffic_.topology, s));
      NP_RETURN_IF_ERROR(planes_.back()->Install(program_));
    }
    std::vector<uint32_t> counted = options_.only;
    for (uint32_t s = 0; options_.only.empty() && s < planes_.size(); ++s) counted.push_back(s);
    const Timeline::Stretch windows = traffic_.timeline.stretches[0];
    for (Window window = windows.first; window <= windows.last; ++window) {
      snapshots_[window].resize(planes_.size());
      NP_RETURN_IF_ERROR(ParallelFor(counted.size(), options_.threads,
                                     [&](size_t i, size_t) { return Count(counted[i], window); }));
      if (options_.verbose) PrintSpills(*plan_, config_.limits, snapshots_[window]);
      if (!options_.only.empty()) continue;
      if (config_.levers.look_ahead) LookAhead(window);
      NP_RETURN_IF_ERROR(Answer(window, window - windows.first >= options_.warm_up));
      snapshots_.erase(window - lookback_);
      focus_.erase(window);
    }
    PrintTable(std::max<int64_t>(1, CountWindows(traffic_.timeline) - options_.warm_up));
    return absl::OkStatus();
  }

 private:
  void PrintTable(int64_t windows) {
    Costs all;
    for (const auto& [kind, costs] : by_kind_) all.Add(costs);
    fmt::print(
        "{:<50}{:>7}{:>8}{:>9} | a window:{:>7}{:>9}{:>9}{:>8}{:>8}{:>8}{:>9}{:>7} "
        "|{:>7}{:>4}{:>7}\n",
        "kind", "results", "inexact", "nonempty", "rows", "tuples", "entries", "keys", "spills",
        "repeats", "items", "KB", "rounds", "max", "ms");
    const auto print = [&](const std::string& kind, const Costs& costs) {
      fmt::print(
          "{:<50}{:>7}{:>8}{:>9} |{:>17}{:>9}{:>9}{:>8}{:>8}{:>8}{:>9}{:>7} "
          "|{:>7.1f}{:>4}{:>7.1f}\n",
          kind, costs.results, costs.inexact, costs.nonempty, costs.rows / windows,
          costs.tuples / windows, costs.entries / windows, costs.keys / windows,
          costs.spills / windows, costs.repeats / windows, costs.request_items / windows,
          costs.request_bytes / windows / 1'000, costs.MeanRounds(),
          costs.by_rounds.rbegin()->first,
          1e3 * costs.seconds / static_cast<double>(costs.results));
    };
    for (const auto& [kind, costs] : by_kind_) print(kind, costs);
    if (all.results > 0) print("all", all);
    fmt::print("results by rounds: {}\n", all.by_rounds);
  }

  absl::Status Count(size_t s, Window window) {
    emulator::DataPlane& plane = *planes_[s];
    if (const auto due = focus_.find(window); due != focus_.end()) {
      for (const program::Focus& focus : due->second) plane.Apply(focus);
    }
    plane.Begin(window);
    NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic_.open(s));
    for (const auto& lane : lanes) lane->SkipTo(window * config_.window_length);
    const Nanos close = (window + 1) * config_.window_length;
    const Nanos peek = close - program::PreviewLead(config_.window_length);
    NP_RETURN_IF_ERROR(Process(lanes, close - config_.window_length, peek, plane));
    previews_[s] = plane.Peek();
    NP_RETURN_IF_ERROR(Process(lanes, peek, close, plane));
    snapshots_.at(window)[s] = plane.Seal();
    return absl::OkStatus();
  }

  absl::Status Process(const Lanes& lanes, Nanos now, Nanos until,
                       emulator::DataPlane& plane) const {
    while (now < until) {
      now = std::min(until, now + config_.window_length / kTurns);
      for (const auto& lane : lanes) {
        NP_RETURN_IF_ERROR(
            ReadUntil(*lane, now, [&](const PacketBatch& batch) { plane.Process(batch); }));
      }
    }
    return absl::OkStatus();
  }

  void LookAhead(Window window) {
    std::vector<const bounds::SplitQuery*> queries;
    for (const allocate::AllocatedQuery& query : plan_->queries) queries.push_back(&query.split);
    const fetch::LocalLook look = fetch::LookLocally(*program_, queries, window, previews_);
    size_t pins = 0;
    for (const program::Focus& focus : look.focus) pins += focus.pins.size();
    fmt::print("window {}: the lookout took {} tuples for {} pins\n", window, look.tuples, pins);
    std::ranges::copy(look.focus, std::back_inserter(focus_[window + 1]));
  }

  struct Answered {
    fetch::Outcome outcome;
    Costs costs;
  };

  Answered RunQuery(size_t i, Window window) {
    const auto start = std::chrono::steady_clock::now();
    fetch::RunSetup setup{.topology = &traffic_.topology,
                          .strategy = config_.strategy,
                          .levers = config_.levers,
                          .window = window,
                          .hints = hints_[i]};
    for (Window at = window; at >= window - lookback_; --at) {
      fetch::Layout& layout = setup.layouts.emplace_back();
      if (snapshots_.contains(at)) layout = {program_, {plan_, &plan_->queries[i].split}};
    }
    const auto budget =
        static_cast<int64_t>(options_.run_share * static_cast<double>(config_.budget) *
                             static_cast<double>(config_.window_length) / kSecond);
    Costs costs;
    MeteredSnapshot metered(costs);
    fetch::LocalOutcome local = fetch::RunLocally(
        setup,
        [&](uint32_t s, Window at) { return metered.Open(*snapshots_.at(at)[s], mutexes_[s]); },
        budget, budget, std::numeric_limits<size_t>::max(), options_.helpers);
    costs.results = 1;
    costs.inexact = local.outcome.usage.exact ? 0 : 1;
    costs.rows = std::ssize(local.outcome.result.rows);
    costs.nonempty = costs.rows > 0 ? 1 : 0;
    costs.tuples = local.outcome.usage.tuples + local.tuples_of_parts;
    costs.by_rounds[local.rounds] = 1;
    costs.seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
    return {std::move(local.outcome), costs};
  }

  absl::Status Answer(Window window, bool counts) {
    std::vector<Answered> all(plan_->queries.size());
    NP_RETURN_IF_ERROR(ParallelFor(all.size(), options_.threads, [&](size_t i, size_t) {
      all[i] = RunQuery(i, window);
      return absl::OkStatus();
    }));
    Costs total;
    int64_t inexact_with_rows = 0;
    for (size_t i = 0; i < all.size(); ++i) {
      const allocate::AllocatedQuery& query = plan_->queries[i];
      const auto& [outcome, costs] = all[i];
      hints_[i] = outcome.hints;
      std::ranges::copy(outcome.focus, std::back_inserter(focus_[window + 2]));
      const std::string kind = KindOf(query);
      total.Add(costs);
      inexact_with_rows += costs.inexact * costs.nonempty;
      if (counts) by_kind_[kind].Add(costs);
      if (!options_.verbose) continue;
      fmt::print(
          "  {} ({}): {} rows, {} expected, {} entries, {} keys, {} spills, {} repeats, {}\n",
          query.name, kind, costs.rows, query.expected_tuples, costs.entries, costs.keys,
          costs.spills, costs.repeats, FormatUsage(outcome.usage));
    }
    fmt::print("window {}: {} tuples, {} inexact, {} of {} with rows, {} rows, {:.2f} rounds\n",
               window, total.tuples, total.inexact, inexact_with_rows, total.nonempty, total.rows,
               total.MeanRounds());
    std::fflush(stdout);
    return absl::OkStatus();
  }

  static std::string KindOf(const allocate::AllocatedQuery& query) {
    auto labels = query.labels;
    if (!labels.contains("kind")) return query.name;
    return fmt::format("{} {} {}", labels["kind"], labels["role"],
                       labels.contains("customer") ? "customer" : "network");
  }

  int Lookback() const {
    int lookback = 0;
    for (const allocate::AllocatedQuery& query : plan_->queries) {
      for (const bounds::Leaf& leaf : query.split.leaves) lookback = std::max(lookback, leaf.lag);
    }
    return lookback;
  }

  const Config config_;
  const Traffic traffic_;
  const std::shared_ptr<const allocate::Allocation> plan_;
  const std::shared_ptr<const program::Program> program_;
  const Options options_;
  const int lookback_ = Lookback();
  std::vector<std::shared_ptr<const fetch::Hints>> hints_;
  std::vector<std::mutex> mutexes_;  // By switch.
  std::vector<std::unique_ptr<emulator::Preview>> previews_;
  std::vector<std::unique_ptr<emulator::DataPlane>> planes_;
  std::map<Window, std::vector<std::unique_ptr<emulator::Snapshot>>> snapshots_;
  std::map<Window, std::vector<program::Focus>> focus_;
  std::map<std::string, Costs> by_kind_;
};

absl::Status Measure(const Options& options) {
  NP_ASSIGN_OR_RETURN(const auto scenario, traffic::Scenario::Load(options.file, options.scenario));
  NP_ASSIGN_OR_RETURN(const auto queries, query::Compile({scenario->Queries()}));
  const Traffic traffic = scenario->traffic();
  allocate::Decision decision =
      allocate::Planner::Create(scenario->config(), traffic.topology,
                                scenario->SampleTraining(kMaxTrainingPackets))
          ->Start(queries, traffic.timeline.stretches[0].first,
                  Mix(options.scenario.seed.value_or(0), 0));
  for (const allocate::Verdict& verdict : decision.verdicts) {
    if (!verdict.why.empty()) fmt::print("{}: {}\n", verdict.name, verdict.why);
  }
  return Bench(*scenario, std::move(decision.plan), options).Run();
}

}  // namespace
}  // namespace needlepoint

int main(int argc, char** argv) {
  CLI::App app("Where a scenario's tuples go, by kind of query");
  needlepoint::Options options;
  app.add_option("scenario", options.file)->required();
  app.add_option("--windows", options.scenario.windows);
  app.add_option("--seed", options.scenario.seed);
  app.add_option("--threads", options.threads);
  app.add_option("--warm-up", options.warm_up, "Windows to leave out of the table");
  app.add_option("--run-share", options.run_share, "Of a window's budget, the most for one run");
  app.add_option("--helpers", options.helpers, "Parts that a run may be divided into");
  app.add_option("--only", options.only, "Count at these switches alone, and run no query");
  app.add_flag("--verbose", options.verbose, "Describe each result, and each table's spills");
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = needlepoint::Measure(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
