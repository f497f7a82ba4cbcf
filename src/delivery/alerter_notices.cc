// The alerter's work on notices: see store/notice_log.h.
//
// A notice is taken only between its query's previous result and its own. So a query's events stay
// in window order, and each is one that the window's true answer would have caused.

#include "delivery/alerter.h"

namespace needlepoint::delivery {
namespace {

// Whether the alerts go on unchanged under the notice's version. Otherwise its result decides.
bool FitsOpenAlerts(const ResultView& notice, const QueryAlerts& alerts) {
  return alerts.owed_ends.empty() && (alerts.by_key.empty() || alerts.version == notice.Version());
}

}  // namespace

void Alerter::TakeNotices(Batch& batch) {
  NoticeReader::Lines& held = notices_->held();
  for (auto next = held.begin(); next != held.end() && batch.alerts < kMaxBatchAlerts;) {
    const auto& [window, query] = next->first;
    next = TakeNoticesOf(query, window, next->second, batch) ? held.erase(next) : std::next(next);
  }
}

bool Alerter::TakeNoticesOf(const std::string& query, Window window,
                            const std::vector<std::string>& lines, Batch& batch) {
  const auto judged = last_judged_.find(query);
  const Window last = judged == last_judged_.end() ? -1 : judged->second;
  if (last >= window || Settled() > window) return true;
  // A large result of the query may be on another thread, with a copy of its alerts.
  if (backlog_.Has(query) || judged_) return false;
  if (Settled() < window && last < 0) return false;
  Effect effect{AlertsOf(query)};
  for (const std::string& line : lines) {
    const absl::StatusOr<ResultView> notice = ResultView::Parse(line);
    if (!notice.ok()) continue;
    const Period period = Period::Of(notice->Length(), context_.WindowLength());
    if (Settled() < window && last != period.FirstOf(window) - 1) return false;
    if (!FitsOpenAlerts(*notice, effect.next) ||
        CircumstancesOf({.window = window, .query = query}).skipped > 0)
      return true;
    std::ranges::move(AlertEarly(context_.cluster.config, query, window, *notice, effect.next,
                                 &effect.long_labels),
                      std::back_inserter(effect.events));
  }
  if (effect.events.empty()) return true;
  if (!Add(batch, query, window, effect, EarlyEventsName(query, cursor_revision_))) return false;
  awaited_.try_emplace(query, window);
  return true;
}

}  // namespace needlepoint::delivery
