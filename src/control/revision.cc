#include "control/revision.h"

#include <algorithm>
#include <map>
#include <set>

#include "allocate/admission.h"
#include "allocate/long_tables.h"
#include "base/wire.h"
#include "control/conflict.h"
#include "control/last_versions.h"
#include "control/membership.h"
#include "query/compile.h"

namespace needlepoint::control {
namespace {

using allocate::AllocatedQuery;
using allocate::Allocation;
using allocate::Change;
using allocate::Verdict;

bool Installs(const Verdict& verdict) {
  return verdict.kind == Verdict::Kind::kAdmitted || verdict.kind == Verdict::Kind::kCoarse;
}

// The first window whose results show the request's removals, drains or nodes.
Window StartOf(const Request& request, Window from) {
  return std::max(from, request.window.value_or(from));
}

// Pruned queries come first, so that the others get their room.
std::vector<Change> Expand(const Request& request, const Snapshot& base, Window from) {
  std::vector<Change> changes;
  if (request.prune) {
    std::set<std::string> named;
    for (const Change& change : request.changes) named.insert(change.name);
    for (const AllocatedQuery& query : base.plan->queries) {
      if (query.expires || query.last_window < StartOf(request, from)) continue;
      if (named.insert(query.name).second && !IsAnothers(query.name, request.by, base, from))
        changes.push_back({query.name});
    }
    for (const auto& [name, failed] : base.catalog.failed) {
      if (!request.by.IsLimited() && named.insert(name).second) changes.push_back({name});
    }
  }
  changes.insert(changes.end(), request.changes.begin(), request.changes.end());
  const bool same_members = request.drafted_for == wire::Fingerprint(base.plan->members);
  for (Change& change : changes) {
    if (!same_members) change.draft = nullptr;
    change.not_before = request.window.value_or(0);
    change.last_version = LastVersionOf(base.catalog, change.name);
  }
  return changes;
}

// A query that expires may not replace a standing one, which would then vanish unnoticed.
allocate::Decision Decide(allocate::Planner& planner, const Snapshot& base,
                          const std::vector<Change>& changes, Window from) {
  const Allocation& plan = *base.plan;
  const auto usurps = [&](const Change& change) {
    if (!change.query || change.windows == 0) return false;
    const AllocatedQuery* running = FindQuery(plan, change.name);
    return (running != nullptr && !running->expires && running->last_window >= from) ||
           base.catalog.FailedForGood(change.name) != nullptr;
  };
  std::vector<Change> allowed;
  std::ranges::remove_copy_if(changes, std::back_inserter(allowed), usurps);
  allocate::Decision decision = planner.Admit(plan, allowed, from);
  for (ptrdiff_t i = 0; i < std::ssize(changes); ++i) {
    if (!usurps(changes[i])) continue;
    decision.verdicts.insert(decision.verdicts.begin() + i,
                             {.name = changes[i].name,
                              .kind = Verdict::Kind::kRefused,
                              .why = "a standing query has this name; pick another"});
    decision.drafts.emplace(decision.drafts.begin() + i);
  }
  for (Verdict& verdict : decision.verdicts) {
    const auto failed = base.catalog.failed.find(verdict.name);
    if (verdict.kind != Verdict::Kind::kNotFound || failed == base.catalog.failed.end()) continue;
    verdict = {verdict.name, Verdict::Kind::kRemoved, failed->second.version, from};
  }
  return decision;
}

std::vector<plan::Drain> NextDrains(const Allocation& plan, const std::vector<Request>& requests,
                                    Window from, int64_t lookback) {
  std::vector<plan::Drain> drains = plan.drains;
  for (const Request& request : requests) {
    const Window start = StartOf(request, from);
    for (const std::string& name : request.drain) SetDrained(drains, name, true, start);
    for (const std::string& name : request.undrain) SetDrained(drains, name, false, start);
  }
  return DrainsFrom(std::move(drains), plan.members, from, lookback);
}

// A switch that an operator names is the operator's from then on.
void NoteWhoDrained(const Request& request, std::set<std::string>& by_policy) {
  for (const auto* names : {&request.drain, &request.undrain}) {
    for (const std::string& name : *names) by_policy.erase(name);
  }
  if (request.policy_percent) by_policy.insert(request.drain.begin(), request.drain.end());
}

// A query that is to start later takes its room at once, while one that is to end later keeps its
// own. If only that refuses a query, none changes: the old ones would end with no successor.
void RefuseAllIfCrowded(allocate::Planner& planner, const Snapshot& base,
                        std::vector<Change> changes, Window start, allocate::Decision& decision) {
  std::vector<Verdict>& verdicts = decision.verdicts;
  const auto has = [&](Verdict::Kind kind) {
    return std::ranges::count(verdicts, kind, &Verdict::kind) > 0;
  };
  const Window from = decision.plan.from;
  if (start == from || !has(Verdict::Kind::kRefused) || !has(Verdict::Kind::kRemoved)) return;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (!decision.drafts[i]) continue;
    changes[i].draft = std::make_shared<allocate::Draft>(allocate::Draft{decision.drafts[i]->best});
  }
  const std::vector<Verdict> later = Decide(planner, base, changes, start).verdicts;
  size_t crowded = 0;
  for (size_t i = 0; i < verdicts.size(); ++i) {
    if (verdicts[i].kind == Verdict::Kind::kRefused && Installs(later[i])) ++crowded;
  }
  if (crowded == 0) return;
  const std::string why = fmt::format(
      "{} of the new queries cannot wait for window {} beside those that they replace, so no query "
      "changes; send the request when it is due, without `window`",
      crowded, start);
  for (size_t i = 0; i < verdicts.size(); ++i) {
    if (!Installs(later[i]) && !Installs(verdicts[i]) && later[i].kind != Verdict::Kind::kRemoved)
      continue;
    verdicts[i] = {.name = verdicts[i].name, .kind = Verdict::Kind::kRefused, .why = why};
  }
  decision.plan = planner.Admit(*base.plan, {}, from).plan;
}

// A long window that is open by then may have earlier packets, so its query keeps its verdict.
void SkipWarmUp(const Request& request, Window first_window, allocate::Decision& decision) {
  const bool follows_packets = std::ranges::any_of(request.changes, [&](const Change& change) {
    return change.timeline.AtOrAfter(decision.plan.from) < first_window;
  });
  for (Verdict& verdict : decision.verdicts) {
    if (!Installs(verdict) || verdict.first_window <= first_window) continue;
    const auto is_long = [&](const AllocatedQuery& query) {
      return query.name == verdict.name && query.split.period.IsLong();
    };
    if (follows_packets && std::ranges::any_of(decision.plan.queries, is_long)) continue;
    verdict.first_window = first_window;
    for (AllocatedQuery& query : decision.plan.queries) {
      if (query.name != verdict.name) continue;
      if (query.version == verdict.version) {
        query.first_window = first_window;
      } else {
        query.last_window = std::min(query.last_window, first_window - 1);
      }
    }
  }
}

// With the text, as earlier releases could give a name's version out again.
using Versions = std::map<std::tuple<std::string, int64_t, std::string>, const AllocatedQuery*>;

Versions VersionsFrom(const Allocation& plan, Window from) {
  Versions versions;
  for (const AllocatedQuery& query : plan.queries) {
    if (query.last_window >= from) versions[{query.name, query.version, query.text}] = &query;
  }
  return versions;
}

void CopyWindows(const Versions& versions, Window from, Allocation& plan) {
  for (AllocatedQuery& query : plan.queries) {
    const auto found = versions.find({query.name, query.version, query.text});
    query.last_window = found == versions.end() ? from - 1 : found->second->last_window;
    if (found == versions.end()) continue;
    query.first_window = found->second->first_window;
    query.past = found->second->past;
    query.expires = found->second->expires;
    query.admission = found->second->admission;
  }
}

// The version that differs from this one only in its labels, as the layout has it, or null.
const AllocatedQuery* BeforeRelabel(const AllocatedQuery& query, const Allocation& layout) {
  const auto found = std::ranges::find_if(layout.queries, [&](const AllocatedQuery& old) {
    return old.name == query.name && old.meaning == query.meaning && !old.IsCoarse() &&
           !query.IsCoarse() && old.admission == query.admission &&
           std::ranges::equal(old.taps, query.taps, {}, &allocate::Tap::id, &allocate::Tap::id);
  });
  return found == layout.queries.end() ? nullptr : &*found;
}

bool IsRunName(std::string_view name) {
  return name.starts_with(kRunNamePrefix) &&
         name.size() == kRunNamePrefix.size() + 2 * kRunNameBytes &&
         name.find_first_not_of("0123456789abcdef", kRunNamePrefix.size()) ==
             std::string_view::npos;
}

// A removal and an addition can take effect at one boundary, so results alone do not show it.
void NoteFirstVersions(const store::Catalog& before, store::Catalog& catalog) {
  std::map<std::string_view, Window> last_windows;
  for (const store::Catalog::Query& query : before.queries)
    last_windows[query.name] = std::max(last_windows[query.name], query.last_window);
  std::set<std::pair<std::string_view, Window>> ends;
  for (const store::Catalog::Query& query : catalog.queries)
    ends.emplace(query.name, query.last_window);
  for (const store::Catalog::Query& query : catalog.queries) {
    const Window begins = query.period.FirstOf(query.first_window);
    const bool takes_over = ends.contains({query.name, begins - 1});
    if (query.version > 1 && last_windows[query.name] < begins && !takes_over &&
        query.first_window <= query.last_window) {
      catalog.first_versions[query.name] = query.version;
    } else if (before.first_versions.contains(query.name)) {
      catalog.first_versions.emplace(query.name, before.first_versions.at(query.name));
    }
  }
}

// A failed version that was to end stays listed until something else covers its windows.
void NoteSuccessor(const Verdict& verdict, store::Catalog& catalog) {
  const auto failed = catalog.failed.find(verdict.name);
  if (failed == catalog.failed.end()) return;
  Window& last = failed->second.last_window;
  if (last == kNever) {
    catalog.failed.erase(failed);
  } else if (verdict.kind != Verdict::Kind::kUnchanged) {
    last = std::min(last, verdict.first_window - 1);
  }
}

void NoteVerdicts(const std::vector<Verdict>& verdicts, const Caller& by, store::Catalog& catalog) {
  for (const Verdict& verdict : verdicts) {
    if (verdict.kind != Verdict::Kind::kRefused) NoteSuccessor(verdict, catalog);
    if (Installs(verdict)) catalog.authors[verdict.name] = by.name;
  }
}

// Moves what was said of the pruned queries behind the rest.
template <typename T>
void PutPrunedLast(const Request& request, std::vector<T>& all) {
  if (!all.empty()) std::ranges::rotate(all, all.end() - std::ssize(request.changes));
}

}  // namespace

