// Carries asks to switches and answers back, within the budget.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "stream/context.h"
#include "stream/credits.h"
#include "stream/lapsed_credit.h"
#include "stream/links.h"
#include "stream/recount_notices.h"
#include "stream/recounts.h"
#include "timekeeping/cluster_clock.h"

namespace needlepoint::stream {

// Asks are never repeated blindly, as that would double the load on a switch that is merely slow.
// An overdue switch gets an empty pull, and asks are sent again once that, or any pull sent as
// much later, overtakes them.
//
// A pull's credit counts against the budget until it is answered or has lapsed. What does not fit
// in it waits at the switch, and a later pull goes on from there.
class Puller {
 public:
  Puller(const Context& context, timekeeping::ClusterClock& time);

  void Add(Round& round);

  // Sends one pull to each switch that needs one, as far as the budget allows.
  void Flush();

  // Whether a new request would go at once, and not wait for the next sweep.
  bool BetweenRounds() const { return sweep_pulls_ == 0 || context_.clock.Awake() >= sweep_due_; }

  // Frees lapsed credits, and has the links judged.
  void Tick();

  void Receive(uint32_t switch_index, protocol::Report report, size_t bytes);

  Links& links() { return links_; }
  const Links& links() const { return links_; }

  // The most credit that it lets live longer for slow links. An earlier process's may still be
  // used, until it lapses or each switch has answered this one.
  int64_t MostSlowCredit() const { return context_.budget.share() / 2; }

  Recounts& recounts() { return recounts_; }
  // See Recounts::Since. It tells them at once, as this node may fail after its next commit.
  // `named` has the windows of the result that will name them, if switches can be told those.
  std::set<uint32_t> FindRecounts(Window since, std::optional<Recounts::Span> named);

 private:
  // What is to go to one switch.
  struct Outbox {
    std::vector<std::shared_ptr<SwitchRequest>> requests;  // Some may have been closed.
    int64_t most_tuples = 0;  // In a report, since a larger one did not arrive; 0 if no such limit.
    Nanos limited = 0;        // When that was set, in awake time.
    std::optional<Window> recounted;  // In the last pull.
  };
  struct Sent {
    struct Part {
      std::shared_ptr<SwitchRequest> request;
      uint32_t asks = 0;
      bool begins = false;  // The pull carried them, and no ticket.
    };
    uint32_t switch_index = 0;
    Window window = 0;
    Nanos clock = 0;
    Nanos steady = 0;
    Nanos awake = 0;
    Nanos answerable = 0;  // In awake time.
    int64_t credit = 1;    // With the report itself. 0 once it has lapsed.
    int64_t granted = 0;   // What that was at first.
    Nanos grace = 0;       // By which the credit lives longer.
    std::vector<Part> parts;
    uint64_t sweep = 0;  // If it is one of those that began it.
    std::optional<Recounts::Span> recounted_windows;
  };

  struct ProbeLine {
    uint32_t first = 0;  // Nodes differ, or all would probe the same few switches.
    SlidingSum vain;     // Since one last ended a silence.
  };

  void MakeRoomFor(uint32_t switch_index);
  int64_t MostTuples(uint32_t switch_index) const;
  void NoteLoss(Outbox& outbox, SwitchRequest& request);
  int64_t EarlierCredit(int64_t tuples);
  void Release(Sent& sent);
  Nanos SweepGap() const;
  void SendRequests();
  void Send(const Draft& draft, bool begins_sweep);
  void SendProbes(ProbeLine& line, bool to_silent);
  bool NeedsProbe(uint32_t switch_index) const;
  void Probe(uint32_t switch_index);
  void Send(Sent sent, protocol::Pull pull);
  void SendAgain(SwitchRequest& request, uint64_t ticket = 0);
  void Deliver(const Sent& sent, protocol::Report report);

  const Context& context_;
  timekeeping::ClusterClock& time_;
  Recounts recounts_{context_.cluster.config.window_length};
  RecountNotices recount_notices_;
  Links links_{context_};
  std::vector<Outbox> outboxes_;  // By switch.
  std::map<uint64_t, Sent> sent_;
  uint64_t lapsed_before_ = 0;  // No earlier pull has any credit.
  uint64_t forgotten_before_ = 0;
  const uint64_t first_id_;
  uint64_t next_id_ = first_id_;
  Credits credits_;
  LapsedCredit lapsed_{context_};
  Nanos last_report_ = 0;  // In awake time.
  int64_t slow_credit_ = 0;
  int64_t earlier_credit_used_ = 0;
  // New rounds wait until the last ones' pulls are answered, or for SweepGap. They then go
  // together, in a sweep, and share their reports.
  uint64_t sweep_ = 0;
  int64_t sweep_pulls_ = 0;  // That are not answered.
  Nanos sweep_due_ = 0;      // In awake time.
  // A pull costs far more than a question in it. So a wide sweep is followed by a pause, in which
  // wide rounds gather. These are in awake time too.
  Nanos pulls_paid_off_ = 0;
  Nanos next_sweep_ = kNever;  // Of the rounds that wait, if there are any.
  bool ticked_ = true;         // Since the last Flush.
  // However many switches are silent or drained, they take no turns from those that runs await.
  ProbeLine awaited_probes_;
  ProbeLine silent_probes_ = awaited_probes_;
  Nanos probes_help_until_ = 0;  // In awake time: one has just ended a silence promptly.
};

}  // namespace needlepoint::stream
