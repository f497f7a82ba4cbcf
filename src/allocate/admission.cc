#include "allocate/admission.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "allocate/budget.h"
#include "allocate/candidates.h"
#include "allocate/coarse_forms.h"
#include "allocate/for_each.h"
#include "allocate/layout.h"
#include "allocate/reservations.h"
#include "query/compile.h"

namespace needlepoint::allocate {
namespace {

using Ends = absl::flat_hash_map<std::string_view, Window>;

// Ends every version of each query before its window, and drops those with no result left.
void EndBefore(const Ends& ends, Window from, std::vector<AllocatedQuery>& queries) {
  for (AllocatedQuery& query : queries) {
    const auto end = ends.find(query.name);
    if (end != ends.end()) query.last_window = std::min(query.last_window, end->second - 1);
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

// One query on its way in. `draft.first` is the candidate to try next.
struct Addition {
  const Change* change = nullptr;
  Draft draft;
  Verdict verdict;  // Holds its version and first window from the start.
  uint32_t owner = kNoOwner;
  bool replaces = false;
  std::optional<AllocatedQuery> relabelled;  // The running version, if only labels change.
  int64_t running_tuples = 0;                // The running version's reservation,
  int64_t overpriced = 0;                    // and what training overstated that by.
  absl::Status booked;                       // Fails if it is late.
  int64_t reservation = 0;

  bool Refused() const { return draft.first == draft.candidates->size(); }
  const AllocatedQuery& Candidate() const { return (*draft.candidates)[draft.first]; }
  // Each may use more of the budget than those before it.
  int BudgetClass() const { return change->windows > 0 ? 2 : Candidate().coarse ? 1 : 0; }

  // In a full cluster, a new version is priced from what the running one really takes.
  void Book(Bookings& bookings) {
    const AllocatedQuery& form = Candidate();
    reservation = form.reservation;
    booked = bookings.Book(change->name, reservation, form.coarse);
    if (booked.ok() || form.coarse || overpriced <= 0) return;
    const int64_t corrected = std::max(reservation - overpriced, running_tuples);
    if (!bookings.Book(change->name, corrected, false).ok()) return;
    reservation = corrected;
    booked = absl::OkStatus();
  }

  AllocatedQuery Planned() const {
    AllocatedQuery query = Candidate();
    query.name = change->name;
    query.version = verdict.version;
    query.owner = owner;
    query.first_window = verdict.first_window;
    query.expires = change->windows > 0;
    query.SetLate(!booked.ok());
    if (query.expires)
      query.last_window = LastOf(change->windows, query.first_window, change->timeline);
    return query;
  }

  void PassOver(const absl::Status& why) {
    if (draft.first++ == 0) draft.why = std::string(why.message());
    if (Refused() && draft.why != why.message())
      draft.why += "; even at its coarsest, " + std::string(why.message());
  }
};

// Tries many additions with one layout, and searches for the first that does not fit.
class Fitter {
 public:
  Fitter(const Training& training, const Network& network, Allocation& plan)
      : training_(training),
        network_(network),
        plan_(plan),
        margin_(Margin::Use::kNewcomers, plan, network) {}

  void Run(std::vector<Addition*> waiting) {
    for (bool hopeful = true;;) {
      SkipImmodest(waiting);
      std::erase_if(waiting, std::mem_fn(&Addition::Refused));
      if (waiting.empty()) return;
      std::ranges::sort(waiting, {}, [](const Addition* one) {
        const AllocatedQuery& form = one->Candidate();
        return std::tuple(one->BudgetClass(), one->draft.first,
                          static_cast<double>(form.expected_tuples) / WorthOf(form), one);
      });
      const size_t added = AddLongestPrefix(waiting, hopeful);
      waiting.erase(waiting.begin(), waiting.begin() + static_cast<ptrdiff_t>(added));
      hopeful = added > 0;
    }
  }

 private:
  // The addition after the prefix moves on to its next candidate. The search starts with all of
  // them if `hopeful`, and else with one.
  size_t AddLongestPrefix(std::span<Addition*> waiting, bool hopeful) {
    size_t added = 0;
    bool failed = false;
    for (size_t step = hopeful ? waiting.size() : 1; added < waiting.size();) {
      step = std::min(step, waiting.size() - added);
      const absl::Status fits = Try(waiting.subspan(added, step));
      if (fits.ok()) {
        added += step;
        step = failed ? (step + 1) / 2 : 2 * step;
      } else if (step > 1) {
        failed = true;
        step = (step + 1) / 2;
      } else {
        waiting[added]->PassOver(fits);
        break;
      }
    }
    return added;
  }

  // Adds all of them, or none.
  absl::Status Try(std::span<Addition*> additions) {
    std::vector<AllocatedQuery>& queries = plan_.queries;
    const size_t count = queries.size();
    Ends ends;
    Bookings bookings(queries, network_);
    bool late = false;
    for (Addition* one : additions) {
      one->Book(bookings);
      late |= !one->booked.ok();
      if (one->replaces) ends[one->change->name] = one->verdict.first_window;
    }
    const uint8_t cut = late ? PresentCut() : FairCut(plan_);
    std::vector<AllocatedQuery> before;
    if (!ends.empty()) {
      before = queries;
      EndBefore(ends, plan_.from, queries);
    }
    absl::Status fits = AppendWithinBudget(additions);
    if (fits.ok())
      fits = (late ? CheckLeftoverRoom : CheckRoom)(queries, cut, training_, network_, margin_);
    if (fits.ok()) {
      cut_is_known_ &= late;
      return fits;
    }
    if (ends.empty()) {
      queries.resize(count);
    } else {
      queries = std::move(before);
    }
    return fits;
  }

  // The additions so far may have deepened it.
  uint8_t PresentCut() {
    uint8_t& cut = plan_.spare_cut;
    if (std::exchange(cut_is_known_, true)) return cut;
    while (cut < FairCut(plan_) &&
           !CheckRoom(plan_.queries, cut, training_, network_, margin_).ok())
      ++cut;
    return cut;
  }

  absl::Status AppendWithinBudget(std::span<Addition*> additions) {
    size_t first_new = plan_.queries.size();
    for (size_t i = 0; i < additions.size(); ++i) {
      plan_.queries.push_back(additions[i]->Planned());
      plan_.queries.back().reservation = additions[i]->reservation;
      const int budget_class = additions[i]->BudgetClass();
      if (i + 1 < additions.size() && additions[i + 1]->BudgetClass() == budget_class) continue;
      NP_RETURN_IF_ERROR(CheckBudget(plan_.queries, first_new, network_.config));
      first_new = plan_.queries.size();
    }
    return absl::OkStatus();
  }

  // Coarse candidates share what is left of the budget. A draft's was judged when it was made.
  void SkipImmodest(const std::vector<Addition*>& waiting) const {
    const auto coarse = [](const Addition* one) {
      return !one->Refused() && one->Candidate().coarse;
    };
    const int64_t among =
        std::max<int64_t>(kCoarseNewcomers, std::ranges::count_if(waiting, coarse));
    std::array<std::optional<int64_t>, 2> lefts;
    for (Addition* one : waiting) {
      if (!coarse(one) || (one->change->draft && one->change->draft->first == one->draft.first))
        continue;
      std::optional<int64_t>& left = lefts[one->change->windows > 0 ? 1 : 0];
      if (!left) left = TuplesLeft(plan_.queries, one->Planned(), network_.config);
      while (!one->Refused() && !IsModest(one->Candidate(), *left, among, network_.config))
        ++one->draft.first;
    }
  }

  const Training& training_;
  const Network& network_;
  Allocation& plan_;
  const Margin margin_;
  bool cut_is_known_ = true;
};

bool HasSteps(const AllocatedQuery* latest, const Change& change) {
  return latest != nullptr && latest->meaning == MeaningOf(*change.query) &&
         latest->last_window == kNever && change.windows == 0;
}

Addition Begin(const Change& change, const Allocation& plan, const Training& training,
               const Network& network) {
  const query::Query& query = *change.query;
  const AllocatedQuery* latest = LatestVersion(change.name, plan.queries);
  Addition addition{.change = &change, .verdict = {change.name}, .replaces = latest != nullptr};
  const Window first_window = std::max(plan.from + query::Lookback(query), change.not_before);
  const bool same_steps = HasSteps(latest, change) && latest->first_window <= first_window;
  if (same_steps && latest->labels == query.labels) {
    addition.verdict = {change.name, Verdict::Kind::kUnchanged, latest->version,
                        latest->first_window};
    return addition;
  }
  addition.verdict.version = std::max(change.last_version, latest ? latest->version : 0) + 1;
  addition.verdict.first_window = first_window;
  if (latest != nullptr) addition.owner = latest->owner;
  if (latest != nullptr && !latest->IsCoarse()) {
    addition.running_tuples = latest->reservation;
    addition.overpriced = latest->trained_tuples - latest->reservation;
    if (same_steps) {
      addition.relabelled = *latest;
      addition.verdict.kind = Verdict::Kind::kAdmitted;
      return addition;
    }
  }
  if (change.draft) {
    addition.draft = *change.draft;
  } else {
    AllocatedQuery best = BestCandidate(query, training, network);
    best.expires = change.windows > 0;
    addition.draft.candidates =
        std::make_shared<const Candidates>(AllCandidates(query, best, training, network));
  }
  return addition;
}

// The new version has all that the running one had, so it needs no admission.
void Relabel(Addition& addition, Allocation& plan) {
  AllocatedQuery& query = *addition.relabelled;
  query.version = addition.verdict.version;
  query.first_window = addition.verdict.first_window;
  query.text = addition.change->query->text;
  query.labels = addition.change->query->labels;
  EndBefore({{query.name, query.first_window}}, plan.from, plan.queries);
  plan.queries.push_back(std::move(query));
}

}  // namespace

bool AddsQuery(const Change& change, const Allocation& plan) {
  if (!change.query) return false;
  const AllocatedQuery* latest = LatestVersion(change.name, plan.queries);
  return !HasSteps(latest, change) || latest->labels != change.query->labels;
}

Verdict VerdictOn(const Candidates& candidates, const Choice& choice) {
  const AllocatedQuery& best = candidates.front();
  if (!choice.candidate) {
    return {.name = best.name,
            .kind = Verdict::Kind::kRefused,
            .why = choice.why + "; a narrower filter, a higher threshold or fewer queries may fit"};
  }
  const AllocatedQuery& chosen = candidates[*choice.candidate];
  Verdict verdict{best.name, Verdict::Kind::kAdmitted, chosen.version, chosen.first_window};
  if (chosen.coarse) {
    verdict.kind = Verdict::Kind::kCoarse;
    verdict.why = fmt::format("{}; {}", choice.why, WhatItCatches(chosen));
  }
  return verdict;
}

void NoteFallback(const AllocatedQuery& query, std::string_view why, Verdict& verdict) {
  verdict.kind = Verdict::Kind::kCoarse;
  verdict.why = fmt::format(
      "{}; {}{}{}", why,
      query.coarse ? "" : "it is whole in the windows that have tuples to spare, and otherwise ",
      WhatItCatches(query), query.IsLate() ? ", unless earlier queries need all the tuples" : "");
}

void RemoveQueries(std::span<const Change> changes, Decision& decision) {
  Allocation& plan = decision.plan;
  absl::flat_hash_map<std::string_view, const AllocatedQuery*> versions;
  for (const AllocatedQuery& query : plan.queries) {
    const AllocatedQuery*& latest = versions[query.name];
    if (latest == nullptr || latest->version < query.version) latest = &query;
  }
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
  ForEach(changes.size(),
          [&](size_t i) { additions[i] = Begin(changes[i], decision.plan, training, network); });
  std::vector<Addition*> waiting;
  for (Addition& addition : additions) {
    if (addition.relabelled) Relabel(addition, decision.plan);
    if (addition.draft.candidates) waiting.push_back(&addition);
  }
  Fitter(training, network, decision.plan).Run(std::move(waiting));
  GiveFallbacks(decision.plan.queries, network);
  for (Addition& addition : additions) {
    Draft& draft = addition.draft;
    Verdict verdict = addition.verdict;
    if (draft.candidates) {
      Choice choice{.why = draft.why};
      if (!addition.Refused()) choice.candidate = draft.first;
      verdict = VerdictOn(*draft.candidates, choice);
      verdict.name = addition.verdict.name;
      if (choice.candidate) {
        verdict.version = addition.verdict.version;
        verdict.first_window = addition.verdict.first_window;
        if (!addition.booked.ok()) {
          const AllocatedQuery& query = *LatestVersion(verdict.name, decision.plan.queries);
          NoteFallback(query, query.coarse ? draft.why : std::string(addition.booked.message()),
                       verdict);
        }
      }
    }
    decision.verdicts.push_back(std::move(verdict));
    decision.drafts.push_back(draft.candidates ? std::make_shared<const Draft>(std::move(draft))
                                               : nullptr);
  }
}

}  // namespace needlepoint::allocate
