// Plans for the members that a plan names, which may differ from those of the cluster file.
#include <algorithm>
#include <map>
#include <mutex>

#include "allocate/budget.h"
#include "allocate/candidates.h"
#include "allocate/explain.h"
#include "allocate/lending.h"
#include "allocate/long_tables.h"
#include "allocate/reservations.h"
#include "allocate/trained_planner.h"
#include "base/wire.h"
#include "query/compile.h"
#include "query/rates.h"
#include "split/split.h"

namespace needlepoint::allocate {
namespace {

// The rest of planning numbers the serving stream nodes from 0, with no gaps.
void OwnersToRanks(Allocation& plan) {
  const std::vector<uint32_t> ids = plan.members.StreamsIn(kNever);
  for (AllocatedQuery& query : plan.queries) {
    const auto found = std::ranges::find(ids, query.owner);
    query.owner = found == ids.end() ? kNoOwner : found - ids.begin();
  }
}

void OwnersToIds(Allocation& plan) {
  const std::vector<uint32_t> ids = plan.members.StreamsIn(kNever);
  for (AllocatedQuery& query : plan.queries) query.owner = ids.at(query.owner);
}

// Frees enough queries of the fullest nodes for empty ones to get their share.
void ReleaseSurplus(std::vector<AllocatedQuery>& queries, size_t nodes) {
  std::map<std::string, uint32_t> owners;
  for (const AllocatedQuery& query : queries) owners[query.name] = query.owner;
  const size_t share = (owners.size() + nodes - 1) / nodes;
  std::map<uint32_t, size_t> kept;
  for (auto& [name, owner] : owners) {
    if (++kept[owner] > share) owner = kNoOwner;
  }
  for (AllocatedQuery& query : queries) query.owner = owners[query.name];
}

bool SplitsAlike(const query::Query& query, const Topology& one, const Topology& other) {
  return std::ranges::all_of(std::array{split::Depth::kFilters, split::Depth::kAggregates},
                             [&](split::Depth depth) {
                               return wire::Encode(split::SplitAt(depth, query, one)) ==
                                      wire::Encode(split::SplitAt(depth, query, other));
                             });
}

// Whether one can take over from the other, even between a window and its `previous`.
bool RunsAlike(const AllocatedQuery& one, const AllocatedQuery& other) {
  const auto levels = [](const Tap& tap) { return tap.source.shape.zoom_levels; };
  return one.coarseness == other.coarseness && !RoundsOtherwise(one, other) &&
         wire::Encode(one.split.steps) == wire::Encode(other.split.steps) &&
         std::ranges::equal(one.taps, other.taps, {}, levels, levels);
}

class ResizablePlanner : public Planner {
 public:
  ResizablePlanner(const Config& config, const Topology& topology, TrafficSample sample)
      : config_(config),
        listed_(plan::FirstMembers(topology, config.stream_nodes)),
        training_(std::move(sample), config.window_length) {}

  Decision Start(const std::vector<query::Query>& queries, Window from, uint64_t secret) override {
    return StartWith(listed_, queries, from, secret);
  }

  Decision StartWith(const plan::Members& members, const std::vector<query::Query>& queries,
                     Window from, uint64_t secret) override {
    Decision decision = For(members, kNever)->Start(queries, from, secret);
    decision.plan.members = members;
    Finish(decision.plan);
    return decision;
  }

  Decision Admit(const Allocation& current, const std::vector<Change>& changes,
                 Window from) override {
    const std::optional<Allocation> ranked = Ranked(current);
    Decision decision =
        For(current.members, from)->Admit(ranked ? *ranked : current, changes, from);
    Finish(decision.plan);
    return decision;
  }

  absl::StatusOr<Allocation> ChangeMembers(Allocation plan, plan::Members members,
                                           Window from) override {
    const plan::Members before = std::exchange(plan.members, std::move(members));
    const Network network = NetworkOf(plan.members);
    std::erase_if(plan.queries,
                  [from](const AllocatedQuery& old) { return old.last_window < from; });
    for (const plan::Members* those : {&before, &std::as_const(plan.members)})
      plan.drains = plan::DrainsFrom(std::move(plan.drains), *those, from, plan.Lookback());
    if (plan.members.switches.size() != before.switches.size()) {
      NP_RETURN_IF_ERROR(MatchAgain(plan, before.topology, network));
    }
    const size_t nodes = network.config.stream_nodes;
    if (nodes > before.StreamsIn(kNever).size()) ReleaseSurplus(plan.queries, nodes);
    return Admit(plan, {}, from).plan;
  }

