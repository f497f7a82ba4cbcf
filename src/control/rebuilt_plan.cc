#include "control/rebuilt_plan.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "query/compile.h"

namespace needlepoint::control {
namespace {

using allocate::AllocatedQuery;
using allocate::Allocation;
using store::Catalog;

void Take(allocate::Decision decision, const std::vector<query::Query>& queries, Rebuilt& rebuilt) {
  for (size_t i = 0; i < queries.size(); ++i) {
    const allocate::Verdict& verdict = decision.verdicts[i];
    if (verdict.kind != allocate::Verdict::Kind::kRefused) continue;
    rebuilt.failures[queries[i].text] = kNoLongerFits + verdict.why;
  }
  rebuilt.all = std::move(decision.plan);
}

// Plans the queries as a cluster's first ones.
void PlanAfresh(allocate::Planner& planner, const Catalog& catalog, uint64_t secret,
                Rebuilt& rebuilt) {
  const std::vector<query::Query> queries = CompileMissing(catalog.queries, rebuilt);
  Take(catalog.members ? planner.StartWith(*catalog.members, queries, 0, secret)
                       : planner.Start(queries, 0, secret),
       queries, rebuilt);
}

}  // namespace

void PlanRest(allocate::Planner& planner, const Catalog& catalog, Window from, Rebuilt& rebuilt) {
  std::map<std::string_view, Window> ends;
  for (const Catalog::Query& query : catalog.queries) ends[query.text] = query.last_window;
  std::erase_if(rebuilt.all.queries, [&](const auto& query) { return !ends.contains(query.text); });
  const std::vector<query::Query> queries = CompileMissing(catalog.queries, rebuilt);
  if (queries.empty()) return;
  std::vector<allocate::Change> changes;
  changes.reserve(queries.size());
  for (const query::Query& query : queries) {
    // Under a name of its own, or it would replace another version.
    changes.push_back({fmt::format("{:x}", HashBytes(query.text)), query,
                       ends.at(query.text) == kNever ? 0 : kNever / 2});
  }
  Take(planner.Admit(rebuilt.all, changes, from), queries, rebuilt);
}

std::vector<query::Query> CompileMissing(const std::vector<Catalog::Query>& listed,
                                         Rebuilt& rebuilt) {
  std::map<std::string, std::string> names_by_text;
  for (const Catalog::Query& query : listed) {
    if (!rebuilt.failures.contains(query.text)) names_by_text[query.text] = query.name;
  }
  for (const AllocatedQuery& query : rebuilt.all.queries) names_by_text.erase(query.text);
  std::vector<query::Query> queries;
  for (const auto& [text, name] : names_by_text) {
    absl::StatusOr<std::vector<query::Query>> compiled = query::CompileStored({name, text});
    if (compiled.ok() && compiled->size() != 1) compiled = BadInput("its text is not one query");
    if (!compiled.ok()) {
      rebuilt.failures[text] = "it no longer compiles: " + std::string(compiled.status().message());
      continue;
    }
    queries.push_back(std::move(compiled->front()));
    queries.back().text = text;
  }
  return queries;
}

Rebuilt PlanStanding(allocate::Planner& planner, Catalog catalog, uint64_t secret) {
  std::erase_if(catalog.queries, [](const auto& query) { return query.last_window != kNever; });
  Rebuilt rebuilt;
  PlanAfresh(planner, catalog, secret, rebuilt);
  return rebuilt;
}

// The room that is left is less than the queries had before. So if that drops one that still owes
// a result in `owed`, they are all planned afresh, provided that they all fit.
void PlanOwed(allocate::Planner& planner, const Catalog& catalog, Window from,
              Timeline::Stretch owed, Rebuilt& rebuilt) {
  const auto earlier = rebuilt.failures;
  PlanRest(planner, catalog, from, rebuilt);
  const auto is_dropped = [&](const Catalog::Query& query) {
    return std::min(query.last_window, owed.last) >= owed.first &&
           rebuilt.failures.contains(query.text) && !earlier.contains(query.text);
  };
  if (std::ranges::none_of(catalog.queries, is_dropped)) return;
  Rebuilt afresh{.failures = earlier};
  CompileMissing(catalog.queries, afresh);
  const size_t failures = afresh.failures.size();
  PlanAfresh(planner, catalog, rebuilt.all.program.secret, afresh);
  if (afresh.failures.size() == failures) rebuilt = std::move(afresh);
  for (const Catalog::Query& query : catalog.queries) {
    if (!is_dropped(query)) continue;
    spdlog::error("version {} of the query {} ends early: {}", query.version, query.name,
                  rebuilt.failures.at(query.text));
  }
}

Catalog SetAside(Catalog catalog, const std::map<std::string, std::string>& failures, Window owed) {
  for (const Catalog::Query& query : catalog.queries) {
    const auto why = failures.find(query.text);
    if (why == failures.end() || query.last_window < std::max(owed, query.first_window)) continue;
    const auto other = catalog.failed.find(query.name);
    if (other != catalog.failed.end() && other->second.last_window > query.last_window) continue;
    const std::string until =
        query.last_window == kNever
            ? ""
            : fmt::format("this version was to run through window {}, but ", query.last_window);
    catalog.failed[query.name] = {query.version, query.text, until + why->second,
                                  query.last_window};
  }
  std::erase_if(catalog.queries, [&](const auto& query) { return failures.contains(query.text); });
  return catalog;
}

Allocation Select(const Allocation& all, const Catalog& catalog) {
  Allocation plan = all;
  plan.queries.clear();
  plan.members = catalog.members.value_or(all.members);
  for (const Catalog::Query& listed : catalog.queries) {
    AllocatedQuery& query = plan.queries.emplace_back(
        *std::ranges::find(all.queries, listed.text, &AllocatedQuery::text));
    query.name = listed.name;
    query.version = listed.version;
    query.first_window = listed.first_window;
    query.last_window = listed.last_window;
    const auto replaces = [&](const Catalog::Query& other) {
      return other.name == listed.name && other.version > listed.version;
    };
    query.expires = listed.last_window != kNever && std::ranges::none_of(catalog.queries, replaces);
  }
  plan.drains = catalog.drains;
  return plan;
}

}  // namespace needlepoint::control
