#include "allocate/admission.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "allocate/budget.h"
#include "allocate/candidates.h"
#include "allocate/coarse_forms.h"
#include "allocate/for_each.h"
#include "allocate/inheritance.h"
#include "allocate/inspection.h"
#include "allocate/lending.h"
#include "allocate/past.h"
#include "allocate/reservations.h"
#include "allocate/trials.h"
#include "allocate/yielding.h"
#include "query/compile.h"
#include "query/windows.h"

namespace needlepoint::allocate {
namespace {

using Ends = absl::flat_hash_map<std::string_view, Window>;

// Ends every version of each query before its window, and drops those that are over or never begin.
// A long one counts on in a period that it will not finish, as its removal may be called off.
void EndBefore(const Ends& ends, Window from, std::vector<AllocatedQuery>& queries) {
  for (AllocatedQuery& query : queries) {
    const auto end = ends.find(query.name);
    if (end == ends.end()) continue;
    query.last_window = std::min(query.last_window, end->second - 1);
  }
  std::erase_if(queries, [&](const AllocatedQuery& query) {
    return query.last_window < std::max(from, query.first_window);
  });
}

const AllocatedQuery* LatestVersion(const std::string& name,
                                    const std::vector<AllocatedQuery>& queries) {
  const AllocatedQuery* latest = nullptr;
  for (const AllocatedQuery& query : queries) {
    if (query.name != name) continue;
    if (latest == nullptr || query.version > latest->version) latest = &query;
  }
  return latest;
}

// The last of so many windows from `first` on, leaving out those between the timeline's stretches.
Window LastOf(int64_t windows, Window first, const Timeline& timeline) {
  for (size_t i = 0; i + 1 < timeline.stretches.size(); ++i) {
    const Window last = timeline.stretches[i].last;
    if (windows - 1 <= last - first) break;
    windows -= std::max<int64_t>(0, last - first + 1);
    first = std::max(first, timeline.stretches[i + 1].first);
  }
  return first + std::min(windows - 1, kNever - first);
}

using Versions = absl::flat_hash_map<std::string_view, const AllocatedQuery*>;

Versions LatestVersions(const std::vector<AllocatedQuery>& queries) {
  Versions versions;
  for (const AllocatedQuery& query : queries) {
    const AllocatedQuery*& latest = versions[query.name];
    if (latest == nullptr || latest->version < query.version) latest = &query;
  }
  return versions;
}

// A query keeps an earlier release's rounding for as long as a new version would have no past.
bool HasSteps(const AllocatedQuery* latest, const Change& change, Nanos window_length,
              uint32_t level) {
  if (latest == nullptr || latest->last_window != kNever || change.windows != 0) return false;
  return latest->meaning == MeaningOf(*change.query, window_length) ||
         (level < kInheritedPastLevel && latest->meaning == HashOfSteps(*change.query));
}

// Lifts each scheduled removal that one of the additions comes no later than. Returns them.
Ends CallOffRemovals(std::span<const Change> changes, const Versions& latest, Allocation& plan) {
  Ends ends;
  for (const Change& change : changes) {
    const auto found = latest.find(change.name);
    if (found == latest.end() || change.windows > 0) continue;
    AllocatedQuery& query = plan.queries[found->second - plan.queries.data()];
    if (!query.expires && query.last_window != kNever && change.not_before <= query.last_window + 1)
      ends[change.name] = std::exchange(query.last_window, kNever) + 1;
  }
  return ends;
}

// One query on its way in.
struct Addition {
  const Change* change = nullptr;
  Verdict verdict;             // Holds its version and first window from the start.
  std::optional<Draft> draft;  // None if it needs no admission.
  uint32_t owner = kNoOwner;
  std::optional<plan::Past> past;
  std::optional<int64_t> admission;  // Of the running version, if that is whole.
  bool yields = false;
  std::optional<AllocatedQuery> relabelled;  // The running version, if only labels change.

  bool lacks_cpu = false;

