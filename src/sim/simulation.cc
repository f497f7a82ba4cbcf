#include "sim/simulation.h"

#include <list>
#include <mutex>

#include "base/parallel.h"
#include "base/wire.h"
#include "control/request.h"
#include "protocol/level.h"
#include "sim/clients.h"
#include "sim/peak.h"
#include "sim/staff.h"
#include "sim/strict_checkers.h"

namespace needlepoint::sim {
namespace {

constexpr Window kMixedRetention = 4;
constexpr int64_t kBitsForEveryLongQuery = 2'000'000;  // They share no tables.

void Mix(Workload& workload, uint32_t level) {
  Config& config = workload.cluster.config;
  workload.archives = true;
  workload.level = level;
  config.retention = kMixedRetention * kWindowLength;
  if (!workload.tight) config.limits.register_bits_per_stage = kBitsForEveryLongQuery;
}

std::vector<std::string> TellSetting(const Workload& workload, const Schedule& schedule) {
  const Config& config = workload.cluster.config;
  std::vector<std::string> story = {fmt::format(
      "{} switches, {} stream nodes, budget {}, {} register bits a stage, {}, severity {}",
      workload.cluster.topology.switches.size(), config.stream_nodes, config.budget,
      config.limits.register_bits_per_stage, workload.training.empty() ? "untrained" : "trained",
      static_cast<int>(schedule.severity))};
  story.insert(story.end(), schedule.log.begin(), schedule.log.end());
  for (const auto& [where, delay] : workload.seal_delays) {
    const Nanos close = CloseOf(where.second);
    story.push_back(fmt::format("{:6.3f} to {:6.3f}: late seal switch {}", Seconds(close),
                                Seconds(close + delay), where.first));
  }
  return story;
}

uint64_t DigestOfDraws(const Workload& workload, const Schedule& schedule) {
  std::vector<std::string> drawn = TellSetting(workload, schedule);
  drawn.push_back(fmt::format("{} {} {}", workload.surge, workload.packets.back().time,
                              workload.first_queries.size()));
  return wire::Fingerprint(drawn);
}

std::vector<std::string> Tell(const Workload& workload, const Schedule& schedule,
                              const History& history) {
  std::vector<std::string> story = TellSetting(workload, schedule);
  for (const auto& [query, verdict, time] : history.changes) {
    story.push_back(fmt::format("{:6.3f} {} {}", Seconds(time), nlohmann::json(verdict).dump(),
                                query ? query->text : ""));
  }
  for (const History::Plan& plan : history.plans) {
    story.push_back(
        fmt::format("{:6.3f} plan from window {}", Seconds(plan.time), plan.from - kFirstWindow));
  }
  for (const auto& [result, time, node] : history.commits) {
    story.push_back(fmt::format("{:6.3f} stream {} commits {}", Seconds(time), node, result.line));
  }
  return story;
}

}  // namespace

Run Simulate(uint64_t seed, const Tamper& tamper, const Doctor& doctor,
             std::optional<uint32_t> mixed_level) {
  Dice dice(seed);
  const bool sampled = seed >= kFirstSampledSeed;
  const bool mixed = seed >= kFirstMixedSeed && !sampled;
  Workload workload = MakeWorkload(dice.Fork(), seed >= kFirstSeedToSpanTime);
  if (mixed) Mix(workload, mixed_level.value_or(protocol::BuildLevel()));
  if (seed >= kFirstSlowSeed) SlowDownSwitches(workload, dice.Fork());
  for (size_t i = 0; sampled && i < workload.cluster.topology.switches.size(); i += 2) {
    workload.level = protocol::BuildLevel();
    workload.cluster.config.sampled_one_in[workload.cluster.topology.switches[i].name] = 2 + i;
  }
  World world(workload, dice.Fork(), tamper);
  const Schedule schedule = ScheduleFaults(world, dice.Fork());
  Operator first(world, "north", dice.Fork());
  Operator second(world, "south", dice.Fork());
  Watcher watcher(world, dice.Fork());
  std::optional<Drainer> drainer;
  std::list<TimedReader> readers;
  if (mixed) {
    drainer.emplace(world, dice.Fork());
    for (const NodeId planner : world.Nodes(Role::kPlanner)) readers.emplace_back(world, planner);
    ScheduleLossOfADisk(world, dice.Fork());
  }
  world.time().RunUntil(CloseOf(kLastWindow + 2));
  if (mixed) ReadHistories(world);
  if (doctor) doctor(world.history());

  const History& history = world.history();
  Run run{.counters = history.counters, .story = Tell(workload, schedule, history)};
  if (!workload.seal_delays.empty())
    run.counters["fault: late seal"] = std::ssize(workload.seal_delays);
  run.violations = Check(workload, schedule.severity, history, run.counters);
  if (mixed) {
    std::ranges::move(CheckStrictly(workload, schedule, history, run.counters),
                      std::back_inserter(run.violations));
  }
  if (workload.tight && !tamper && !workload.spans_time) {
    std::ranges::move(CheckPeak(workload, dice.Fork(), run.counters),
                      std::back_inserter(run.violations));
  }
  run.digest = wire::Fingerprint(run.story);
  run.drawn = DigestOfDraws(workload, schedule);
  return run;
}

Campaign SimulateMany(uint64_t first_seed, size_t seeds, size_t threads, const Tamper& tamper,
                      std::optional<uint32_t> mixed_level) {
  Campaign campaign;
  std::mutex mutex;
  const auto simulate = [&](size_t index, size_t /*thread*/) {
    Run run = Simulate(first_seed + index, tamper, nullptr, mixed_level);
    const std::scoped_lock lock(mutex);
    for (const auto& [name, count] : run.counters) campaign.counters[name] += count;
    if (!run.violations.empty()) campaign.failures[first_seed + index] = std::move(run.violations);
    return absl::OkStatus();
  };
  NP_CHECK(ParallelFor(seeds, threads, simulate).ok());
  return campaign;
}

}  // namespace needlepoint::sim
