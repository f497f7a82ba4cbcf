#include "allocate/trained_planner.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "allocate/admission.h"
#include "allocate/budget.h"
#include "allocate/candidates.h"
#include "allocate/lending.h"
#include "allocate/long_tables.h"
#include "allocate/replanner.h"
#include "allocate/reservations.h"
#include "allocate/resume.h"

namespace needlepoint::allocate {
namespace {

constexpr size_t kFirstPinsPerPlan = 120'000;
constexpr size_t kFirstPinsPerMeanShare = 16;  // What the largest views may take of those.

// How many of the first changes add queries of different names.
size_t LeadingAdditions(std::span<const Change> changes) {
  absl::flat_hash_set<std::string_view> names;
  for (const Change& change : changes) {
    if (!change.query || !names.insert(change.name).second) break;
  }
  return names.size();
}

class NetworkPlanner : public TrainedPlanner {
 public:
  NetworkPlanner(Network network, const Training& training, UsageLog& log)
      : network_(std::move(network)),
        training_(training),
        replanner_(training_, network_),
        log_(log) {}

  Decision Start(const std::vector<query::Query>& queries, Window from, uint64_t secret) override {
    std::vector<Change> changes;
    changes.reserve(queries.size());
    for (const query::Query& query : queries) changes.push_back({query.name, query});
    Decision decision = Admit({.program = {.secret = secret}}, changes, from);
    for (AllocatedQuery& query : decision.plan.queries) query.first_window = from;
    for (Verdict& verdict : decision.verdicts) {
      if (verdict.kind != Verdict::Kind::kRefused) verdict.first_window = from;
    }
    return decision;
  }

  absl::StatusOr<Allocation> Resume(Allocation former) override {
    NP_ASSIGN_OR_RETURN(Allocation plan, ResumePlan(std::move(former), training_, network_));
    AssignOwners(plan.queries, network_.config);
    SeedViews({}, plan);
    return plan;
  }

  Decision Admit(const Allocation& current, const std::vector<Change>& changes,
                 Window from) override {
    Decision decision{.plan = current};
    Allocation& plan = decision.plan;
    plan.from = from;
    std::erase_if(plan.queries, [&](const AllocatedQuery& old) { return old.last_window < from; });
    RestoreWithheld(plan.queries);
    for (std::span<const Change> rest = changes; !rest.empty();) {
      const size_t additions = LeadingAdditions(rest);
      const auto adds = [](const Change& change) { return change.query.has_value(); };
      const size_t removals = std::ranges::find_if(rest, adds) - rest.begin();
      if (additions > 0) {
        AddQueries(rest.first(additions), training_, network_, decision);
      } else {
        RemoveQueries(rest.first(removals), decision);
      }
      rest = rest.subspan(additions + removals);
    }
    if (changes.empty() || !changes.back().query) LayOutAgain(plan, training_, network_);
    RenewLongTables(plan, training_, network_);
    AssignOwners(plan.queries, network_.config);
    SeedViews(current.program.views, plan);
    Log("admitted", plan);
    return decision;
  }

  std::optional<Allocation> Replan(const Allocation& current) override {
    std::optional<Allocation> plan = replanner_.Improve(current, log_.Of(current));
    if (plan) SeedViews(current.program.views, *plan);
    if (plan) Log("replanned", *plan);
    return plan;
  }

 private:
  void Log(std::string_view what, const Allocation& plan) const {
    spdlog::debug("{}: {} queries, {} late; {} tuples reserved", what, plan.queries.size(),
                  std::ranges::count_if(plan.queries, &AllocatedQuery::IsLate),
                  Reserved(plan.queries));
  }

  void SeedViews(const std::vector<program::View>& before, Allocation& plan) const {
    absl::flat_hash_map<uint64_t, const program::View*> old_views;
    for (const program::View& view : before) old_views[view.tap] = &view;
    absl::flat_hash_map<uint64_t, std::pair<const AllocatedQuery*, const Tap*>> taps;
    for (const AllocatedQuery& query : plan.queries) {
      for (const Tap& tap : query.taps) taps[tap.id] = {&query, &tap};
    }
    for (program::View& view : plan.program.views) {
      if (const auto old = old_views.find(view.tap); old != old_views.end()) {
        view.first_pins = old->second->first_pins;
        view.first_zooms = old->second->first_zooms;
      }
      if (!view.first_pins.empty() || !view.first_zooms.empty() || !taps.contains(view.tap))
        continue;
      const auto [query, tap] = taps.at(view.tap);
      const size_t mean_share = kFirstPinsPerPlan / taps.size();
      Seed(view, *query, *tap,
           mean_share * (split::IsNetworkWide(tap->source) ? kFirstPinsPerMeanShare : 1), training_,
           network_);
    }
  }

  const Network network_;
  const Training& training_;
  Replanner replanner_;
  UsageLog& log_;
};

}  // namespace

std::unique_ptr<TrainedPlanner> TrainedPlanner::Create(Network network, const Training& training,
                                                       UsageLog& log) {
  return std::make_unique<NetworkPlanner>(std::move(network), training, log);
}

}  // namespace needlepoint::allocate