  bool Waits() const { return draft && !draft->form && !lacks_cpu; }
  // Whether an earlier admission of the same change chose a form, or found none.
  bool WasTried() const {
    return change->draft && (change->draft->form || !change->draft->why.empty());
  }
};

// Switches close a long window at its end, so one that ends in skipped time would get no result.
bool HasWindowCutShort(Period period, Window first_result, const Timeline& timeline) {
  for (size_t i = 0; i + 1 < timeline.stretches.size(); ++i) {
    const Window end = period.LastOf(timeline.stretches[i].last);
    if (end >= first_result && !timeline.Contains(end)) return true;
  }
  return false;
}

Addition Begin(const Change& change, const AllocatedQuery* latest, bool was_to_end,
               const Allocation& plan, const Training& training, const Network& network) {
  const query::Query& query = *change.query;
  Addition addition{.change = &change, .verdict = {change.name}};
  const Nanos length = network.config.window_length;
  absl::Status fits = query::CheckWindows(query, length);
  fits.Update(CheckInspectionLabel(change));
  if (!fits.ok()) {
    addition.verdict = {
        .name = change.name, .kind = Verdict::Kind::kRefused, .why = std::string(fits.message())};
    return addition;
  }
  const Period period = query::PeriodOf(query, length);
  Window first_window = std::max(query::FirstResult(query, plan.from, length),
                                 period.LastOf(change.not_before - 1) + period.windows);
  if (latest != nullptr)
    first_window = AfterHandover(first_window, period, change.name, plan.queries);
  const bool same_steps =
      HasSteps(latest, change, length, plan.members.level) && latest->first_window <= first_window;
  if (same_steps && latest->labels == query.labels && !was_to_end) {
    addition.verdict = {change.name, Verdict::Kind::kUnchanged, latest->version,
                        latest->first_window};
    return addition;
  }
  if (HasWindowCutShort(period, first_window, change.timeline)) {
    addition.verdict = {.name = change.name,
                        .kind = Verdict::Kind::kRefused,
                        .why =
                            "this replay skips the end of one of its windows, whose packets would "
                            "be in no result; give the query to `up` instead"};
    return addition;
  }
  addition.verdict.version = std::max(change.last_version, latest ? latest->version : 0) + 1;
  addition.verdict.first_window = first_window;
  if (latest != nullptr) addition.owner = latest->owner;
  const bool was_whole = latest != nullptr && !latest->IsCoarse();
  if (was_whole && same_steps) {
    addition.relabelled = *latest;
    addition.past = InheritedPast(change, *latest, first_window, plan);
    return addition;
  }
  AllocatedQuery best = change.draft ? change.draft->best : BestCandidate(query, training, network);
  best.name = change.name;
  if (latest != nullptr) addition.past = InheritedPast(change, best, first_window, plan);
  addition.yields = was_whole ? latest->yields.has_value() : network.level >= kYieldingLevel;
  if (was_whole) {
    addition.admission = latest->admission;
    Inherit(*latest, network, best);
  }
  addition.draft = Draft{std::move(best)};
  return addition;
}

absl::flat_hash_set<std::string> TablesOf(const std::vector<AllocatedQuery>& queries,
                                          const Network& network) {
  absl::flat_hash_set<std::string> tables;
  for (const AllocatedQuery& query : queries) {
    for (const Tap& tap : query.taps) tables.insert(SharingKey(tap, network));
  }
  return tables;
}

// Whether the program still counts for a query that has gone.
bool HasUnreadViews(const Allocation& plan) {
  absl::flat_hash_set<uint64_t> taps;
  for (const AllocatedQuery& query : plan.queries) {
    for (const Tap& tap : query.taps) taps.insert(tap.id);
  }
  return std::ranges::any_of(plan.program.views,
                             [&](const program::View& view) { return !taps.contains(view.tap); });
}

// Gives the queries of one request their places in a plan.
class Admission {
 public:
  Admission(std::vector<Addition>& additions, Allocation& plan, const Training& training,
            const Network& network)
      : additions_(additions),
        plan_(plan),
        training_(training),
        network_(network),
        cut_(OpeningCut(plan)),
        tries_(training.empty() && !plan.queries.empty() && plan.members.level >= kTrialLevel) {
    for (const AllocatedQuery& query : plan.queries)
      number_ = std::max(number_, query.admission + 1);
    for (Addition& addition : additions) by_name_[addition.change->name] = &addition;
  }

  void Run() {
    const Config& config = network_.config;
    const auto any = [](const Change&) { return true; };
    RefuseBeyondCpu();
    if (plan_.queries.empty()) {
      Admit(Claim::kFirstQueries, Ledger::OfDemands({}, false, config), any);
      for (const auto& [name, why] : ReserveFirst(plan_.queries, network_)) {
        Draft& draft = *by_name_.at(name)->draft;
        if (!draft.form->coarse) draft.why = why;
      }
      return;
    }
    Relabel();
    Admit(Claim::kInspections, InspectionLedger(plan_.queries, network_),
          [](const Change& change) { return IsInspection(change); });
    MakeRoom();
    Admit(Claim::kNewcomers, Ledger::OfReservations(plan_.queries, network_), any);
    if (network_.IsBaseline()) return;
    for (const bool expiring : {true, false}) {
      Admit(Claim::kLateNewcomers, Ledger::OfDemands(plan_.queries, expiring, config),
            [&](const Change& change) { return (change.windows > 0) == expiring; });
    }
  }

