// Runs committed results and notices through the alert rules, on the leading planner.
//
//   alerts/cursor          its position in the result log
//   alerts/state/<query>   the query's open alerts
//   alerts/skipped         where it goes on if it stood still for too long: see Janitor
//   alerts/switch-drained  those of planner::DrainPolicy, which writes them itself
//
// Events, states and the cursor are written in one transaction that checks the cursor, so each
// event is stored exactly once, however planners crash or overlap.
//
// A query's alerts end at the first window that has no result of it. The event log's settled mark
// stays at or before that window until they have, so the `end` events have a key of their own.
#pragma once

#include <deque>

#include "control/calendar.h"
#include "control/latest_plan.h"
#include "delivery/alert_backlog.h"
#include "delivery/alerts.h"
#include "delivery/notice_reader.h"
#include "delivery/subscription.h"

namespace needlepoint::delivery {

inline constexpr const char* kAlertCursorKey = "alerts/cursor";
inline constexpr std::string_view kAlertStatePrefix = "alerts/state/";
inline constexpr const char* kDrainAlertsKey = "alerts/switch-drained";
inline constexpr store::WindowMark kAlertsSkipped{"alerts/skipped"};

using OpenAlerts = std::map<std::string, QueryAlerts>;  // By query.

void ReadOpenAlerts(const control::Context& context, control::Callback<OpenAlerts> done);

class Alerter {
 public:
  Alerter(const control::Context& context, const control::Calendar& calendar,
          const control::LatestPlan& latest, Feed& results)
      : context_(context), calendar_(calendar), latest_(latest), results_(results) {}

  // Call every beat. After a failure, the next call starts again from what the store holds.
  void SetActive(bool active);

 private:
  static constexpr size_t kMaxBatchAlerts = 1'000;  // They are judged and packed on the event loop.

  // The writes of one transaction.
  struct Batch {
    std::map<std::string, store::Operation> writes;  // By key.
    size_t bytes = 0;
    size_t alerts = 0;      // That were judged for it.
    bool relabels = false;  // It then depends on the tokens' labels.
  };

  // What one result does to its query's alerts.
  struct Effect {
    QueryAlerts next;
    std::vector<std::string> events;
    LongLabels long_labels;
    bool damaged = false;
    bool relabels = false;
    std::string packed;  // `next` as it is stored, if another thread has made that.
  };

  absl::Status Load(const store::TxnResult& read);
  void Pump();
  void Wake();
  void AwaitWork();
  bool MayDefer() const;
  bool IsHeavy(const Delivery& delivery) const;
  void BeginTurns();
  void BeginTurn(const AlertBacklog::Turn& turn);
  void TakeBacklog(Batch& batch);
  bool Apply(Batch& batch, const Record& record, Effect& effect);
  void TakePending(Batch& batch);
  void TakeNotices(Batch& batch);
  // False if they must wait.
  bool TakeNoticesOf(const std::string& query, Window window, const std::vector<std::string>& lines,
                     Batch& batch);
  bool FollowsGap(const Record& record) const;
  QueryAlerts AlertsOf(const std::string& query) const;
  static Effect Judge(const Config& config, const Delivery& delivery, QueryAlerts alerts,
                      const Circumstances& circumstances);
  static Effect JudgeAndPack(const Config& config, const Delivery& delivery, QueryAlerts alerts,
                             const Circumstances& circumstances);
  Circumstances CircumstancesOf(const Record& record) const;
  void JudgeOffLoop(const Delivery& delivery);
  bool Add(Batch& batch, const std::string& query, Window window, Effect& effect,
           const std::string& name);
  Period PeriodOf(const std::string& query) const;  // As its open alerts have it.
  Window WindowAfter(const std::string& query, Window window) const;
  Window OldestAwaited() const;
  Window Settled() const;
  std::vector<std::string> Passed() const;
  std::vector<std::string> Unplanned() const;
  void AskResults(const std::vector<std::string>& queries);
  void AskPlan(const std::vector<std::string>& queries);
  void End(const std::vector<std::string>& queries);
  void Commit(Batch batch);
  void Stop();
  void Fail(const absl::Status& status);

  const control::Context& context_;
  const control::Calendar& calendar_;
  const control::LatestPlan& latest_;
  Feed& results_;
  bool active_ = false;
  bool beat_due_ = false;
  bool running_ = false;
  std::shared_ptr<Subscription> subscription_;
  std::deque<Delivery> pending_;
  std::optional<Effect> judged_;  // Of the first of those, if it is large.
  std::optional<absl::StatusOr<Subscription::Page>> page_;  // That has come since Pump last ran.
  bool reading_ = false;
  bool idle_ = false;  // Pump waits for a page or the backlog, and not for the store.
  AlertBacklog backlog_;
  bool backlog_stored_ = false;
  size_t turns_ = 0;  // Of the backlog, under way.
  std::deque<std::pair<AlertBacklog::Turn, absl::StatusOr<SharedRecord>>> read_again_;
  std::deque<std::pair<SharedRecord, Effect>> backlog_judged_;
  std::shared_ptr<NoticeReader> notices_;
  std::map<std::string, Window> last_judged_;  // Since Load, by query, unless that is settled.
  OpenAlerts open_;
  // For each of those, its first window that is not known to have a result.
  std::map<std::string, Window> awaited_;
  Position position_;
  Window stored_settled_ = 0;
  Window stored_low_ = 0;
  bool unstored_ = false;  // The stored cursor does not yet cover every result that was read.
  store::Revision loaded_at_ = 0;
  store::Revision cursor_revision_ = 0;
  std::set<std::string> token_labels_;
  store::Revision tokens_revision_ = 0;  // At which those were read.
};

}  // namespace needlepoint::delivery
