// Turns requests and new layouts into published plans. Any number of planners may run one at once.
// They take turns, but each revision commits by compare-and-swap, and one that loses a race starts
// again from its drafts.
#pragma once

#include <deque>
#include <memory>

#include "control/calendar.h"
#include "control/change_log.h"
#include "control/cpu_log.h"
#include "control/pricer.h"
#include "control/rehearsals.h"
#include "control/turn.h"
#include "timekeeping/cluster_clock.h"

namespace needlepoint::control {

inline constexpr size_t kMaxQueuedRequests = 512;

class Scheduler {
 public:
  Scheduler(const Context& context, LatestPlan& latest, const Calendar& calendar,
            timekeeping::ClusterClock& clock)
      : context_(context), latest_(latest), calendar_(calendar), clock_(clock) {}

  // An answer means that the change is durable. After kUnavailable it may or may not have been
  // made: ask again with the same id. Requests that wait together share one plan.
  void Submit(Request request, Callback<Answer> done);

  // Publishes a new layout of a recent plan's queries, unless later changes make it useless.
  void Relayout(allocate::Allocation layout, std::function<void(bool published)> done,
                std::optional<Window> from = std::nullopt);  // If it is not too late for that.

  // Publishes what `revise` makes of the latest plan, if anything. It runs off the role's thread.
  using Reviser = std::function<Revision(const Snapshot& base, Window from)>;
  void Publish(Reviser revise, std::function<void(bool published)> done,
               std::optional<Window> from = std::nullopt);

  void WarmUp() { pricer_.WarmUp(); }
  void NoteUsage(const protocol::UsageReport& report) { cpu_.Note(report); }

  bool Idle() const { return !busy_ && Waiting() == 0; }

 private:
  struct Job {
    Request request;
    Reviser layout;  // In place of a request.
    Callback<Answer> done;
    int attempts = 0;
    bool yielded = false;
  };
  struct Prepared {
    Revision revision;
    store::Publication publication;  // With no plan, only the commit is set.
    Nanos began = 0;
    absl::Status sound;  // Or why the plan must not be published.
  };

  size_t Waiting() const { return queue_.size() + pricer_.waiting() + rehearsals_.waiting(); }
  void Route(Request request, Callback<Answer> done);
  void Enqueue(Job job);
  void Begin(Nanos waited = 0);
  void ReadBase();
  void EndTurn();
  void TakeBatch();
  void ReadReceipts(const SharedSnapshot& base);
  void Prepare(const SharedSnapshot& base, const ChangeLog& log = {});
  absl::StatusOr<Window> ChooseFrom(const Snapshot& base) const;
  Nanos Lead(int percent) const { return context_.WindowLength() * percent / 100; }
  // A cluster starts too soon after its first plan for a change to that window to have any lead.
  bool IsOpening(Window from) const { return from <= context_.cluster.timeline.AtOrAfter(0); }
  bool InTime(const Prepared& prepared, Nanos lead);
  void Commit(const std::shared_ptr<Prepared>& prepared);
  void Committed(Prepared& prepared, absl::StatusOr<store::TxnResult> result);
  void Retry();
  void Finish(const std::vector<Answer>& answers);
  void FailBatch(const absl::Status& status);
  void FailAll(const absl::Status& status);

  const Context& context_;
  LatestPlan& latest_;
  const Calendar& calendar_;
  timekeeping::ClusterClock& clock_;
  CpuLog cpu_{context_};
  Pricer pricer_{context_, latest_};
  Rehearsals rehearsals_{context_, latest_, calendar_};
  Turn turn_{context_};
  std::deque<Job> queue_;
  std::vector<Job> batch_;
  bool busy_ = false;
  Nanos least_lead_ = 0;  // For a batch that took too long to prepare.
  Window earliest_ = 0;   // Past the results that a failed commit ran into.
};

}  // namespace needlepoint::control