  bool laid_out() const { return laid_out_; }

 private:
  // No coarser form would help, as a result costs its questions and its commit in any form.
  void RefuseBeyondCpu() {
    std::vector<Addition*> priced;
    for (Addition& one : additions_) {
      if (one.Waits() && one.change->cpu && !IsInspection(*one.change)) priced.push_back(&one);
    }
    if (priced.empty()) return;
    std::ranges::stable_sort(priced, {},
                             [](auto* one) { return one->draft->best.expected_tuples; });
    CpuLedger ledger(*priced.front()->change->cpu, plan_.queries, network_);
    for (Addition* one : priced) {
      const absl::Status taken = ledger.Take(one->draft->best);
      one->lacks_cpu = !taken.ok();
      one->draft->why = std::string(taken.message());
    }
  }

  // Such a version has all that the running one had, so it needs no admission.
  void Relabel() {
    std::vector<AllocatedQuery> versions;
    for (const Addition& addition : additions_) {
      if (!addition.relabelled) continue;
      AllocatedQuery& query = versions.emplace_back(*addition.relabelled);
      query.version = addition.verdict.version;
      query.first_window = addition.verdict.first_window;
      query.text = addition.change->query->text;
      query.labels = addition.change->query->labels;
      query.past = addition.past;
    }
    if (!versions.empty()) plan_.queries = RunningWith(std::move(versions));
  }

  // Running queries yield spare room only to a request that is then whole, with its needs uncut.
  void MakeRoom() {
    Ledger tuples = Ledger::OfReservations(plan_.queries, network_);
    std::vector<AllocatedQuery> forms;
    for (const Addition& addition : additions_) {
      if (!addition.Waits()) continue;
      const AllocatedQuery& form = forms.emplace_back(addition.draft->best);
      if (!CheckDivisible(form, network_.config).ok() ||
          !tuples.Check(form.name, form.reservation, form.coarse).ok())
        return;
      tuples.Hold(form.name, form.reservation);
    }
    const auto yields = [](const AllocatedQuery& query) { return query.yields.has_value(); };
    if (forms.empty() || network_.IsBaseline() || std::ranges::none_of(plan_.queries, yields))
      return;
    forms = Planned(std::move(forms), /*late=*/false);
    const auto fits = [&] {
      return Lender(Claim::kNewcomers, plan_, training_, network_)
          .CheckRoom(RunningWith(forms))
          .ok();
    };
    if (fits() || YieldUntil(fits, kKeptCut, network_, plan_.queries)) return;
    // Each new table takes units as well, so those would soon have taken all that there is to
    // yield.
    const absl::flat_hash_set<std::string> tables = TablesOf(plan_.queries, network_);
    const auto is_there = [&](const std::string& table) { return tables.contains(table); };
    if (std::ranges::all_of(TablesOf(forms, network_), is_there))
      YieldUntil(fits, kFairCut, network_, plan_.queries);
  }

  // Adds those that fit of the additions that still wait and are `included`.
  void Admit(Claim claim, const Ledger& tuples,
             const std::function<bool(const Change&)>& included) {
    const bool late = claim == Claim::kLateNewcomers;
    std::vector<Addition*> waiting;
    for (Addition& addition : additions_) {
      if (addition.Waits() && included(*addition.change)) waiting.push_back(&addition);
    }
    if (waiting.empty()) return;
    const Lender lender(claim, plan_, training_, network_);
    std::vector<AllocatedQuery> chosen;
    const RoomCheck room = [&](std::vector<AllocatedQuery> forms) {
      forms.insert(forms.begin(), chosen.begin(), chosen.end());
      return lender.CheckRoom(RunningWith(Planned(std::move(forms), late)));
    };
    Vacancy vacancy{claim, tuples, room, {}, waiting.front()->change->abandoned};
    chosen = RepeatDrafts(vacancy, waiting);
    vacancy.tables = TablesOf(plan_.queries, network_);
    std::vector<Applicant> applicants;
    applicants.reserve(waiting.size());
    for (Addition* one : waiting) applicants.push_back({&*one->change->query, &*one->draft});
    ChooseForms(applicants, vacancy, training_, network_);
    for (const Applicant& one : applicants) {
      if (!one.draft->form) continue;
      one.draft->form->SetLate(late);
      chosen.push_back(*one.draft->form);
    }
    if (chosen.empty()) return;
    if (late) ForEach(chosen.size(), [&](size_t i) { FallBack(chosen[i], network_); });
    Install(std::move(chosen), late, lender);
  }

