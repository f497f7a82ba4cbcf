#include "planner/rewind.h"

#include <deque>
#include <ranges>

#include "control/packed_record.h"
#include "delivery/alerter.h"
#include "delivery/output_cursor.h"
#include "delivery/scales.h"
#include "fetch/kept_rows.h"
#include "store/keys.h"
#include "store/notice_log.h"

namespace needlepoint::planner {
namespace {

constexpr size_t kKeysPerStep = 64;
constexpr int64_t kEventsPerStep = 32;
constexpr size_t kBytesPerStep = store::kMaxTxnBytes / 2;
constexpr size_t kBundlesPerStep = 8;
constexpr Window kMostPlanLead = 100;  // That a slow change can have.

// The places of the reads, after those of the cursors.
enum Read : uint8_t {
  kHeads = 3,
  kRepeats,
  kAlertStates,
  kAlertCursor,
  kOutputs,
  kEventsSettled,
  kEvents
};

using Operations = std::vector<store::Operation>;

// The rows for `earlier` are stored under the last window that reads them.
struct KeptReach {
  explicit KeptReach(const allocate::Allocation& plan) {
    for (const allocate::AllocatedQuery& query : plan.queries)
      longest = std::max(longest, by_query[query.name] = fetch::WindowsKept(query.split));
  }

  // Deletes the latest of the query's rows of these windows, but for those that the deletion of all
  // keys from `present + longest` on will take. Returns the last window that is left to do.
  Window DeleteSome(const std::string& query, Timeline::Stretch windows, Window present,
                    Operations& writes) const {
    const auto own = by_query.find(query);
    if (own == by_query.end() || own->second == 0) return windows.first - 1;
    Window last = std::min(windows.last, present + longest - own->second - 1);
    for (size_t n = 1; n < kKeysPerStep && last >= windows.first; ++n, --last)
      writes.push_back(store::Delete({store::kKeptRows.Key(last + own->second, query)}));
    return std::max(last, windows.first - 1);
  }

