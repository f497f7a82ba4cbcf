// A planner, switches and query runs in one process, for tests.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "allocate/budget.h"
#include "allocate/planner.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "fetch/testing/local_run.h"
#include "packet/timeline.h"
#include "protocol/level.h"

namespace needlepoint::allocate {

inline plan::Members MembersAt(uint32_t level, const Topology& topology, const Config& config) {
  plan::Members members = plan::FirstMembers(topology, config.stream_nodes);
  members.level = level;
  return members;
}

class TestCluster {
 public:
  struct Answer {
    const AllocatedQuery* query;  // Valid until the next call of RunWindow.
    fetch::Outcome outcome;
  };

  TestCluster(Config config, Traffic traffic, TrafficSample training,
              const std::vector<query::Query>& queries, size_t threads = 1)
      : config_(std::move(config)),
        traffic_(std::move(traffic)),
        threads_(threads),
        planner_(Planner::Create(config_, traffic_.topology, std::move(training))),
        window_(traffic_.timeline.stretches[0].first) {
    Decision decision =
        planner_->StartWith(MembersAt(protocol::BuildLevel(), traffic_.topology, config_), queries,
                            window_, Mix(1, queries.size()));
    verdicts_ = std::move(decision.verdicts);
    plans_[window_] = std::make_shared<const Allocation>(std::move(decision.plan));
    for (uint32_t s = 0; s < traffic_.topology.switches.size(); ++s) {
      planes_.push_back(
          emulator::DataPlane::Create(config_.limits, config_.window_length, traffic_.topology, s));
    }
  }

  const std::vector<Verdict>& verdicts() const { return verdicts_; }
  const Allocation& latest_plan() const { return *plans_.rbegin()->second; }
  size_t plan_count() const { return plans_.size(); }

  // They run from the first window that no plan is made for yet.
  std::vector<Verdict> Add(const std::vector<query::Query>& queries, int64_t windows = 0) {
    std::vector<Change> changes;
    for (const query::Query& query : queries) changes.push_back({query.name, query, windows});
    const Window from = std::max(window_, plans_.rbegin()->first + 1);
    Decision decision = planner_->Admit(latest_plan(), changes, from);
    plans_[from] = std::make_shared<const Allocation>(std::move(decision.plan));
    return decision.verdicts;
  }

  // Counts and answers the next window, and replans.
  std::vector<Answer> RunWindow() {
    snapshots_[window_].resize(planes_.size());
    NP_CHECK(
        ParallelFor(planes_.size(), threads_, [&](size_t s, size_t) { return Count(s); }).ok());
    std::vector<Answer> answers;
    for (const AllocatedQuery& query : PlanAt(window_)->queries) {
      const fetch::Outcome& outcome = answers.emplace_back(&query, Run(query)).outcome;
      hints_[query.name] = outcome.hints;
      std::ranges::copy(outcome.focus, std::back_inserter(focus_[window_ + kFocusDelayWindows]));
      planner_->Observe(query.name, query.version, window_, outcome.usage);
    }
    if (std::optional<Allocation> plan = planner_->Replan(latest_plan())) {
      plan->from = window_ + kPlanDelayWindows;
      plans_[window_ + kPlanDelayWindows] = std::make_shared<const Allocation>(*std::move(plan));
    }
    snapshots_.erase(window_++ - kMaxLag);
    return answers;
  }

 private:
  static constexpr Window kFocusDelayWindows = 2;
  static constexpr Window kPlanDelayWindows = 4;
  static constexpr Window kMaxLag = 2;

  const std::shared_ptr<const Allocation>& PlanAt(Window window) const {
    return std::prev(plans_.upper_bound(window))->second;
  }

  absl::Status Count(size_t s) {
    emulator::DataPlane& plane = *planes_[s];
    if (const auto plan = plans_.find(window_); plan != plans_.end()) {
      NP_RETURN_IF_ERROR(plane.Install({plan->second, &plan->second->program}));
    }
    if (const auto due = focus_.find(window_); due != focus_.end()) {
      for (const program::Focus& focus : due->second) plane.Apply(focus);
    }
    plane.Begin(window_);
    NP_ASSIGN_OR_RETURN(const Lanes lanes, traffic_.open(s));
    const auto process = [&](const PacketBatch& batch) { plane.Process(batch); };
    for (const auto& lane : lanes) {
      NP_RETURN_IF_ERROR(ReadWindows(*lane, {window_, window_}, config_.window_length, process));
    }
    snapshots_.at(window_)[s] = plane.Seal();
    return absl::OkStatus();
  }

  fetch::Outcome Run(const AllocatedQuery& query) {
    fetch::RunSetup setup{.topology = &traffic_.topology,
                          .strategy = config_.strategy,
                          .levers = config_.levers,
                          .window = window_,
                          .coarse = query.coarse,
                          .hints = hints_[query.name]};
    for (Window window = window_; window >= window_ - kMaxLag; --window) {
      fetch::Layout& layout = setup.layouts.emplace_back();
      if (!snapshots_.contains(window)) continue;
      const std::shared_ptr<const Allocation>& plan = PlanAt(window);
      const auto then = std::ranges::find(plan->queries, query.name, &AllocatedQuery::name);
      if (then != plan->queries.end()) layout = {{plan, &plan->program}, {plan, &then->split}};
    }
    const auto snapshot_at = [&](uint32_t s, Window at) { return snapshots_.at(at)[s].get(); };
    const int64_t budget = CapacityOf(config_).node;
    return fetch::RunLocally(setup, snapshot_at, budget, budget, std::numeric_limits<size_t>::max(),
                             config_.stream_nodes - 1)
        .outcome;
  }

  const Config config_;
  const Traffic traffic_;
  const size_t threads_;
  const std::unique_ptr<Planner> planner_;
  Window window_;
  std::vector<Verdict> verdicts_;
  std::map<Window, std::shared_ptr<const Allocation>> plans_;
  std::vector<std::unique_ptr<emulator::DataPlane>> planes_;
  std::map<Window, std::vector<std::unique_ptr<emulator::Snapshot>>> snapshots_;
  std::map<Window, std::vector<program::Focus>> focus_;
  std::map<std::string, std::shared_ptr<const fetch::Hints>> hints_;
};

}  // namespace needlepoint::allocate
