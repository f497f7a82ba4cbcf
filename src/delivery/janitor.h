// The leader's housekeeping: deletes what nobody can still need, and compacts the store.
#pragma once

#include <deque>

#include "control/context.h"
#include "control/latest_plan.h"
#include "delivery/kept_sweeper.h"
#include "delivery/scales.h"
#include "store/plan_log.h"
#include "store/result_log.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::delivery {

// Results are deleted early rather than let them fill the store's quota.
inline constexpr size_t kMaxRetainedBytes = size_t{2} << 30;
inline constexpr Nanos kSweepInterval = 5 * kSecond;
inline constexpr int kRetrySweeps = 120;       // For so long a client may repeat a request.
inline constexpr int kRequestLifeSweeps = 24;  // For so long the last repeat can still commit.
// Two more, as sweeps fall anywhere in those spans.
inline constexpr int kReceiptLifeSweeps = kRetrySweeps + kRequestLifeSweeps + 2;
// Results past the cap wait so long for the alerts or the archive to take their next step.
inline constexpr int kReaderPatienceSweeps = 12;

class Janitor {
 public:
  Janitor(const control::Context& context, const control::LatestPlan& latest,
          size_t max_retained_bytes)
      : context_(context), latest_(latest), max_retained_bytes_(max_retained_bytes) {}

  // Every planner weighs what is committed, so that it can take over.
  Scales& scales() { return scales_; }

  // Does nothing while a sweep is under way. Stops at the first failure; the next one catches up.
  // The windows from `unarchived` on are deleted only to make room.
  void Sweep(Window unarchived);

  // For an operator: what the last sweep met that will not pass by itself. Empty if nothing.
  const std::string& problem() const { return problem_; }

 private:
  struct Survey {
    store::Cursors cursors;
    std::vector<store::PlanHead> heads;
    Window unarchived = 0;
    Window alerted = 0;       // Alerts have seen every result of an earlier window.
    Window unsaved = kNever;  // A new leader would read the results from this one on again.
    Window posted = kNever;   // Every output has had the lines of earlier windows.
    std::vector<store::Entry> receipts;
    bool crowded = false;
    timekeeping::StoredTime time;
    absl::Status failure;
  };

  absl::Status Read(store::TxnResult result);
  void CountIdleSweep();
  void ReadStretches();
  void DeleteKeptRows();
  void DeletePlans();
  size_t InRealTime(int sweeps) const;
  void DeleteTables(std::vector<store::Operation> left);
  void DeleteReceipts();
  void DeleteResults();
  void DeleteFromFirstKey(Window oldest, Window horizon);
  void DeleteUpTo(Window oldest, Window horizon, int deletions_left);
  Window AgeHorizon() const;
  Window CapHorizon() const;
  Window Unread() const { return std::min(survey_->alerted, survey_->unarchived); }
  bool AwaitsReaders(Window cap);
  bool SkipAlerts(Window to);
  void Compact(const absl::Status& failure = absl::OkStatus());
  void Run(store::Txn txn, std::function<void()> then);

  const control::Context& context_;
  const control::LatestPlan& latest_;
  const size_t max_retained_bytes_;
  std::optional<Survey> survey_;  // Of the sweep under way.
  Scales scales_{context_};
  std::deque<store::Revision> sweeps_;  // Where the last few began.
  int64_t idle_sweeps_ = 0;             // In a row, that found no query and this settled mark.
  Window idle_mark_ = 0;
  KeptSweeper kept_{context_.store};
  std::vector<store::RepeatedWindows> stretches_;  // By their last windows.
  Window stretches_whole_to_ = 0;                  // No more can come that end before it.
  Window read_to_ = 0;                             // By the alerts and the archive,
  size_t sweeps_waited_ = 0;                       // and for how long the cap has waited for more.
  Window unarchived_at_skip_ = -1;
  std::string problem_;
};

}  // namespace needlepoint::delivery
