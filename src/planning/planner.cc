#include "planning/trained_planner.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/parallel.h"
#include "planning/budget.h"
#include "planning/candidates.h"
#include "planning/chooser.h"
#include "planning/coarse_forms.h"
#include "planning/layout.h"
#include "planning/replanner.h"
#include "query/compile.h"

namespace needlepoint::planning {
namespace {

constexpr size_t kMaxThreads = 8;
constexpr size_t kFirstPinsPerPlan = 120'000;
constexpr size_t kFirstPinsPerMeanShare = 16;  // What the largest views may take of those.

template <typename Job>
void ForEach(size_t count, const Job& job) {
  const auto never_fails = [&](size_t index, size_t /*thread*/) {
    job(index);
    return absl::OkStatus();
  };
  ParallelFor(count, std::min(CoreCount(), kMaxThreads), never_fails).IgnoreError();
}

Verdict VerdictOn(const Candidates& candidates, const Choice& choice) {
  const PlannedQuery& best = candidates.front();
  if (!choice.candidate) {
    return {.name = best.name,
            .kind = Verdict::Kind::kRefused,
            .why = choice.why + "; a narrower filter, a higher threshold or fewer queries may fit"};
  }
  const PlannedQuery& chosen = candidates[*choice.candidate];
  Verdict verdict{best.name, Verdict::Kind::kAdmitted, chosen.version, chosen.first_window};
  if (chosen.coarse) {
    verdict.kind = Verdict::Kind::kCoarse;
    verdict.why = fmt::format("{}; {}", choice.why, WhatItCatches(chosen));
  }
  return verdict;
}

// Ends every version of the query before `window`, and drops those with no result left from `from`.
void EndBefore(const std::string& name, Window window, Window from,
               std::vector<PlannedQuery>& queries) {
  for (PlannedQuery& query : queries) {
    if (query.name == name) query.last_window = std::min(query.last_window, window - 1);
  }
  std::erase_if(queries, [&](const PlannedQuery& query) {
    return query.last_window < std::max(from, query.first_window);
  });
}

const PlannedQuery* LatestVersion(const std::string& name,
                                  const std::vector<PlannedQuery>& queries) {
  const PlannedQuery* latest = nullptr;
  for (const PlannedQuery& query : queries) {
    if (query.name == name && (latest == nullptr || query.version > latest->version))
      latest = &query;
  }
  return latest;
}

class NetworkPlanner : public TrainedPlanner {
 public:
  NetworkPlanner(Network network, const Training& training, UsageLog& log)
      : network_(std::move(network)),
        training_(training),
        chooser_(training_, network_),
        replanner_(training_, network_),
        log_(log) {}

  Decision Start(const std::vector<query::Query>& queries, Window from, uint64_t secret) override {
    Decision decision{.plan = {.from = from, .program = {.secret = secret}}};
    std::vector<PlannedQuery>& running = decision.plan.queries;
    std::vector<Candidates> candidates(queries.size());
    ForEach(queries.size(), [&](size_t i) {
      PlannedQuery& best =
          candidates[i].emplace_back(BestCandidate(queries[i], training_, network_));
      best.first_window = from;
      best.owner = kNoOwner;
    });

    for (const Candidates& one : candidates) running.push_back(one.front());
    std::vector<Choice> choices(queries.size(), {.candidate = 0});
    if (network_.config.strategy == Strategy::kSonata ||
        !chooser_.Fits(running, 0, kDeepestCut).ok()) {
      ForEach(queries.size(), [&](size_t i) {
        candidates[i] = AllCandidates(queries[i], candidates[i].front(), training_, network_);
      });
      running.clear();
      choices = chooser_.AddMany(candidates, running);
    }
    std::ranges::transform(candidates, choices, std::back_inserter(decision.verdicts), VerdictOn);
    Finish(decision.plan);
    return decision;
  }

