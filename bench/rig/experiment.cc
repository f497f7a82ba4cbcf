#include "rig/experiment.h"
#include "protocol/level.h"

#include <spdlog/spdlog.h>

#include "base/time_format.h"
#include "base/wire.h"
#include "net/trace_clock.h"
#include "replay/statistics.h"
#include "rig/fleet.h"

namespace needlepoint::rig {
namespace {

using nlohmann::ordered_json;
using protocol::Role;

// Nodes load the first plan and compare clocks, and planners take the first windows' changes.
constexpr Window kWindowsToStart = 3;
// A late result is better seen than missed.
constexpr Window kWindowsToFinish = 4;

class Runner {
 public:
  Runner(const Experiment& experiment, deploy::Inputs inputs, std::ostream& results)
      : experiment_(experiment), inputs_(std::move(inputs)), results_(results) {}

  absl::StatusOr<ordered_json> Run() {
    for (const Fault& fault : experiment_.faults) NP_RETURN_IF_ERROR(cluster_.Schedule(fault));
    NP_RETURN_IF_ERROR(ScheduleOutages());
    NP_ASSIGN_OR_RETURN(const bool kept, cache_.DropIfStale(network_, experiment_.threads));
    if (!kept) spdlog::warn("the cached windows are not what the switches count now");
    NP_RETURN_IF_ERROR(StartPlans());
    const auto listener =
        std::make_shared<store::MemoryDatabase::Listener>(std::bind_front(&Runner::NotePut, this));
    cluster_.store().database().Listen(listener);
    for (Window window = first_; window <= last_; ++window) NP_RETURN_IF_ERROR(Play(window));
    cluster_.RunUntil(StartOf(last_ + 1 + kWindowsToFinish));
    return Summarize();
  }

 private:
  Nanos StartOf(Window window) const { return window * inputs_.config.window_length; }

  // A switch that was down starts again while it is still cut off, so that it counts all of the
  // next window.
  absl::Status ScheduleOutages() {
    for (Window window = first_; window <= last_; ++window) {
      for (const auto& [name, windows, keeps_counting] : inputs_.scenario->OutagesIn(window)) {
        if (windows.first != window) continue;
        const Nanos at = StartOf(window - first_);
        const Nanos lasts = StartOf(windows.last + 1 - window);
        NP_RETURN_IF_ERROR(cluster_.Schedule({Fault::Kind::kCut, name, at, lasts}));
        if (keeps_counting) continue;
        NP_RETURN_IF_ERROR(
            cluster_.Schedule({Fault::Kind::kKill, name, at, lasts - StartOf(1) / 2}));
      }
    }
    return absl::OkStatus();
  }

  // Of all that decides the plans, but for the planner's code and what the stream nodes report.
  uint64_t HashPlanInputs() const {
    const query::SourceFile file = inputs_.scenario->Queries();
    std::string texts = file.text;
    for (const auto& [path, table] : *file.tables) texts += *table;
    return wire::Fingerprint(FormatConfig(inputs_.config), file.path, texts,
                             inputs_.scenario->PacketsPerWindow());
  }

  std::vector<uint64_t> HashChanges() const {
    std::vector<uint64_t> hashes;
    for (Window window = first_; window <= last_; ++window)
      hashes.push_back(wire::Fingerprint(window, inputs_.scenario->ChangesAt(window)));
    return hashes;
  }

  absl::Status StartPlans() {
    std::optional<RecordedPlans> recorded = cache_.ReadPlans();
    const bool covers = recorded && recorded->changes.size() >= changes_.size() &&
                        std::equal(changes_.begin(), changes_.end(), recorded->changes.begin());
    if (experiment_.plans == Experiment::Plans::kRecorded && !covers) {
      return BadInput("{} has no plans for these windows and changes: run with live plans",
                      experiment_.cache);
    }
    live_ = experiment_.plans == Experiment::Plans::kLive || !covers ||
            (experiment_.plans == Experiment::Plans::kAuto && recorded->inputs != plan_inputs_);
    if (live_ || !recorded) return PlanLive();
    planner_ = allocate::Planner::Create(inputs_.config, network_.traffic.topology, {});
    statistics_.NoteRefusals(recorded->refusals);
    cluster_.store().Repeat(std::move(recorded->writes));
    return absl::OkStatus();
  }

  absl::Status PlanLive() {
    const Topology& topology = network_.traffic.topology;
    const traffic::Scenario* scenario = inputs_.scenario.get();
    NP_ASSIGN_OR_RETURN(const auto queries, deploy::LoadQueries(experiment_.inputs, scenario));
    NP_ASSIGN_OR_RETURN(
        TrafficSample sample,
        deploy::LoadTraining(experiment_.inputs, inputs_.config, topology, scenario));
    planner_ = allocate::Planner::Create(inputs_.config, topology, std::move(sample));
    // The secret follows the scenario's seed, and stays when only settings change.
    const query::SourceFile file = scenario->Queries();
    plan::Members members = sim::MembersOf(nodes_);
    members.level = protocol::BuildLevel();
    const allocate::Decision decision =
        planner_->StartWith(members, queries, first_, wire::Fingerprint(file.path, file.text));
    for (const allocate::Verdict& verdict : decision.verdicts) {
      if (verdict.kind != allocate::Verdict::Kind::kRefused) continue;
      statistics_.NoteRefusals({verdict.name + ": " + verdict.why});
    }
    for (const store::Txn& txn : sim::WritesOfFirst(decision.plan)) {
      NP_RETURN_IF_ERROR(cluster_.store().Apply(txn).status());
    }
    spdlog::info("made the first plan");
    return absl::OkStatus();
  }