  std::map<std::string, int64_t> by_query;
  int64_t longest = 0;
};

// Returns the first window that is then owed.
Window RewindCursors(const Dated& dated, const store::Cursors& cursors, const KeptReach& kept,
                     Window present, Operations& writes) {
  Window owed = std::min(cursors.settled, present);
  for (const auto& [query, cursor] : cursors.by_query) {
    Window last = std::min(cursor.last, present - 1);
    // A stretch is stored under its last window, so it goes whole.
    for (const store::Entry& entry : dated.read.entries[kRepeats]) {
      const std::optional<store::RepeatedWindows> one = store::ParseRepeated(entry);
      if (one && one->query == query && one->last >= present) last = std::min(last, one->first - 1);
    }
    owed = std::min(owed, last + 1);
    if (last == cursor.last) continue;
    const Window left = kept.DeleteSome(query, {present, cursor.last}, present, writes);
    if (left >= present) last = left;
    writes.push_back(store::PutCursor(query, {std::min(cursor.first, last + 1), last}));
  }
  return std::max(owed, std::min(cursors.floor, present));
}

// Stores its earlier windows again, under the last of them. These writes must not be parted.
absl::Status CutBundle(const store::StoredResult& bundle, const store::Cursors& cursors,
                       Window present, Operations& writes) {
  const Window first = bundle.window - bundle.repeats.count;
  if (first >= present) {
    return absl::DataLossError(fmt::format("the results of {} are damaged", bundle.query));
  }
  std::deque<store::PackedLine> lines;
  std::vector<store::NewResult> kept;
  for (Window window = first; window < present; ++window) {
    NP_ASSIGN_OR_RETURN(lines.emplace_back(), store::PackLine(bundle.At(window).line));
    kept.push_back({window, &lines.back()});
  }
  store::Txn txn{.then = {store::Delete({store::kResults.Key(bundle.window, bundle.query)}),
                          store::Delete({store::kRepeats.Key(bundle.window, bundle.query)})}};
  const store::Cursors before{
      .by_query = {{bundle.query, {cursors.by_query.at(bundle.query).first, first - 1}}}};
  store::AddCommit(txn, before, bundle.query, kept, bundle.committed);
  std::ranges::move(txn.then, std::back_inserter(writes));
  return absl::OkStatus();
}

// An alert that has started keeps its `since`, which is part of its id.
absl::Status RewindAlerts(const Dated& dated, Window present, Operations& writes) {
  for (const store::Entry& entry : dated.read.entries[kAlertStates]) {
    NP_ASSIGN_OR_RETURN(const auto old, control::UnpackRecord<delivery::QueryAlerts>(entry.value));
    delivery::QueryAlerts alerts = old;
    alerts.period_since = std::min(alerts.period_since, present - 1);
    for (auto& [key, alert] : alerts.by_key) {
      if (!alert.IsFiring()) alert.since = std::min(alert.since, present - 1);
      if (alert.phase == delivery::Phase::kEarly) alert.phase = delivery::Phase::kCertain;
      alert.announced = std::min(alert.announced, present);
      alert.course.window = std::min(alert.course.window, present - 1);
      if (alert.absent_since >= present) alert.absent_since = kNever;
    }
    if (alerts != old) writes.push_back(store::Put(entry.key, control::PackRecord(alerts)));
  }
  return absl::OkStatus();
}

// Deletes some of the future's events. An alert of the past that loses its end is opened again, or
// else the log and a receiver that lags would never end it.
absl::Status RewindEvents(const Dated& dated, Window present, Operations& writes) {
  const std::vector<store::Entry>& states = dated.read.entries[kAlertStates];
  const std::vector<store::Entry>& events = dated.read.entries[kEvents];
  for (const store::Entry& entry : events) {
    NP_ASSIGN_OR_RETURN(const delivery::Record record, delivery::kEventLog.Decode(entry));
    const std::string key = std::string(delivery::kAlertStatePrefix) + record.query;
    delivery::QueryAlerts alerts;
    const auto state = std::ranges::find(states, key, [](auto& one) { return one.key; });
    if (state != states.end()) {
      NP_ASSIGN_OR_RETURN(alerts, control::UnpackRecord<delivery::QueryAlerts>(state->value));
    }
    const delivery::QueryAlerts before = alerts;
    for (const std::string& event : record.lines)
      delivery::ReopenAlert(event, present, alerts, record.long_labels);
    if (alerts != before) {
      writes.push_back(store::Put(key, control::PackRecord(alerts)));
      break;
    }
    writes.push_back(store::Delete({entry.key}));
  }
  return absl::OkStatus();
}

absl::Status RewindReaders(const Dated& dated, Window present, Window owed, Operations& writes) {
  const Window settled = delivery::DecodeSettled(dated.read.entries[kEventsSettled]);
  for (const Read read : {kAlertCursor, kOutputs}) {
    for (const store::Entry& entry : dated.read.entries[read]) {
      NP_ASSIGN_OR_RETURN(auto position, delivery::Position::Parse(entry.value));
      position.low = std::min(position.low, owed);
      position.from = std::min(position.from, owed);
      // All that is left has been judged, though a bundle that was cut has a new revision.
      if (read == kAlertCursor && settled >= present) {
        position.done = position.through = dated.read.revision;
      }
      writes.push_back(store::Put(entry.key, position.ToString()));
    }
  }
  writes.push_back(store::Delete({delivery::kAlertBacklogKey}));
  writes.push_back(store::Delete({delivery::kAlertsSkipped.key}));
  writes.push_back(delivery::kEventLog.settled.Put(std::min(settled, owed)));
  return absl::OkStatus();
}

// A past begins no later than the versions that share it.
void RewindPast(Window present, const std::vector<allocate::AllocatedQuery>& rewound,
                allocate::AllocatedQuery& query) {
  if (!query.past) return;
  plan::Past& past = *query.past;
  if (past.former_text) past.former_text->last = std::min(past.former_text->last, present);
  for (const allocate::AllocatedQuery& other : rewound) {
    if (other.name == query.name &&
        (other.past ? other.past->version : other.version) == past.version)
      past.first_window = std::min(past.first_window, other.first_window);
  }
}

void RewindFormerTables(Window present, allocate::AllocatedQuery& query) {
  if (!query.former_tables) return;
  std::vector<plan::FormerTables>& former = *query.former_tables;
  const auto open = std::ranges::lower_bound(former, present, {}, &plan::FormerTables::last);
  if (open == former.end()) return;
  open->last = present;
  former.erase(open + 1, former.end());
}

// Whatever was to start or end after `present` does so with the next window.
allocate::Allocation RewindPlan(allocate::Allocation plan, Window present) {
  const auto is_void = [present](Window& first, Window& last) {
    first = std::min(first, present + 1);
    if (last != kNever) last = std::min(last, present);
    return first > last;
  };
  const auto rewind = [&](auto& spans, auto first, auto last) {
    for (auto span = spans.begin(); span != spans.end();) {
      span = is_void((*span).*first, (*span).*last) ? spans.erase(span) : std::next(span);
    }
  };
  rewind(plan.queries, &allocate::AllocatedQuery::first_window,
         &allocate::AllocatedQuery::last_window);
  rewind(plan.drains, &plan::Drain::first, &plan::Drain::last);
  for (auto* members : {&plan.members.switches, &plan.members.streams}) {
    for (plan::Member& member : *members) {
      rewind(member.terms, &plan::Member::Term::first, &plan::Member::Term::last);
    }
  }
  for (allocate::AllocatedQuery& query : plan.queries) {
    query.revised_for = std::min(query.revised_for, present);
    RewindPast(present, plan.queries, query);
    RewindFormerTables(present, query);
  }
  return plan;
}

// A query that had results before the time leapt may have only later versions in the plan. The
// first of those then gives the results that it owes.
void ResumeEdited(const store::Cursors& cursors, Window present, Window owed,
                  allocate::Allocation& plan) {
  std::map<std::string, allocate::AllocatedQuery*> earliest;
  for (allocate::AllocatedQuery& query : plan.queries) {
    allocate::AllocatedQuery*& known = earliest[query.name];
    if (known == nullptr || query.first_window < known->first_window) known = &query;
  }
  for (const auto& [name, query] : earliest) {
    const auto cursor = cursors.by_query.find(name);
    if (query->first_window <= present || cursor == cursors.by_query.end() ||
        cursor->second.first > cursor->second.last)
      continue;
    query->first_window = query->split.period.LastOf(std::max(owed, cursor->second.last + 1));
  }
}

// The latest plan takes the place of all that start after `present`.
store::Publication ReplacePlans(const Dated& dated, const control::Snapshot& latest,
                                const store::Cursors& cursors, Window present, Window owed,
                                uint64_t id) {
  const bool has_past_plan = dated.heads.front().from <= present;
  allocate::Allocation plan = *latest.plan;
  if (!has_past_plan) ResumeEdited(cursors, present, owed, plan);
  plan = RewindPlan(std::move(plan), present);
  plan.from = has_past_plan ? present + 1 : owed;
  store::Catalog catalog = control::MakeCatalog(plan, latest.catalog.last_versions);
  catalog.failed = latest.catalog.failed;
  catalog.authors = latest.catalog.authors;
  catalog.drained_by_policy = latest.catalog.drained_by_policy;
  control::Snapshot base = latest;
  base.head.from = plan.from - 1;
  store::Publication publication = control::PrepareAllocation(plan, catalog, &base, id);
  publication.commit.then.push_back(
      store::Delete({store::PlanHeadKey(plan.from + 1), store::PlanHeads().end}));
  return publication;
}

store::Txn DatedReads(Window present) {
  store::Txn txn{.then = store::CursorReads()};
  NP_CHECK(txn.then.size() == kHeads);
  txn.then.insert(txn.then.end(),
                  {store::Get(store::PlanHeads()),
                   store::Get(store::kRepeats.From(0)),
                   store::Get(store::PrefixRange(std::string(delivery::kAlertStatePrefix))),
                   store::Get({delivery::kAlertCursorKey}),
                   store::Get(delivery::OutputCursors()),
                   delivery::kEventLog.settled.Read(),
                   {.range = delivery::kEventLog.keys.From(present), .limit = kEventsPerStep}});
  return txn;
}

// One that is past its cursor was given up by a repair that did not finish.
store::Txn BundleReads(const std::vector<store::Entry>& repeats, const store::Cursors& cursors,
                       Window present) {
  store::Txn txn;
  for (const store::Entry& entry : repeats) {
    const std::optional<store::RepeatedWindows> one = store::ParseRepeated(entry);
    if (!one || !one->bundled || one->first >= present || one->last < present) continue;
    const auto cursor = cursors.by_query.find(one->query);
    if (cursor == cursors.by_query.end() || cursor->second.last < one->last) continue;
    txn.then.push_back(store::Get({store::kResults.Key(one->last, one->query)}));
    if (txn.then.size() == kBundlesPerStep) break;
  }
  return txn;
}

}  // namespace

absl::StatusOr<Dated> Dated::Read(const Run& run, Window present) {
  Dated dated;
  NP_ASSIGN_OR_RETURN(dated.read, run(DatedReads(present)));
  NP_ASSIGN_OR_RETURN(const store::Cursors cursors, store::DecodeCursors(dated.read));
  NP_ASSIGN_OR_RETURN(const store::TxnResult bundles,
                      run(BundleReads(dated.read.entries[kRepeats], cursors, present)));
  for (const store::Entry& entry : std::views::join(bundles.entries)) {
    NP_ASSIGN_OR_RETURN(dated.bundles.emplace_back(), store::DecodeResult(entry));
  }
  for (const store::Entry& entry : dated.read.entries[kHeads]) {
    NP_ASSIGN_OR_RETURN(dated.heads.emplace_back(), store::ParsePlanHead(entry));
  }
  if (dated.heads.empty()) return absl::UnavailableError("there is no plan yet");
  dated.latest_result = cursors.settled - 1;
  for (const auto& [query, cursor] : cursors.by_query) {
    dated.latest_result = std::max(dated.latest_result, cursor.last);
  }
  return dated;
}

Window Dated::WindowsAhead(Window present) const {
  const Window planned = heads.back().from - present;
  return std::max<Window>({latest_result + 1 - present, planned > kMostPlanLead ? planned : 0, 0});
}

absl::StatusOr<RewindStep> Rewind(const Dated& dated, const control::Snapshot& latest,
                                  Window present, uint64_t id) {
  NP_ASSIGN_OR_RETURN(const store::Cursors cursors, store::DecodeCursors(dated.read));
  Operations writes;
  const KeptReach kept(*latest.plan);
  const Window owed = RewindCursors(dated, cursors, kept, present, writes);
  NP_RETURN_IF_ERROR(RewindAlerts(dated, present, writes));
  if (writes.empty()) NP_RETURN_IF_ERROR(RewindEvents(dated, present, writes));
  RewindStep step{.is_last = writes.empty() && dated.bundles.empty()};
  if (step.is_last) step.writes = ReplacePlans(dated, latest, cursors, present, owed, id);
  store::Txn& txn = step.writes.commit;
  txn.conditions.clear();
  for (const store::Operation& read : DatedReads(present).then) {
    txn.conditions.push_back(store::UnchangedSince(read.range, dated.read.revision));
  }
  // In every step, as the cursors no longer tell the latest result once they are taken back.
  const std::string last = std::to_string(dated.latest_result);
  txn.then.push_back(store::Put(delivery::kDiscards.Key(present, last), last));
  for (const store::StoredResult& bundle : dated.bundles) {
    NP_RETURN_IF_ERROR(CutBundle(bundle, cursors, present, txn.then));
  }
  if (!dated.bundles.empty()) return step;
  for (size_t i = 0, bytes = 0; i < std::min(writes.size(), kKeysPerStep); ++i) {
    if (bytes += writes[i].value.size(); i == 0 || bytes <= kBytesPerStep) {
      txn.then.push_back(std::move(writes[i]));
    }
  }
  if (!step.is_last) return step;
  NP_RETURN_IF_ERROR(RewindReaders(dated, present, owed, txn.then));
  for (const store::WindowKeys& keys :
       {store::kResults, store::kRepeats, store::kNotices, delivery::kWeights}) {
    txn.then.push_back(store::Delete(keys.From(present)));
  }
  txn.then.push_back(store::Delete(store::kKeptRows.From(present + kept.longest)));
  txn.then.insert(txn.then.end(), {store::kFloor.Put(std::min(cursors.floor, present)),
                                   store::kSettled.Put(owed), store::Delete({store::kSwept.key})});
  return step;
}

}  // namespace needlepoint::planner
