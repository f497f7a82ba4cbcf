// The planner role. Any of a cluster's planners takes changes and serves readers; the one that
// leads also re-plans, raises alerts and cleans the store. All that matters is in the store, so a
// planner that restarts loses only measurements.
#pragma once

#include "planner/alerter.h"
#include "planner/feed.h"
#include "planner/janitor.h"
#include "planner/leadership.h"
#include "planner/membership.h"
#include "planner/rebuilder.h"
#include "planner/replan_trigger.h"
#include "planner/usage_board.h"

namespace needlepoint::planner {

// Needs a first plan in the store. Used only on the environment's thread.
class PlannerNode : public net::Node {
 public:
  PlannerNode(net::Cluster cluster, uint32_t index, net::Environment& environment,
              store::Store& store, std::shared_ptr<planning::Planner> planner,
              size_t max_retained_bytes = kMaxRetainedBytes);

  void Start() override;

  // Takes UsageReport, Enroll, and in a replay Proceed{W}: W is finished. The answer, Done{W},
  // comes once every plan that starts by window W + kReplayLead is published.
  void Receive(messages::NodeId from, messages::Message message, size_t bytes) override;

  // See Scheduler::Submit.
  void Submit(Request request, Callback<Answer> done) {
    scheduler_.Submit(std::move(request), std::move(done));
  }

  const Context& context() const { return context_; }
  const Calendar& calendar() const { return calendar_; }
  const Leadership& leadership() const { return leadership_; }
  const UsageBoard& usage() const { return usage_; }
  int64_t replans() const { return replan_trigger_.published(); }
  LatestPlan& latest() { return latest_; }
  Feed& results() { return results_; }
  Feed& events() { return events_; }

 private:
  void Beat();
  void OnUsage(uint32_t node, const messages::UsageReport& report);
  void OnProceed(messages::NodeId conductor, Window window);
  void Release(messages::NodeId conductor, Window window);
  void SendDone(messages::NodeId conductor, Window window);

  const Context context_;
  Calendar calendar_{context_};
  Leadership leadership_{context_};
  LatestPlan latest_{context_};
  Rebuilder rebuilder_{context_};
  ClockWitness witness_{context_, calendar_};
  Scheduler scheduler_{context_, latest_, calendar_, witness_};
  Enrollment enrollment_{context_, scheduler_};
  ReplanTrigger replan_trigger_{context_, latest_, scheduler_, calendar_};
  Feed results_{context_.environment, context_.store, kResultLog};
  Feed events_{context_.environment, context_.store, kEventLog};
  Alerter alerter_{context_, calendar_, latest_, results_};
  Janitor janitor_;
  UsageBoard usage_;

  int64_t beats_ = 0;
  Window reported_ = -1;  // The latest window that usage came for.
  bool proceeding_ = false;
};

}  // namespace needlepoint::planner