// The names that `query run` makes up never come again, and would pile up if they were remembered.
store::Catalog NextCatalog(const Allocation& plan, const Snapshot& base,
                           const std::vector<Change>& changes) {
  store::Catalog catalog = MakeCatalog(plan, base.catalog.last_versions);
  for (const std::string& name : base.catalog.drained_by_policy) {
    if (HasDrain(plan.drains, name, plan.from)) catalog.drained_by_policy.insert(name);
  }
  std::set<std::string> standing;
  for (const Change& change : changes) {
    if (change.query && change.windows == 0) standing.insert(change.name);
  }
  std::erase_if(catalog.last_versions, [&](const auto& entry) {
    return IsRunName(entry.first) && !standing.contains(entry.first) &&
           !base.catalog.last_versions.contains(entry.first);
  });
  NoteFirstVersions(base.catalog, catalog);
  catalog.failed = base.catalog.failed;
  std::erase_if(catalog.failed,
                [&](const auto& one) { return one.second.last_window < plan.from; });
  for (const store::Catalog::Query& query : catalog.queries) {
    if (const auto author = base.catalog.authors.find(query.name);
        author != base.catalog.authors.end())
      catalog.authors.insert(*author);
  }
  ForgetOldNames(catalog);
  return catalog;
}

void LimitPolicy(const Snapshot& base, Window from, Request& request) {
  if (!request.policy_percent) return;
  const Allocation& plan = *base.plan;
  const auto has_drain = [&](const std::string& name) { return HasDrain(plan.drains, name, from); };
  std::erase_if(request.undrain, [&](const std::string& name) {
    return !base.catalog.drained_by_policy.contains(name);
  });
  std::erase_if(request.drain, has_drain);
  const std::vector<uint32_t> switches = plan.members.SwitchesIn(from);
  int64_t drained = std::ssize(request.drain) - std::ssize(request.undrain);
  for (const uint32_t id : switches)
    drained += has_drain(plan.members.topology.switches[id].name) ? 1 : 0;
  if (100 * drained > *request.policy_percent * std::ssize(switches)) request.drain.clear();
}

