#include "control/conflict.h"

#include <ranges>

#include <algorithm>
#include <set>

#include "allocate/admission.h"
#include "control/revision.h"
#include "query/limits.h"
#include "query/table.h"

namespace needlepoint::control {
namespace {

// 0 if the query has ended by `from`, or never was.
int64_t NewestVersion(const Snapshot& base, const std::string& name, Window from) {
  if (const auto* failed = base.catalog.FailedForGood(name)) return failed->version;
  const auto* query = FindQuery(*base.plan, name);
  if (query != nullptr && query->last_window >= from) return query->version;
  const auto ending = base.catalog.failed.find(name);
  return ending != base.catalog.failed.end() ? ending->second.version : 0;
}

// Whether the request brings more tables than there is room for beside those of running queries.
bool HasTooManyTables(const Request& request, const Snapshot& base, Window from) {
  std::set<std::string> ids;
  size_t bytes = 0;
  size_t memory = 0;
  const auto add = [&](const query::TableRef& table) {
    if (!ids.insert(table.id()).second) return;
    bytes += table->packed().size();
    memory += table->BytesInMemory();
  };
  for (const allocate::AllocatedQuery& query : base.plan->queries) {
    if (query.last_window >= from) std::ranges::for_each(query.split.tables, add);
  }
  const size_t running = ids.size();
  for (const allocate::Change& change : request.changes) {
    if (change.query) std::ranges::for_each(change.query->tables, add);
  }
  return ids.size() > running &&
         (ids.size() > query::kMaxTables || bytes > query::kMaxStoredTableBytes ||
          memory > query::kMaxTableBytesInMemory);
}

// A scheduled change cannot wait for the end of the running version's window.
std::string FindLateHandover(const Request& request, const Snapshot& base) {
  for (const allocate::AllocatedQuery& old : base.plan->queries) {
    if (!old.split.period.IsLong()) continue;
    const auto change = std::ranges::find(request.changes, old.name, &allocate::Change::name);
    if (change == request.changes.end() || !change->query) continue;
    const Period period =
        Period::Of(change->query->every, old.split.every / old.split.period.windows);
    const Window due = period.LastOf(*request.window - 1) + period.windows;
    const Window first = allocate::AfterHandover(due, period, old.name, base.plan->queries);
    if (first == due) continue;
    return fmt::format("window {} is inside a window of {}; the earliest that is possible is {}",
                       period.FirstOf(due), old.name, period.FirstOf(first));
  }
  return "";
}

// Empty if there is none.
std::string FindConflict(const Request& request, const Snapshot& base, Window from, bool opening) {
  std::vector<std::string> names;
  std::ranges::transform(request.changes, std::back_inserter(names), &allocate::Change::name);
  std::ranges::copy(std::views::keys(request.replaces), std::back_inserter(names));
  for (const std::string& name : names) {
    if (!IsAnothers(name, request.by, base, from)) continue;
    return fmt::format("{} is the name of a query that lacks this token's label", name);
  }
  if (HasTooManyTables(request, base, from)) {
    return fmt::format(
        "a cluster holds at most {} tables, of {} bytes compressed and {} in memory, counting "
        "those that are "
        "being replaced",
        query::kMaxTables, query::kMaxStoredTableBytes, query::kMaxTableBytesInMemory);
  }
  // It is not asked for its level, and may have kept the old release.
  const auto is_leaving = [&](const plan::Member& one) {
    return one.IsRemoved() && one.ServesFrom(from);
  };
  if (request.level > 0 && (std::ranges::any_of(base.plan->members.switches, is_leaving) ||
                            std::ranges::any_of(base.plan->members.streams, is_leaving))) {
    return "a member is still to leave";
  }
  for (const auto& [name, expected] : request.replaces) {
    const int64_t newest = NewestVersion(base, name, from);
    const auto* query = FindQuery(*base.plan, name);
    if (newest != 0 && query != nullptr && !query->expires && query->last_window != kNever) {
      return fmt::format(
          "{} is to be removed after window {}; to call that off, leave out `replaces`", name,
          query->last_window);
    }
    if (newest == expected) continue;
    if (newest == 0) return fmt::format("there is no query {}, so no version {}", name, expected);
    if (expected == 0) return fmt::format("{} exists already, at version {}", name, newest);
    return fmt::format("{} is at version {}, not {}", name, newest, expected);
  }
  const Window earliest = from + (opening ? 0 : Lookback(request));
  if (!request.window || request.may_start_late) return "";
  if (*request.window >= earliest) return FindLateHandover(request, base);
  return fmt::format("it is too late for window {}; the earliest that was possible is {}",
                     *request.window, earliest);
}

}  // namespace

// A failed query's labels are not known.
bool IsAnothers(const std::string& name, const Caller& caller, const Snapshot& base, Window from) {
  const auto is_hidden = [&](const allocate::AllocatedQuery& query) {
    return query.name == name && query.last_window >= from && !caller.Sees(query.labels);
  };
  const bool has_successor =
      base.catalog.FailedForGood(name) == nullptr && FindQuery(*base.plan, name) != nullptr;
  return caller.IsLimited() && ((base.catalog.failed.contains(name) && !has_successor) ||
                                std::ranges::any_of(base.plan->queries, is_hidden));
}

std::vector<Answer> RefuseConflicts(std::vector<Request>& requests, const Snapshot& base,
                                    Window from, bool opening) {
  std::vector<Answer> answers;
  for (Request& request : requests) {
    answers.push_back({.from = from, .conflict = FindConflict(request, base, from, opening)});
    if (!answers.back().conflict.empty()) request = {.dry_run = request.dry_run};
  }
  return answers;
}

std::vector<Overwritten> OverwrittenBy(const Request& request, const Answer& answer,
                                       const Snapshot& base) {
  using Kind = allocate::Verdict::Kind;
  std::vector<Overwritten> overwritten;
  if (request.by.name == Caller().name) return overwritten;
  for (size_t i = 0; i < answer.verdicts.size(); ++i) {
    const auto [name, kind] = std::tie(answer.verdicts[i].name, answer.verdicts[i].kind);
    const bool pruned = kind == Kind::kRemoved && i >= request.changes.size();
    if (!pruned && kind != Kind::kAdmitted && kind != Kind::kCoarse) continue;
    const auto author = base.catalog.authors.find(name);
    if (author == base.catalog.authors.end() || author->second == request.by.name ||
        author->second == Caller().name || request.replaces.contains(name))
      continue;
    const auto* query = FindQuery(*base.plan, name);
    if (query == nullptr || query->last_window != kNever) continue;
    overwritten.push_back(
        {name, query->version, request.by.IsLimited() ? "(another token)" : author->second});
  }
  return overwritten;
}

std::string OverwriteConflict(const std::vector<Overwritten>& overwritten) {
  if (overwritten.empty()) return "";
  const Overwritten& first = overwritten.front();
  return fmt::format(
      "{2} wrote version {1} of {0}, which `needlepoint changes {0} --text` shows{3}. To go on, "
      "give `--replaces {0}={1}` or `--overwrite`, or those fields in the API",
      first.name, first.version, first.by,
      overwritten.size() > 1 ? fmt::format(", and a dry run lists {} more", overwritten.size() - 1)
                             : "");
}

}  // namespace needlepoint::control
