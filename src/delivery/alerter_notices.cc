// The alerter's work on notices: see store/notice_log.h.
//
// A notice is taken between its query's previous result and its own. Before that, it can only start
// alerts for keys that have none. So each key's events stay in window order.

#include "delivery/alerter.h"

namespace needlepoint::delivery {
namespace {

// Whether the alerts go on unchanged under the notice's version. Otherwise its result decides.
bool FitsOpenAlerts(const ResultView& notice, const QueryAlerts& alerts) {
  return alerts.owed_ends.empty() && (alerts.by_key.empty() || alerts.version == notice.Version());
}

// Whether the results from `awaited` on are few, and of the notice's version and window length.
bool MayPass(const ResultView& notice, const std::string& query, Window awaited, Window window,
             const control::SharedSnapshot& latest, const Timeline& timeline) {
  const auto ran_then = [&](const store::Catalog::Query& one) {
    return one.name == query && one.version == notice.Version() && one.first_window <= awaited &&
           !one.period.IsLong();
  };
  return window - awaited <= kMostResultsPassed && timeline.Contains(awaited) &&
         timeline.Contains(window - 1) && latest &&
         std::ranges::any_of(latest->catalog.queries, ran_then);
}

}  // namespace

RecentDoubts Alerter::DoubtsOf(const std::string& query) const {
  const auto known = doubts_.find(query);
  return known == doubts_.end() ? RecentDoubts() : known->second;
}

// Those of removed queries are dropped now and then.
void Alerter::KeepDoubts(const std::string& query, RecentDoubts doubts) {
  const bool is_new = doubts_.insert_or_assign(query, std::move(doubts)).second;
  const control::SharedSnapshot& latest = latest_.Cached();
  if (!is_new || !latest || doubts_.size() <= 2 * latest->catalog.queries.size()) return;
  std::set<std::string_view> running;
  for (const store::Catalog::Query& one : latest->catalog.queries) running.insert(one.name);
  std::erase_if(doubts_, [&](const auto& one) { return !running.contains(one.first); });
}

void Alerter::TakeNotices(Batch& batch) {
  NoticeReader::Lines& held = notices_->held();
  for (auto next = held.begin(); next != held.end() && batch.alerts < kMaxBatchAlerts;) {
    const auto& [window, query] = next->first;
    next = TakeNoticesOf(query, window, next->second, batch) ? held.erase(next) : std::next(next);
  }
}

bool Alerter::TakeNoticesOf(const std::string& query, Window window, NoticeReader::Held& held,
                            Batch& batch) {
  const auto judged = last_judged_.find(query);
  const Window last = judged == last_judged_.end() ? -1 : judged->second;
  if (last >= window || Settled() > window) return true;
  // A large result of the query may be on another thread, with a copy of its alerts.
  if (backlog_.Has(query) || judged_) return false;
  const Window awaited = std::max(last + 1, Settled());
  if (awaited < window && held.passed == held.lines.size()) return false;
  bool passes = false;
  Effect effect{AlertsOf(query)};
  for (const std::string& line :
       std::span(held.lines).subspan(awaited < window ? held.passed : 0)) {
    const absl::StatusOr<ResultView> notice = ResultView::Parse(line);
    if (!notice.ok()) continue;
    const Period period = Period::Of(notice->Length(), context_.WindowLength());
    passes = Settled() < window && last != period.FirstOf(window) - 1;
    if (passes &&
        !MayPass(*notice, query, awaited, window, latest_.Cached(), context_.cluster.timeline))
      return false;
    if (!FitsOpenAlerts(*notice, effect.next) ||
        CircumstancesOf({.window = window, .query = query}).skipped > 0)
      return !passes;
    if (effect.next.by_key.empty()) effect.next.outages = DoubtsOf(query).OutagesBefore(*notice);
    std::ranges::move(AlertEarly(context_.cluster.config, query, window, *notice, effect.next,
                                 &effect.long_labels, passes ? awaited : kNever),
                      std::back_inserter(effect.events));
  }
  const auto open = open_.find(query);
  if (!effect.events.empty() || (open != open_.end() && open->second != effect.next)) {
    if (!Add(batch, query, window, effect, EarlyEventsName(query, cursor_revision_))) return false;
    awaited_.try_emplace(query, window);
  }
  held.passed = held.lines.size();
  return !passes;
}

}  // namespace needlepoint::delivery