  Decision Admit(const Plan& current, const std::vector<Change>& changes, Window from) override {
    Decision decision{.plan = current};
    Plan& plan = decision.plan;
    plan.from = from;
    std::erase_if(plan.queries, [&](const PlannedQuery& old) { return old.last_window < from; });
    bool added = false;
    for (const Change& change : changes) {
      if (added && !change.query) Finish(plan);
      added = change.query.has_value();
      decision.verdicts.push_back(added ? Add(change, plan) : Remove(change.name, plan));
    }
    Finish(plan);
    return decision;
  }

  std::optional<Plan> Replan(const Plan& current) override {
    std::optional<Plan> plan = replanner_.Improve(current, log_.Of(current));
    if (plan) SeedViews(current.program.views, *plan);
    return plan;
  }

 private:
  static Verdict Remove(const std::string& name, Plan& plan) {
    const PlannedQuery* latest = LatestVersion(name, plan.queries);
    if (latest == nullptr) return {.name = name, .kind = Verdict::Kind::kNotFound};
    Verdict verdict{name, Verdict::Kind::kRemoved, latest->version, plan.from};
    EndBefore(name, plan.from, plan.from, plan.queries);
    return verdict;
  }

  Verdict Add(const Change& change, Plan& plan) const {
    const query::Query& query = *change.query;
    const PlannedQuery* latest = LatestVersion(change.name, plan.queries);
    if (latest != nullptr && latest->meaning == MeaningOf(query) && !latest->expires &&
        change.windows == 0) {
      return {change.name, Verdict::Kind::kUnchanged, latest->version, latest->first_window};
    }
    PlannedQuery best = BestCandidate(query, training_, network_);
    best.name = change.name;
    best.version = std::max(change.last_version, latest != nullptr ? latest->version : 0) + 1;
    best.owner = latest != nullptr ? latest->owner : kNoOwner;
    best.first_window = plan.from + query::Lookback(query);
    best.expires = change.windows > 0;
    if (best.expires) {
      best.last_window =
          best.first_window + std::min(change.windows - 1, kNever - best.first_window);
    }

    std::vector<PlannedQuery> queries = plan.queries;
    EndBefore(change.name, best.first_window, plan.from, queries);
    const Candidates candidates = AllCandidates(query, best, training_, network_);
    const Choice choice = chooser_.AddBest(candidates, FairCut(plan), queries);
    if (choice.candidate) plan.queries = std::move(queries);
    return VerdictOn(candidates, choice);
  }

  // Placement is a heuristic, so it can fail after a removal. The program that is in place then
  // stays, as it serves all that is left. It cannot fail right after an addition that fitted.
  void Finish(Plan& plan) const {
    AssignOwners(plan.queries, network_.config);
    const std::vector<pipeline::View> before = plan.program.views;
    if (LayOut(plan, training_, network_).ok()) SeedViews(before, plan);
  }

  void SeedViews(const std::vector<pipeline::View>& before, Plan& plan) const {
    absl::flat_hash_map<uint64_t, const pipeline::View*> old_views;
    for (const pipeline::View& view : before) old_views[view.tap] = &view;
    absl::flat_hash_map<uint64_t, std::pair<const PlannedQuery*, const Tap*>> taps;
    for (const PlannedQuery& query : plan.queries) {
      for (const Tap& tap : query.taps) taps[tap.id] = {&query, &tap};
    }
    for (pipeline::View& view : plan.program.views) {
      if (const auto old = old_views.find(view.tap); old != old_views.end()) {
        view.first_pins = old->second->first_pins;
        view.first_zooms = old->second->first_zooms;
      }
      if (!view.first_pins.empty() || !view.first_zooms.empty()) continue;
      const auto [query, tap] = taps.at(view.tap);
      const size_t mean_share = kFirstPinsPerPlan / taps.size();
      Seed(view, *query, *tap,
           mean_share * (IsNetworkWide(tap->source) ? kFirstPinsPerMeanShare : 1), training_,
           network_);
    }
  }

  const Network network_;
  const Training& training_;
  const Chooser chooser_;
  Replanner replanner_;
  UsageLog& log_;
};

}  // namespace

std::unique_ptr<TrainedPlanner> TrainedPlanner::Create(Network network, const Training& training,
                                                       UsageLog& log) {
  return std::make_unique<NetworkPlanner>(std::move(network), training, log);
}

}  // namespace needlepoint::planning