bool GoesAlone(const Request& request) {
  return request.prune || request.window || !request.nodes.empty() || request.policy_percent ||
         request.level > 0;
}

int Lookback(const Request& request) {
  int lookback = 0;
  for (const Change& change : request.changes) {
    if (change.query) lookback = std::max(lookback, query::Lookback(*change.query));
  }
  return lookback;
}

size_t Additions(const Request& request) {
  return std::ranges::count_if(request.changes, [](const Change& one) { return !!one.query; });
}

void KeepDrafts(const Revision& revision, size_t index, Request& request) {
  if (!revision.answers[index].conflict.empty()) return;
  for (size_t i = 0; i < request.changes.size(); ++i) {
    request.changes[i].draft = revision.drafts[index][i];
  }
  request.drafted_for = revision.drafted_for;
}

namespace {

Revision ReviseOverwriting(allocate::Planner& planner, const Snapshot& base,
                           std::vector<Request> requests, Window from, bool opening) {
  std::vector<Answer> answers = RefuseConflicts(requests, base, from, opening);
  const Window start = StartOf(requests[0], from);  // One that is scheduled goes alone.
  if (!requests[0].nodes.empty() || requests[0].level > 0) {
    return ReviseMembers(planner, base, requests[0], from, start);
  }
  std::vector<Change> changes;
  std::vector<size_t> ends;
  for (const Request& request : requests) {
    std::ranges::move(Expand(request, base, from), std::back_inserter(changes));
    ends.push_back(changes.size());
  }
  allocate::Decision decision = Decide(planner, base, changes, from);
  decision.plan.from = from;
  RefuseAllIfCrowded(planner, base, changes, start, decision);
  LimitPolicy(base, from, requests[0]);
  std::set<std::string> by_policy = base.catalog.drained_by_policy;
  for (const Request& request : requests) NoteWhoDrained(request, by_policy);
  const int64_t lookback = decision.plan.Lookback();
  decision.plan.drains = NextDrains(*base.plan, requests, from, lookback);
  if (opening && requests[0].window) SkipWarmUp(requests[0], start, decision);

  Revision revision{.answers = std::move(answers),
                    .drafted_for = wire::Fingerprint(base.plan->members)};
  revision.drafts.resize(requests.size());
  if (!requests[0].drain.empty() || !requests[0].undrain.empty()) revision.answers[0].from = start;
  bool changed =
      decision.plan.drains != DrainsFrom(base.plan->drains, base.plan->members, from, lookback) ||
      by_policy != base.catalog.drained_by_policy;
  for (size_t i = 0, request = 0; i < changes.size(); ++i) {
    while (i >= ends[request]) ++request;
    const Verdict& verdict = decision.verdicts[i];
    changed |= Installs(verdict) || verdict.kind == Verdict::Kind::kRemoved;
    Answer& answer = revision.answers[request];
    answer.verdicts.push_back(verdict);
    revision.drafts[request].push_back(decision.drafts[i]);
    if (!requests[request].dry_run) continue;
    const bool runs = Installs(verdict) || verdict.kind == Verdict::Kind::kUnchanged;
    const AllocatedQuery* query = runs ? FindQuery(decision.plan, verdict.name) : nullptr;
    answer.explanations.push_back(query ? planner.Explain(decision.plan, *query) : "");
  }
  PutPrunedLast(requests[0], revision.answers[0].verdicts);
  PutPrunedLast(requests[0], revision.answers[0].explanations);
  PutPrunedLast(requests[0], revision.drafts[0]);
  for (size_t i = 0; i < requests.size(); ++i)
    revision.answers[i].overwritten = OverwrittenBy(requests[i], revision.answers[i], base);
  if (changed && !requests[0].dry_run) {
    revision.catalog = NextCatalog(decision.plan, base, changes);
    revision.catalog.drained_by_policy = std::move(by_policy);
    for (size_t i = 0; i < requests.size(); ++i)
      NoteVerdicts(revision.answers[i].verdicts, requests[i].by, revision.catalog);
    revision.plan = std::move(decision.plan);
  }
  return revision;
}

}  // namespace

