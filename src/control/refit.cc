#include "control/refit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "allocate/past.h"
#include "base/wire.h"
#include "control/last_versions.h"
#include "control/rebuilt_plan.h"
#include "query/compile.h"

namespace needlepoint::control {
namespace {

using allocate::AllocatedQuery;
using allocate::Allocation;
using store::Catalog;

std::optional<int64_t> ShareFor(const plan::Members& members, const Config& config) {
  if (members.level < plan::kShareLevel) return std::nullopt;
  return config.budget / config.stream_nodes;
}

bool IsUnfit(const Catalog::Failed& query) { return query.why.starts_with(kNoLongerFits); }

// Gives the queries what a catalog does not hold. A version must have the same steps in every plan,
// so a query that is split differently gets a new one.
void CarryOver(const Snapshot& base, Allocation& plan) {
  std::set<std::string> resplit;
  for (AllocatedQuery& query : plan.queries) {
    for (const AllocatedQuery& old : base.plan->queries) {
      if (old.name != query.name || old.version != query.version) continue;
      query.past = old.past;
      query.on_trial = old.on_trial;
      query.admission = old.admission;
      if (old.split.leaves.size() != query.split.leaves.size() ||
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

Revision PlanAfresh(allocate::Planner& planner, const Snapshot& base, Window from) {
  Catalog catalog = MakeCatalog(*base.plan);
  std::erase_if(catalog.queries, [from](const auto& query) { return query.last_window < from; });
  std::ranges::stable_sort(catalog.queries, {}, &Catalog::Query::version);
  Catalog guaranteed = catalog;
  std::erase_if(guaranteed.queries,
                [&](const auto& query) { return FindQuery(*base.plan, query.name)->IsLate(); });
  Rebuilt rebuilt = PlanStanding(planner, std::move(guaranteed), base.plan->program.secret);
  PlanOwed(planner, catalog, from, {from, kNever}, rebuilt);
  catalog = SetAside(std::move(catalog), rebuilt.failures);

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

}  // namespace needlepoint::control
