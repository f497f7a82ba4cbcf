// The planner role. Any of a cluster's planners takes changes and serves readers; the one that
// leads also re-plans, raises alerts and cleans the store. All that matters is in the store or in
// the other planners' archives, so a planner that restarts loses only measurements.
#pragma once

#include "archive/alert_ledger.h"
#include "archive/archiver.h"
#include "archive/borrower.h"
#include "archive/seat_ledger.h"
#include "control/enrollment.h"
#include "control/rebuilder.h"
#include "control/replan_trigger.h"
#include "delivery/alerter.h"
#include "delivery/feed.h"
#include "delivery/janitor.h"
#include "planner/drain_policy.h"
#include "planner/leadership.h"
#include "planner/time_keeper.h"
#include "planner/timelines.h"
#include "planner/usage_board.h"

namespace needlepoint::planner {

// Needs a first plan in the store. Used only on the environment's thread.
class PlannerNode : public runtime::Node {
 public:
  PlannerNode(runtime::Cluster cluster, uint32_t index, runtime::Environment& environment,
              store::Store& store, std::shared_ptr<allocate::Planner> planner,
              size_t max_retained_bytes = delivery::kMaxRetainedBytes,
              std::shared_ptr<archive::Disk> disk = nullptr);  // Without one, nothing is archived.

  void Start() override;

  // Takes UsageReport, Enroll, Sighting, SetTime, and in a replay Proceed{W}: W is finished. The
  // answer, Done{W}, comes once every plan that starts by window W + kReplayLead is published.
  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) override;

  // See Scheduler::Submit.
  void Submit(control::Request request, control::Callback<control::Answer> done) {
    enrollment_.RenewVacated(request);
    scheduler_.Submit(std::move(request), std::move(done));
  }

  using RecordingReader = std::function<void(uint32_t from, protocol::RecordingReport&)>;
  void OnRecordingReport(RecordingReader reader) { recording_reader_ = std::move(reader); }

  const control::Context& context() const { return context_; }
  const control::Calendar& calendar() const { return calendar_; }
  const Leadership& leadership() const { return leadership_; }
  control::Enrollment& enrollment() { return enrollment_; }
  const UsageBoard& usage() const { return usage_; }
  const Timelines& timelines() const { return timelines_; }
  std::string TimeProblem();

  // Whether it may judge results and run the outputs.
  bool LeadsAlerts() const {
    return leadership_.Leading() && ledger_.HasLookedForRestore();
  }  // A sentence for an operator. Empty if all is well.
  std::vector<std::string> StorageProblems() const;  // Likewise, of the archive and the store.
  // Frames, of the switches that get their plans from this planner.
  const std::map<uint32_t, uint64_t>& dropped_by_switch() const { return dropped_by_switch_; }
  int64_t replans() const { return replan_trigger_.published(); }
  control::LatestPlan& latest() { return latest_; }
  delivery::Feed& results() { return results_; }
  delivery::Feed& events() { return events_; }
  archive::Archive& archive() { return archive_; }
  archive::Borrower& borrower() { return borrower_; }
  const archive::Archiver& archiver() const { return archiver_; }

 private:
  void Beat();
  void OnUsage(uint32_t node, const protocol::UsageReport& report);
  void OnProceed(protocol::NodeId conductor, Window window);
  void Release(protocol::NodeId conductor, Window window);
  void SendDone(protocol::NodeId conductor, Window window);

  timekeeping::ClusterClock clock_;
  const control::Context context_;
  TimeKeeper time_keeper_{context_, clock_};
  control::Calendar calendar_{context_};
  Leadership leadership_{context_};
  control::LatestPlan latest_{context_};
  control::Rebuilder rebuilder_{context_};
  control::Scheduler scheduler_{context_, latest_, calendar_, clock_};
  control::Enrollment enrollment_{context_, latest_, scheduler_,
                                  std::bind_front(&archive::SeatLedger::WasAt, &seats_)};
  DrainPolicy drain_policy_{context_, scheduler_, time_keeper_};
  control::ReplanTrigger replan_trigger_{context_, latest_, scheduler_, calendar_};
  delivery::Feed results_{context_.environment, context_.store, delivery::kResultLog};
  delivery::Feed events_{context_.environment, context_.store, delivery::kEventLog};
  delivery::Alerter alerter_{context_, calendar_, latest_, results_};
  delivery::Janitor janitor_;
  archive::Archive archive_;
  archive::Borrower borrower_{context_, archive_};
  archive::SeatLedger seats_;
  archive::AlertLedger ledger_;
  archive::Archiver archiver_;
  UsageBoard usage_;
  Timelines timelines_{context_, calendar_, latest_};

  RecordingReader recording_reader_;
  int64_t beats_ = 0;
  Nanos led_for_ = 0;     // Since it took the lead, or last forgot removed outputs.
  Window reported_ = -1;  // The latest window that usage came for.
  bool proceeding_ = false;
  std::map<uint32_t, uint64_t> dropped_by_switch_;
};

}  // namespace needlepoint::planner
