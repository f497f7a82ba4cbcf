#include "sim/peak.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace needlepoint::sim {
namespace {

constexpr Nanos kPrompt = 3 * kSecond;  // From the close to the commit, when a node dies.

struct Outcome {
  bool exact = false;
  Nanos delay = 0;
  bool light = false;  // It took its owner half a second's share at most.
};
using Outcomes = std::map<std::string, Outcome>;  // By query.

struct Failure {
  NodeId stream;
  NodeId planner;
  Nanos after_close = 0;
  bool pause = false;
};

void Strike(World& world, const Failure& failure) {
  for (const NodeId node : {failure.stream, failure.planner}) {
    failure.pause ? world.Find(node)->environment->Pause() : world.Kill(node);
  }
}

Outcomes RunThrough(const Workload& workload, Dice dice, Window window,
                    const std::optional<Failure>& failure) {
  World world(workload, dice, nullptr);
  if (failure) {
    world.time().RunUntil(CloseOf(window) + failure->after_close);
    Strike(world, *failure);
  }
  world.time().RunUntil(CloseOf(window + 2));
  const Config& config = workload.cluster.config;
  History& history = world.history();
  Outcomes outcomes;
  for (const auto& [result, time, node] : history.commits) {
    if (result.window != window) continue;
    const std::pair slot(result.query, window);
    outcomes[result.query] = {
        .exact = nlohmann::json::parse(result.line)["status"] == "exact",
        .delay = time - CloseOf(window),
        .light = history.tuples[slot] <= config.budget / config.stream_nodes / 2};
  }
  return outcomes;
}

Workload WithoutSurge(Workload workload) {
  std::erase_if(workload.packets, IsOfSurge);
  return workload;
}

}  // namespace

std::vector<Violation> CheckPeak(Workload workload, Dice dice, Counters& counters) {
  std::erase_if(workload.first_queries,
                [](const query::Query& query) { return query.name.starts_with(kMerged); });
  const Config& config = workload.cluster.config;
  const Window window = workload.surge + dice.Below(kSurgeWindows);
  const Failure failure{{Role::kStream, static_cast<uint32_t>(dice.Below(config.stream_nodes))},
                        {Role::kPlanner, static_cast<uint32_t>(dice.Below(config.planner_nodes))},
                        dice.Between(-kSecond / 2, dice.Percent(50) ? kSecond / 4 : 2 * kSecond),
                        dice.Percent(50)};
  spdlog::debug("peak: window {} without the surge", window);
  const Outcomes calm = RunThrough(WithoutSurge(workload), dice, window, std::nullopt);
  spdlog::debug("peak: window {} with the surge", window);
  const Outcomes surged = RunThrough(workload, dice, window, std::nullopt);
  spdlog::debug("peak: window {} with the surge and the failure", window);
  const Outcomes failed = RunThrough(workload, dice, window, failure);

  std::vector<Violation> violations;
  const auto fail = [&](Promise promise, const std::string& query, const std::string& what) {
    violations.push_back(
        {promise, fmt::format("{}, window {}: {}", query, window - kFirstWindow, what)});
  };
  const std::string cause =
      fmt::format("as stream {} {} {} s after the close", failure.stream.index,
                  failure.pause ? "paused" : "died", failure.after_close / 1e9);
  for (const auto& [query, before] : surged) {
    if (query.starts_with(kBystander) && calm.at(query).exact) {
      ++counters["peak: exact results that the surge misses"];
      if (!before.exact) fail(Promise::kBudget, query, "degraded by a surge that misses it");
    }
    if (!failed.contains(query)) {
      fail(Promise::kOneResultPerWindow, query, "late " + cause);
      continue;
    }
    if (!before.exact) continue;
    const Outcome& after = failed.at(query);
    const bool light = before.light;
    ++counters[fmt::format("peak: {} results {} by a failure", light ? "light" : "heavy",
                           !after.exact            ? "degraded"
                           : after.delay > kPrompt ? "delayed past 3 s"
                                                   : "left exact and prompt")];
    if (light && !after.exact) fail(Promise::kExactOrMarked, query, "degraded " + cause);
    if (light && after.delay > kPrompt) {
      fail(Promise::kOneResultPerWindow, query,
           fmt::format("took {} s {}", after.delay / 1e9, cause));
    }
  }
  return violations;
}

}  // namespace needlepoint::sim