  void StartRoles(protocol::NodeId id, runtime::Environment& host, Cluster::Process& process) {
    sim::Roles& roles = process.roles;
    if (id.role == Role::kSwitch) {
      const auto delay = inputs_.scenario->DelaysOf(nodes_.topology.switches[id.index].name);
      return roles.StartSwitch(nodes_, id.index, host, {}, nullptr,
                               fleet_.PlaneFor(id.index, delay), delay);
    }
    if (id.role == Role::kStream) return roles.StartStream(nodes_, id.index, host, *process.store);
    // An unpaced planner plans only when a conductor tells it to, and does all else as usual.
    runtime::Cluster cluster = nodes_;
    cluster.unpaced = !live_;
    roles.StartPlanner(cluster, id.index, host, *process.store, planner_);
    if (!live_) return;
    process.player = std::make_unique<node::ChangePlayer>(roles.AsPlanner(), experiment_.inputs,
                                                          inputs_.scenario, first_);
    process.player->PlayOnClock();
  }

  void NotePut(const store::Entry& put) {
    if (!store::kResults.Parse(put.key)) return;
    const absl::StatusOr<store::StoredResult> stored = store::DecodeResult(put);
    NP_CHECK(stored.ok());
    for (Window window = stored->window - stored->repeats.count; window <= stored->window;
         ++window) {
      const store::StoredResult result = stored->At(window);
      statistics_.NoteResult(result, cluster_.store().Now() - StartOf(window + 1));
      results_ << result.line << '\n';
    }
  }

  // Up to the middle of the window, where the switches have begun it and not yet looked at it.
  absl::Status Play(Window window) {
    const Nanos began = net::SteadyNow();
    cluster_.RunUntil(StartOf(window) + inputs_.config.window_length / 2);
    const Nanos ran = net::SteadyNow();
    NP_ASSIGN_OR_RETURN(const WindowSource source, fleet_.Make(window, experiment_.threads));
    sources_.push_back({{"window", window - first_}, {"counted", source.counted}});
    if (const std::optional<Drift>& drift = source.drift; drift && !source.counted) {
      sources_.back().update({{"entries_shared", drift->shared},
                              {"entries_lacking", drift->lacking},
                              {"entries_unasked", drift->unasked}});
    }
    spdlog::info("window {}: nodes took {:.1f} s; {} in {:.1f} s", window - first_,
                 ToSeconds(ran - began), source.counted ? "counted" : "restored",
                 ToSeconds(net::SteadyNow() - ran));
    if (!live_) return absl::OkStatus();
    statistics_.NoteRefusals(cluster_.Refusals());
    const std::set<std::string>& refusals = statistics_.refusals();
    return cache_.WritePlans({plan_inputs_,
                              {changes_.begin(), changes_.begin() + (window - first_ + 1)},
                              cluster_.store().plan_writes(),
                              {refusals.begin(), refusals.end()}});
  }

  ordered_json Summarize() {
    statistics_.SetWindows(first_, last_ - first_ + 1);
    ordered_json summary = statistics_.ToJson(net::SteadyNow() - began_);
    summary.erase("packets");
    summary.update(cluster_.Measurements());
    const ResourceUse use = ResourceUseOf(getpid());
    summary["cpu_seconds"] = ToSeconds(use.cpu);
    summary["peak_memory_bytes"] = use.peak_memory_bytes;
    const Hardware& hardware = experiment_.hardware;
    summary["rig"] = {{"plans", live_ ? "live" : "recorded"},
                      {"charges_cpu", hardware.charges_cpu},
                      {"link_bits_per_second", hardware.link_bits_per_second},
                      {"step_seconds", ToSeconds(hardware.step)},
                      {"faults", experiment_.faults.size()},
                      {"windows", sources_}};
    return summary;
  }

  const Nanos began_ = net::SteadyNow();
  const Experiment& experiment_;
  const deploy::Inputs inputs_;
  std::ostream& results_;
  const Window first_ = inputs_.traffic.timeline.stretches.front().first;
  const Window last_ = inputs_.traffic.timeline.stretches.front().last;
  const uint64_t plan_inputs_ = HashPlanInputs();
  const std::vector<uint64_t> changes_ = HashChanges();
  const runtime::Cluster nodes_{inputs_.config, inputs_.traffic.topology, inputs_.traffic.timeline};
  const Network network_ = Network::Of(inputs_);
  const Cache cache_{experiment_.cache};
  Fleet fleet_{network_, cache_, experiment_.most_drift_percent};

  bool live_ = true;
  std::shared_ptr<allocate::Planner> planner_;
  const deploy::ClusterFile file_{.config = inputs_.config};
  replay::Statistics statistics_{file_};
  ordered_json sources_;
  Cluster cluster_{{nodes_, experiment_.hardware, StartOf(first_ - kWindowsToStart),
                    experiment_.threads, std::bind_front(&Runner::StartRoles, this),
                    std::bind_front(&replay::Statistics::NoteUsage, &statistics_)}};
};

}  // namespace

absl::StatusOr<ordered_json> Run(const Experiment& experiment, std::ostream& results) {
  NP_ASSIGN_OR_RETURN(deploy::Inputs inputs, deploy::LoadInputs(experiment.inputs));
  if (inputs.traffic.timeline.stretches.front().last == kNever) {
    return BadInput("the scenario has no end: give --windows N");
  }
  return Runner(experiment, std::move(inputs), results).Run();
}

}  // namespace needlepoint::rig