  // Placement is a heuristic, so forms that passed the checks for room may still not fit together.
  // The last ones then wait again.
  void Install(std::vector<AllocatedQuery> forms, bool late, const Lender& lender) {
    for (; !forms.empty(); forms.pop_back()) {
      std::vector<AllocatedQuery> before =
          std::exchange(plan_.queries, RunningWith(Planned(forms, late)));
      const absl::Status fits = lender.LayOut(plan_);
      laid_out_ |= fits.ok();
      if (fits.ok()) return;
      plan_.queries = std::move(before);
      Draft& draft = *by_name_.at(forms.back().name)->draft;
      draft.form.reset();
      draft.why = std::string(fits.message());
    }
  }

  // If the forms that the additions were given before all fit again, returns them, and leaves
  // waiting only those that were never tried.
  static std::vector<AllocatedQuery> RepeatDrafts(Vacancy& vacancy,
                                                  std::vector<Addition*>& waiting) {
    Ledger& tuples = vacancy.tuples;
    const auto belongs = [&](const Draft& draft) {
      return draft.form &&
             (!TakesOnlyWhole(vacancy.claim) || !(draft.form->IsLate() || draft.form->coarse));
    };
    std::vector<AllocatedQuery> forms;
    Ledger left = tuples;
    for (const Addition* one : waiting) {
      if (!one->WasTried() || !belongs(*one->change->draft)) continue;
      const AllocatedQuery& form = forms.emplace_back(*one->change->draft->form);
      if (!tuples.Check(form.name, form.reservation, form.coarse).ok()) return {};
      left.Hold(form.name, form.reservation);
    }
    if (left.left() < std::min<int64_t>(0, tuples.left())) return {};
    if (!forms.empty() && !vacancy.room(forms).ok()) return {};
    tuples = std::move(left);
    for (Addition* one : waiting) {
      if (!one->WasTried()) continue;
      one->draft->why = one->change->draft->why;
      if (belongs(*one->change->draft)) one->draft->form = one->change->draft->form;
    }
    std::erase_if(waiting, std::mem_fn(&Addition::WasTried));
    return forms;
  }

  std::vector<AllocatedQuery> Planned(std::vector<AllocatedQuery> forms, bool late) const {
    for (AllocatedQuery& query : forms) {
      const Addition& addition = *by_name_.at(query.name);
      const Change& change = *addition.change;
      query.version = addition.verdict.version;
      query.owner = addition.owner;
      query.past = addition.past;
      if (addition.yields) query.yields = true;
      query.admission = late ? number_ : addition.admission.value_or(number_);
      query.first_window = addition.verdict.first_window;
      query.expires = change.windows > 0;
      if (query.expires) {
        const int64_t step = query.split.period.windows;
        const int64_t windows = std::min(change.windows - 1, (kNever - 1) / step) * step + 1;
        query.last_window = LastOf(windows, query.first_window, change.timeline);
      }
      query.SetLate(late);
      if (tries_ && !addition.admission && !IsInspection(query)) query.on_trial = true;
      for (Tap& tap : query.taps) tap.cut = cut_;
    }
    return forms;
  }

  // The plan's queries, with these in place of their earlier versions.
  std::vector<AllocatedQuery> RunningWith(std::vector<AllocatedQuery> versions) const {
    Ends ends;
    for (const AllocatedQuery& query : versions)
      ends[query.name] = query.split.period.FirstOf(query.first_window);
    std::vector<AllocatedQuery> queries = plan_.queries;
    EndBefore(ends, plan_.from, queries);
    std::ranges::move(versions, std::back_inserter(queries));
    return queries;
  }

