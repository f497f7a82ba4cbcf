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
#include "delivery/judgement.h"
#include "delivery/notice_reader.h"
#include "delivery/subscription.h"

namespace needlepoint::delivery {

inline constexpr const char* kAlertCursorKey = "alerts/cursor";
inline constexpr std::string_view kAlertStatePrefix = "alerts/state/";
inline constexpr const char* kDrainAlertsKey = "alerts/switch-drained";
inline constexpr store::WindowMark kAlertsSkipped{"alerts/skipped"};

using OpenAlerts = std::map<std::string, QueryAlerts>;  // By query.

// Leaves out those that are damaged.
absl::StatusOr<OpenAlerts> DecodeStates(const std::vector<store::Entry>& entries);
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
    size_t alerts = 0;      // That were judged for it on the event loop.
    bool relabels = false;  // It then depends on the tokens' labels.
  };

  void Load(const store::TxnResult& read);
  absl::Status Subscribe(const store::TxnResult& read, std::vector<store::Entry> parked);
  absl::Status TakeStates(const std::vector<store::Entry>& states, absl::StatusOr<OpenAlerts> open);
  void UnpackParked();
  void Pump();
  void Wake();
  void ReadAhead();
  bool MayDefer() const;
  uint32_t Level() const;
  bool IsHeavy(const Delivery& delivery) const;
  void BeginTurns();
  void ReadAgain(const AlertBacklog::Turn& turn);
  Saving SavingOf(const std::string& query, Window window, bool may_wait) const;
  Judging LendAlerts(const AlertBacklog::Turn& turn);
  void TakeBacklog(Batch& batch);
  void AdvanceBacklog(const std::string& query, Window judged);
  bool Apply(Batch& batch, const std::string& query, Effect& effect);
  void TakePending(Batch& batch);
  void TakeNotices(Batch& batch);
  // False if they must wait.
  bool TakeNoticesOf(const std::string& query, Window window, NoticeReader::Held& held,
                     Batch& batch);
  bool FollowsGap(const Record& record) const;
  QueryAlerts AlertsOf(const std::string& query) const;
  RecentDoubts DoubtsOf(const std::string& query) const;
  void KeepDoubts(const std::string& query, RecentDoubts doubts);
  Judging JudgingOf(const SharedRecord& record) const;
  Circumstances CircumstancesOf(const Record& record) const;
  void JudgeOffLoop(const Delivery& delivery);
  bool Add(Batch& batch, const std::string& query, Window window, Effect& effect,
           const std::string& name);
  void Count(const std::string& query, size_t alerts);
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
  std::optional<Effect> judged_;                           // Of the first of those, if it is large.
  std::vector<absl::StatusOr<Subscription::Page>> pages_;  // That have come since Pump last ran.
  bool reading_ = false;
  bool idle_ = false;  // Pump waits for a page or the backlog, and not for the store.
  AlertBacklog backlog_;
  bool backlog_stored_ = false;
  size_t jobs_ = 0;   // Under way on other threads, each with some of the backlog's turns.
  size_t reads_ = 0;  // Likewise, from the store.
  std::deque<std::pair<AlertBacklog::Turn, absl::StatusOr<std::vector<SharedRecord>>>> read_again_;
  std::deque<std::pair<AlertBacklog::Turn, Effect>> backlog_judged_;
  std::vector<store::Entry> parked_;  // States that are still packed.
  absl::Status unpacked_;             // Of the others.
  std::shared_ptr<NoticeReader> notices_;
  std::map<std::string, Window> last_judged_;   // Since Load, by query, unless that is settled.
  std::map<std::string, RecentDoubts> doubts_;  // Likewise, as long as the query may run.
  OpenAlerts open_;                             // A query's `by_key` is away during its turn.
  std::map<std::string, size_t> counts_;        // Of their alerts,
  size_t open_count_ = 0;                       // and in all.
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
