#include "control/refit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "allocate/candidates.h"
#include "allocate/past.h"
#include "allocate/search.h"
#include "base/wire.h"
#include "control/last_versions.h"
#include "control/rebuilt_plan.h"
#include "query/compile.h"

namespace needlepoint::control {
namespace {

using allocate::AllocatedQuery;
using allocate::Allocation;
using store::Catalog;

// Each admission is a layout of all the queries, so neighbours in age share one if there are more.
constexpr size_t kMostAdmissions = 32;

std::optional<int64_t> ShareFor(const plan::Members& members, const Config& config) {
  if (members.level < plan::kShareLevel) return std::nullopt;
  return config.budget / config.stream_nodes;
}

// A version that was to end is not tried again, as it would replace its successor or never end.
bool IsUnfit(const Catalog::Failed& query) {
  return query.last_window == kNever && query.why.starts_with(kNoLongerFits);
}

// Gives the queries what a catalog does not hold. A version must have the same steps in every plan,
// so a query that is split differently gets a new one.
void CarryOver(const Snapshot& base, Allocation& plan) {
  std::set<std::string> resplit;
  for (AllocatedQuery& query : plan.queries) {
    for (const AllocatedQuery& old : base.plan->queries) {
      if (old.name != query.name || old.version != query.version) continue;
      query.past = old.past;
      query.on_trial = old.on_trial;
      query.most_reserved = old.most_reserved;
      query.admission = old.admission;
      if (allocate::RoundsOtherwise(old, query) ||
          old.split.leaves.size() != query.split.leaves.size() ||
          wire::Encode(old.split.steps) != wire::Encode(query.split.steps))
        resplit.insert(query.name);
    }
  }
  std::map<std::string, int64_t> given;
  for (AllocatedQuery& query : plan.queries) {
    if (!resplit.contains(query.name)) continue;
    query.version = LastVersionOf(base.catalog, query.name) + ++given[query.name];
    query.first_window = std::max(query.first_window, query.split.period.LastOf(plan.from));
    query.past = allocate::InheritedPast({query.name, query::Query{.labels = query.labels}}, query,
                                         query.first_window, *base.plan);
  }
}

// The standing queries, by the request that admitted them, the oldest first and the late ones last.
class Generations {
 public:
  Generations(const Catalog& catalog, const Allocation& plan) : members_(catalog.members) {
    for (const Catalog::Query& query : catalog.queries) {
      if (query.last_window == kNever)
        ranked_[FindQuery(plan, query.name)->Rank()].push_back(query);
    }
  }

  size_t size() const { return ranked_.size(); }
  size_t Guaranteed() const {
    return std::distance(ranked_.begin(), ranked_.lower_bound({/*late=*/true, 0}));
  }

  // The queries of the first `count`, but for those that have failed.
  Catalog First(size_t count, const std::map<std::string, std::string>& failures) const {
    Catalog catalog{.members = members_};
    for (const auto& [rank, queries] : ranked_ | std::views::take(count)) {
      std::ranges::copy_if(queries, std::back_inserter(catalog.queries),
                           [&](const auto& query) { return !failures.contains(query.text); });
    }
    return catalog;
  }