// Only the verdicts show what is overwritten, as a text that means the same changes nothing.
Revision Revise(allocate::Planner& planner, const Snapshot& base, std::vector<Request> requests,
                Window from, bool opening) {
  std::map<size_t, std::string> conflicts;
  while (true) {
    Revision revision = ReviseOverwriting(planner, base, requests, from, opening);
    const size_t known = conflicts.size();
    for (size_t i = 0; i < requests.size(); ++i) {
      const std::vector<Overwritten>& overwritten = revision.answers[i].overwritten;
      if (requests[i].overwrite || requests[i].dry_run || overwritten.empty()) continue;
      conflicts[i] = OverwriteConflict(overwritten);
      requests[i] = {};
    }
    if (conflicts.size() > known) continue;
    for (const auto& [i, conflict] : conflicts) revision.answers[i].conflict = conflict;
    return revision;
  }
}

Revision Rebase(allocate::Planner& planner, const Snapshot& base, Allocation layout, Window from,
                size_t max_added) {
  if (wire::Encode(layout.members) != wire::Encode(base.plan->members)) return {};
  const Versions wanted = VersionsFrom(*base.plan, from);
  CopyWindows(wanted, from, layout);
  layout.from = std::min(layout.from, from);

  const Versions laid_out = VersionsFrom(layout, from);
  std::vector<Change> added;
  std::vector<AllocatedQuery> relabelled;
  for (const auto& [id, query] : wanted) {
    if (laid_out.contains(id)) continue;
    if (const AllocatedQuery* before = BeforeRelabel(*query, layout)) {
      AllocatedQuery& next = relabelled.emplace_back(*before);
      next.version = query->version;
      next.text = query->text;
      next.labels = query->labels;
      continue;
    }
    if (added.size() == max_added) return {};
    auto compiled = query::CompileStored({query->name, query->text});
    if (!compiled.ok() || compiled->size() != 1) return {};
    compiled->front().text = query->text;
    const int64_t windows = query->last_window == kNever ? 0 : query->last_window - from + 1;
    added.push_back({query->name, std::move(compiled->front()), windows, query->version - 1});
  }
  std::ranges::move(relabelled, std::back_inserter(layout.queries));
  CopyWindows(wanted, from, layout);
  Allocation plan = planner.Admit(layout, added, from).plan;
  CopyWindows(wanted, from, plan);
  plan.from = from;
  plan.drains = DrainsFrom(base.plan->drains, plan.members, from, plan.Lookback());

  const Versions kept = VersionsFrom(plan, from);
  for (const auto& [id, query] : wanted) {
    const auto found = kept.find(id);
    const bool may_be_coarse = query->IsCoarse() || (query->on_trial && laid_out.contains(id));
    if (found == kept.end() || (found->second->IsCoarse() && !may_be_coarse) ||
        wire::Encode(found->second->split.steps) != wire::Encode(query->split.steps) ||
        (wire::Encode(found->second->long_tables) != wire::Encode(query->long_tables) &&
         !allocate::CanChangeTables(*query, from, plan.members.level))) {
      return {};
    }
  }
  for (AllocatedQuery& query : plan.queries) {
    const auto running = wanted.find({query.name, query.version, query.text});
    if (running != wanted.end() && query.split.period.IsLong())
      allocate::FollowTables(*running->second, from, query);
  }
  store::Catalog catalog = NextCatalog(plan, base, {});
  return {std::move(plan), std::move(catalog)};
}

}  // namespace needlepoint::control