  absl::StatusOr<Allocation> Resume(Allocation former) override {
    OwnersToRanks(former);
    const std::shared_ptr<TrainedPlanner> planner = For(former.members, former.from);
    NP_ASSIGN_OR_RETURN(Allocation plan, planner->Resume(std::move(former)));
    OwnersToIds(plan);
    return plan;
  }

  void Observe(const std::string& name, int64_t version, Window window,
               const fetch::Usage& usage) override {
    if (Adapts(config_)) log_.Add(name, version, window, usage);
  }

  std::optional<Allocation> Replan(const Allocation& current) override {
    if (!Adapts(config_)) return std::nullopt;
    const std::optional<Allocation> ranked = Ranked(current);
    std::optional<Allocation> plan =
        For(current.members, current.from)->Replan(ranked ? *ranked : current);
    if (plan) Finish(*plan);
    return plan;
  }

  std::string Explain(const Allocation& plan, const AllocatedQuery& query) override {
    return Describe(plan, query, NetworkOf(plan.members));
  }

 private:
  // The baselines plan once, from training.
  static bool Adapts(const Config& config) {
    return config.levers.replan && config.strategy == Strategy::kNeedlepoint;
  }

  // None if ranks and ids are the same, which spares a copy.
  static std::optional<Allocation> Ranked(const Allocation& plan) {
    if (std::ranges::none_of(plan.members.streams, &plan::Member::IsRemoved)) return std::nullopt;
    Allocation ranked = plan;
    OwnersToRanks(ranked);
    return ranked;
  }

  Network NetworkOf(const plan::Members& members) const {
    return {plan::ConfigFor(config_, members), members.topology,
            members.switches.size() - members.SwitchesIn(kNever).size(), members.level};
  }

  // Reservations count only on the nodes that serve both when the plan begins and for good.
  void Finish(Allocation& plan) const {
    OwnersToIds(plan);
    plan::Members members = plan.members;
    std::erase_if(members.streams, [&](const plan::Member& one) { return !one.Serves(plan.from); });
    if (!members.StreamsIn(kNever).empty())
      WithholdExcess(plan.queries, ServedTuples(NetworkOf(members)));
  }

  // Stream nodes that join after `from` own queries already, but add nothing to the budget yet.
  std::shared_ptr<TrainedPlanner> For(const plan::Members& members, Window from) {
    const int64_t serving =
        std::min(std::ssize(members.StreamsIn(from)), std::ssize(members.StreamsIn(kNever)));
    const uint64_t fingerprint = wire::Fingerprint(members, serving);
    const std::scoped_lock lock(mutex_);
    if (std::exchange(fingerprint_, fingerprint) != fingerprint || !latest_) {
      Network network = NetworkOf(members);
      Config& config = network.config;
      config.budget -= config.budget / config.stream_nodes * (config.stream_nodes - serving);
      latest_ = TrainedPlanner::Create(std::move(network), training_, log_);
    }
    return latest_;
  }

  // Filters on `switch` and `site` are compiled to lists of ids, which a new switch may belong on.
  absl::Status MatchAgain(Allocation& plan, const Topology& before, const Network& network) const {
    bool changed = false;
    for (AllocatedQuery& running : plan.queries) {
      NP_ASSIGN_OR_RETURN(const auto compiled, query::CompileStored({running.name, running.text}));
      const query::Query& query = compiled.at(0);
      if (SplitsAlike(query::ForWindow(query, network.config.window_length), before,
                      network.topology))
        continue;
      std::vector<AllocatedQuery> forms =
          AllCandidates(query, BestCandidate(query, training_, network), training_, network);
      const auto form = std::ranges::find_if(forms, std::bind_front(RunsAlike, running));
      if (form == forms.end()) {
        return BadInput(
            "query {} would have to be split differently: remove it, and add it again "
            "afterwards",
            running.name);
      }
      const bool alone = std::ranges::count(plan.queries, running.name, &AllocatedQuery::name) == 1;
      if (!MatchInPlace(*form, running)) CountAs(std::move(*form), alone, running);
      changed = true;
    }
    return changed ? Lender(Claim::kGrowth, plan, training_, network).LayOut(plan)
                   : absl::OkStatus();
  }

  const Config config_;
  const plan::Members listed_;
  const Training training_;
  UsageLog log_;
  std::mutex mutex_;
  uint64_t fingerprint_ = 0;
  std::shared_ptr<TrainedPlanner> latest_;
};

}  // namespace

std::unique_ptr<Planner> Planner::Create(const Config& config, const Topology& topology,
                                         TrafficSample training) {
  return std::make_unique<ResizablePlanner>(config, topology, std::move(training));
}

}  // namespace needlepoint::allocate