 private:
  std::optional<plan::Members> members_;
  std::map<allocate::Seniority, std::vector<Catalog::Query>> ranked_;
};

// Plans the first `count` generations. The late ones share what the others leave, unless one would
// then fail.
Rebuilt PlanTogether(allocate::Planner& planner, const Generations& generations, size_t count,
                     const std::map<std::string, std::string>& left_out, uint64_t secret,
                     Window from) {
  const Catalog all = generations.First(count, left_out);
  if (const size_t guaranteed = generations.Guaranteed(); guaranteed < count) {
    Rebuilt rebuilt = PlanStanding(planner, generations.First(guaranteed, left_out), secret);
    if (rebuilt.failures.empty()) PlanRest(planner, all, from, rebuilt);
    if (rebuilt.failures.empty()) return rebuilt;
  }
  return PlanStanding(planner, all, secret);
}

// Queries that are sized together need less room, but there the cheapest win and not the oldest. So
// only the oldest that all fit are planned like that, and the others then come in their turn.
Rebuilt PlanByAge(allocate::Planner& planner, const Generations& generations, uint64_t secret,
                  Window from) {
  size_t planned = generations.size();
  const Catalog all = generations.First(planned, {});
  Rebuilt rebuilt = PlanTogether(planner, generations, planned, {}, secret, from);
  if (!rebuilt.failures.empty() && planned > 1) {
    std::map<std::string, std::string> hopeless;  // They fail even alone.
    for (const Catalog::Query& query : all.queries) {
      if (!rebuilt.failures.contains(query.text)) continue;
      const Catalog alone{.queries = {query}, .members = all.members};
      hopeless.merge(PlanStanding(planner, alone, secret).failures);
    }
    rebuilt = PlanStanding(planner, generations.First(0, {}), secret);
    planned = allocate::MostThatFit(generations.size(), [&](size_t count) {
      Rebuilt tried = PlanTogether(planner, generations, count, hopeless, secret, from);
      if (!tried.failures.empty()) return false;
      rebuilt = std::move(tried);
      return true;
    });
    rebuilt.failures = std::move(hopeless);
  }
  const size_t step = (generations.size() - planned) / kMostAdmissions + 1;
  for (; planned < generations.size(); planned += step)
    PlanRest(planner, generations.First(planned + step, rebuilt.failures), from, rebuilt);
  return rebuilt;
}

Revision PlanAfresh(allocate::Planner& planner, const Snapshot& base, Window from) {
  Catalog catalog = MakeCatalog(*base.plan);
  std::erase_if(catalog.queries, [from](const auto& query) { return query.last_window < from; });
  std::ranges::stable_sort(catalog.queries, {}, &Catalog::Query::version);
  Rebuilt rebuilt =
      PlanByAge(planner, Generations(catalog, *base.plan), base.plan->program.secret, from);
  PlanOwed(planner, catalog, from, {from, kNever}, rebuilt);
  catalog = SetAside(std::move(catalog), rebuilt.failures, from);

  Revision revision{.plan = planner.Admit(Select(rebuilt.all, catalog), {}, from).plan};
  CarryOver(base, *revision.plan);
  revision.catalog = NextCatalog(*revision.plan, base, {});
  for (const auto& [name, failed] : catalog.failed) {
    spdlog::error("the query {} has failed: {}", name, failed.why);
    revision.catalog.failed[name] = failed;
  }
  return revision;
}

}  // namespace

bool NeedsRefit(const Allocation& plan, const Config& config) {
  return plan.members.share != ShareFor(plan.members, config) || !CheckRunnable(plan, config).ok();
}

Revision Refit(allocate::Planner& planner, const Config& config, const Snapshot& base,
               Window from) {
  if (!NeedsRefit(*base.plan, config)) return {};
  Allocation again = *base.plan;
  if (const auto share = ShareFor(again.members, config); share && share != again.members.share) {
    spdlog::info("each stream node's budget is now {} tuples a second, as this planner's file says",
                 *share);
    again.members.share = share;
  }
  again = planner.Admit(again, {}, from).plan;
  if (const absl::Status fits = CheckRunnable(again, config); !fits.ok()) {
    spdlog::warn("the queries are planned afresh, as they do not fit the [switch] limits: {}",
                 std::string(fits.message()));
    return PlanAfresh(planner, base, from);
  }
  Catalog catalog = NextCatalog(again, base, {});
  return {std::move(again), std::move(catalog)};
}

bool HasUnfitQuery(const Catalog& catalog) {
  return std::ranges::any_of(catalog.failed, [](const auto& one) { return IsUnfit(one.second); });
}

Revision Readmit(allocate::Planner& planner, const Snapshot& base, Window from) {
  Request request;
  for (const auto& [name, failed] : base.catalog.failed) {
    if (!IsUnfit(failed)) continue;
    auto compiled = query::CompileStored({name, failed.text});
    if (!compiled.ok() || compiled->size() != 1) continue;
    compiled->front().text = failed.text;
    request.changes.push_back({name, std::move(compiled->front())});
  }
  Revision revision = Revise(planner, base, {std::move(request)}, from, /*opening=*/false);
  return {std::move(revision.plan), std::move(revision.catalog)};
}

std::vector<allocate::Change> RoundedTooSoon(const Allocation& plan, const Config& config,
                                             Window from) {
  std::vector<allocate::Change> changes;
  for (const AllocatedQuery& old : plan.queries) {
    // A change would call off one that is scheduled.
    const int64_t reach = (bounds::Lookback(old.split) + 1) * old.split.period.windows;
    if (old.last_window != kNever || old.first_window - reach >= from) continue;
    auto compiled = query::CompileStored({old.name, old.text});
    if (!compiled.ok() || compiled->size() != 1) continue;
    query::Query& query = compiled->front();
    if (!allocate::RoundsOtherwise(old,
                                   {.meaning = allocate::MeaningOf(query, config.window_length)}))
      continue;
    query.text = old.text;
    changes.push_back({old.name, std::move(query)});
  }
  return changes;
}

Revision RoundAnew(allocate::Planner& planner, const Config& config, const Snapshot& base,
                   Window from) {
  Request request{.changes = RoundedTooSoon(*base.plan, config, from)};
  Revision revision = Revise(planner, base, {std::move(request)}, from, /*opening=*/false);
  revision.catalog.authors = base.catalog.authors;
  return {std::move(revision.plan), std::move(revision.catalog)};
}

}  // namespace needlepoint::control