  std::vector<Addition>& additions_;
  Allocation& plan_;
  const Training& training_;
  const Network& network_;
  const uint8_t cut_;
  const bool tries_;  // Whether newcomers are on trial.
  int64_t number_ = 0;
  bool laid_out_ = false;
  absl::flat_hash_map<std::string_view, Addition*> by_name_;
};

Verdict VerdictOn(const Addition& addition, const Versions& planned) {
  Verdict verdict = addition.verdict;
  if (!addition.draft) return verdict;
  const std::string& why = addition.draft->why;
  if (!addition.draft->form) {
    const char* cure = addition.lacks_cpu
                           ? "; remove queries, or give the cluster more CPU time"
                           : "; a narrower filter, a higher threshold or fewer queries may fit";
    return {.name = verdict.name, .kind = Verdict::Kind::kRefused, .why = why + cure};
  }
  const AllocatedQuery& query = *planned.at(verdict.name);
  if (!query.IsCoarse()) return verdict;
  verdict.kind = Verdict::Kind::kCoarse;
  const char* whole = "it is whole in the windows that have tuples to spare, and otherwise ";
  verdict.why = fmt::format("{}; {}{}{}", why, !query.coarse || KeepsThreshold(query) ? whole : "",
                            WhatItCatches(query),
                            query.IsLate() ? ", unless earlier queries need all the tuples" : "");
  return verdict;
}

}  // namespace

Window AfterHandover(Window first, Period period, const std::string& name,
                     const std::vector<AllocatedQuery>& queries) {
  std::vector<const AllocatedQuery*> versions;
  for (const AllocatedQuery& query : queries) {
    if (query.split.period.IsLong() && query.name == name) versions.push_back(&query);
  }
  const auto is_cut = [&](const AllocatedQuery* old) {
    const Window start = period.FirstOf(first);
    const Window open = old->split.period.LastOf(start);
    return old->split.period.FirstOf(start) < start && old->first_window <= open &&
           open <= old->last_window;
  };
  while (std::ranges::any_of(versions, is_cut)) first += period.windows;
  return first;
}

bool AddsQuery(const Change& change, const Allocation& plan, Nanos window_length) {
  if (!change.query) return false;
  const AllocatedQuery* latest = LatestVersion(change.name, plan.queries);
  return !HasSteps(latest, change, window_length, plan.members.level) ||
         latest->labels != change.query->labels;
}

void RemoveQueries(std::span<const Change> changes, Decision& decision) {
  Allocation& plan = decision.plan;
  Versions versions = LatestVersions(plan.queries);
  Ends ends;
  for (const Change& change : changes) {
    Verdict verdict{change.name, Verdict::Kind::kNotFound};
    if (const auto latest = versions.extract(change.name)) {
      // It may be due to end sooner.
      const Window last =
          std::min(std::max(plan.from, change.not_before) - 1, latest.mapped()->last_window);
      ends[change.name] = last + 1;
      verdict = {change.name, Verdict::Kind::kRemoved, latest.mapped()->version, last + 1};
    }
    decision.verdicts.push_back(std::move(verdict));
    decision.drafts.emplace_back();
  }
  EndBefore(ends, plan.from, plan.queries);
}

void AddQueries(std::span<const Change> changes, const Training& training, const Network& network,
                Decision& decision) {
  std::vector<Addition> additions(changes.size());
  const Versions running = LatestVersions(decision.plan.queries);
  Ends removals = CallOffRemovals(changes, running, decision.plan);
  ForEach(changes.size(), [&](size_t i) {
    if (changes.front().abandoned.stop_requested()) return;
    const auto latest = running.find(changes[i].name);
    additions[i] = Begin(changes[i], latest == running.end() ? nullptr : latest->second,
                         removals.contains(changes[i].name), decision.plan, training, network);
  });
  if (changes.front().abandoned.stop_requested()) {
    for (const Change& change : changes)
      decision.verdicts.push_back({change.name, Verdict::Kind::kRefused});
    EndBefore(removals, decision.plan.from, decision.plan.queries);
    return decision.drafts.resize(decision.verdicts.size());
  }
  Admission admission(additions, decision.plan, training, network);
  admission.Run();
  if (!admission.laid_out() && HasUnreadViews(decision.plan))
    LayOutAgain(decision.plan, training, network);
  const Versions planned = LatestVersions(decision.plan.queries);
  for (Addition& addition : additions) {
    const Verdict& verdict = decision.verdicts.emplace_back(VerdictOn(addition, planned));
    if (verdict.kind != Verdict::Kind::kRefused) removals.erase(verdict.name);
    decision.drafts.push_back(
        addition.draft ? std::make_shared<const Draft>(*std::move(addition.draft)) : nullptr);
  }
  EndBefore(removals, decision.plan.from, decision.plan.queries);
}

}  // namespace needlepoint::allocate
