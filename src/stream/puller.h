// Carries asks to switches and answers back, within the budget, and notices silent switches.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "stream/context.h"
#include "stream/credits.h"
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

  void Add(uint32_t switch_index, const std::shared_ptr<SwitchRequest>& request);

  // Sends one pull to each switch that needs one, as far as the budget allows.
  void Flush();

  // Whether a new request would go at once, and not wait for the next sweep.
  bool BetweenRounds() const { return sweep_pulls_ == 0 || context_.clock.Awake() >= sweep_due_; }

  // Frees lapsed credits, and marks silent switches.
  void Tick();

  void Receive(uint32_t switch_index, protocol::Report report, size_t bytes);

  // It has not answered for so long that nobody should wait for it.
  bool Silent(uint32_t switch_index) const {
    return switch_index < links_.size() && links_[switch_index].silent;
  }

  // How long a round waits for a switch, which is longer while most links are slow.
  Nanos Patience() const;

  // What most links' slowness prolongs every wait by.
  Nanos UsualLeeway() const { return 2 * usual_lag_; }

  // The switches that answer, but have lately taken longer than that.
  std::vector<uint32_t> Laggards() const;

  // It has owed an answer for longer than its link, or most links, would explain.
  bool Overdue(uint32_t switch_index) const {
    return switch_index < links_.size() && links_[switch_index].unanswered_since &&
           Overdue(links_[switch_index], context_.clock.Awake());
  }

  // If it owes an answer, the wait for that begins anew.
  void ForgiveSilence(uint32_t switch_index);

  // Whether the switch answers this node just now. If that is not known yet, it is probed.
  std::optional<bool> Answers(uint32_t switch_index);

  // Its link is slow and its answer overdue, so what waits for it is not about to be sent.
  bool IsStuck(uint32_t switch_index) const {
    return Overdue(switch_index) && IsSlow(links_[switch_index]);
  }

  // The most credit that it lets live longer for slow links. An earlier process's may still be
  // used, until it lapses or each switch has answered this one.
  int64_t MostSlowCredit() const { return context_.budget.share() / 2; }
  bool HasHeardAll() const;

  // It has said that it no longer has the window.
  bool HasDropped(uint32_t switch_index, Window window) const {
    return switch_index < links_.size() && window < links_[switch_index].holds_from;
  }

  // By switch, as each last reported it, unless that is later than this window.
  std::map<uint32_t, Window> LinksDownSince(Window window) const;

  // Whether it reaches most switches, and every one that a peer is known to reach.
  bool ReachesSwitches() const { return ReachesMostSwitches() && !peers_reach_more_; }

  // A few of the overdue switches, unless most are.
  const std::vector<uint32_t>& Unheard() const { return unheard_; }
  void NoteHeardByPeer(uint32_t switch_index);
  // A peer has lately heard one of them, though perhaps not yet for long.
  bool PeersHearMore() const;

  Recounts& recounts() { return recounts_; }
  // See Recounts::Since. It tells them at once, as this node may fail after its next commit.
  std::set<uint32_t> FindRecounts(Window since);

 private:
  struct Link {
    std::vector<std::weak_ptr<SwitchRequest>> requests;
    std::optional<Nanos> unanswered_since;  // In awake time, like the next.
    std::optional<Nanos> last_sent;
    int64_t most_tuples =
        0;  // In a report, since a larger one did not arrive; 0 if there is no such limit.
    Nanos limited = 0;           // When that was set, in awake time.
    std::optional<Nanos> heard;  // Likewise.
    bool doubted = false;        // It is to be probed, though it owes no answer.
    bool silent = false;
    std::optional<Window> recounted;  // In the last pull.
    Nanos lag = 0;                    // The most by which a recent answer exceeded a round trip.
    Nanos lagged = 0;                 // When that was, in awake time.
    // The lags of its last two answers, expired ones too. A pause makes only one of them late.
    std::array<Nanos, 2> last_lags{};
    Nanos queue = 0;        // The most of `lag` that two answers running have shown.
    Nanos rests_until = 0;  // In awake time.
    Window holds_from = protocol::Report{}.holds_from;
    std::optional<Window> down_since;
    // The first and last times, in awake time, that a peer has heard it while it was overdue here.
    std::optional<std::pair<Nanos, Nanos>> heard_by_peers;
  };
  struct Sent {
    struct Part {
      std::weak_ptr<SwitchRequest> request;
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
  };

  bool IsSlow(const Link& link) const;
  int64_t MostTuples(const Link& link) const;
  void NoteLoss(Link& link, SwitchRequest& request);
  void NoteLag(Link& link, Nanos lag) const;
  void NoteQueue(uint32_t switch_index, Nanos lag);
  int64_t EarlierCredit(int64_t tuples);
  void FindUsualLag();
  Nanos ExpectedLag(const Link& link) const;
  Nanos ProbeGap(const Link& link) const;
  Nanos Leeway(const Link& link) const;
  Nanos AnswerableAt(Window window) const;
  bool Overdue(const Link& link, Nanos awake) const;
  bool ReachesMostSwitches() const;
  void CompareWithPeers();
  void ForgiveSilence();
  void Release(Sent& sent);
  void SendRequests();
  void Send(const Draft& draft, bool begins_sweep);
  void SendProbes();
  bool NeedsProbe(const Link& link) const;
  void Probe(uint32_t switch_index);
  void Send(Sent sent, protocol::Pull pull);
  void SendAgain(const std::shared_ptr<SwitchRequest>& request, uint64_t ticket = 0);
  void Deliver(const Sent& sent, protocol::Report report);

  const Context& context_;
  timekeeping::ClusterClock& time_;
  Recounts recounts_{context_.cluster.config.window_length};
  std::vector<Link> links_;
  std::map<uint64_t, Sent> sent_;
  uint64_t lapsed_before_ = 0;  // No earlier pull has any credit.
  uint64_t forgotten_before_ = 0;
  std::optional<Nanos> lapse_;  // When a switch last stopped answering, in awake time.
  Nanos none_owes_before_ = 0;  // In awake time. It spares most walks over the links.
  std::vector<uint32_t> unheard_;
  Nanos usual_lag_ = 0;  // The median of the links'.
  bool peers_reach_more_ = false;
  const uint64_t first_id_;
  uint64_t next_id_ = first_id_;
  Credits credits_;
  int64_t slow_credit_ = 0;
  int64_t earlier_credit_used_ = 0;
  // New requests wait until the last ones' pulls are answered, or their answers have stopped
  // coming. They then go together, in a sweep, and share their reports.
  uint64_t sweep_ = 0;
  int64_t sweep_pulls_ = 0;  // That are not answered.
  Nanos sweep_due_ = 0;      // In awake time.
  bool has_new_ = false;
  bool ticked_ = true;           // Since the last Flush.
  uint32_t first_to_probe_;      // Nodes differ, or all would probe the same few switches.
  Nanos probes_help_until_ = 0;  // In awake time: one has just ended a silence promptly.
  SlidingSum vain_probes_;       // Since one last ended a silence.
};

}  // namespace needlepoint::stream
