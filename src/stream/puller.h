// Carries asks to switches and answers back, within the budget, and notices silent switches.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "stream/context.h"
#include "timekeeping/cluster_clock.h"

namespace needlepoint::stream {

// One round's asks of one switch. The puller keeps trying until it is answered or destroyed.
struct SwitchRequest {
  std::vector<program::Ask> asks;
  Window window = 0;
  // Runs once, with `ask` indexes into `asks`. Must not destroy any request.
  std::function<void(std::vector<program::Section>)> on_answer;
  double fill = 1;  // The part of its cost that the answer is expected to come to.

  bool assured = false;  // Its run is within its reservation or its usual needs.

  uint64_t pull = 0;                // The latest that carried it; 0 if it is waiting to be sent.
  std::optional<Nanos> first_sent;  // In awake time, and not before the window's close.
  Nanos last_sent = 0;
  int losses = 0;
  bool retried = false;    // A pull's grant ended before it.
  bool held_back = false;  // It has had to wait for room in the budget.
  bool answered = false;

  int64_t Cost() const;   // The most tuples that the sections can hold.
  double Booked() const;  // What a pull sets aside for it.
};

// Asks are never repeated blindly, as that would double the load on a switch that is merely slow.
// An overdue switch gets an empty pull, and asks are sent again once that, or any pull sent as
// much later, overtakes them.
//
// A pull's grant may be less than its requests could cost. The switch then cuts its answer short
// where the grant ends, and the requests that it left go in a later pull.
class Puller {
 public:
  Puller(const Context& context, timekeeping::ClusterClock& time);

  // Cuts the request down, if need be, to what one grant can cover.
  void Add(uint32_t switch_index, const std::shared_ptr<SwitchRequest>& request);

  // Sends one pull to each switch that needs one, as far as the budget allows.
  void Flush();

  // Whether the last pulls that began a round are answered, or their answers have stopped coming.
  // Rounds that wait for this share their pulls, each of which costs a tuple.
  bool BetweenRounds() const;

  // Frees lapsed grants, and marks silent switches.
  void Tick();

  void Receive(uint32_t switch_index, protocol::Report report, size_t bytes);

  // So many tuples are held for the later rounds of assured runs. Answers that turn out larger than
  // was booked for them do not get those, unless they are assured too.
  void Hold(int64_t tuples) { held_ = tuples; }

  // The tuples that requests not yet sent will take.
  int64_t Backlog() const;

  // It has not answered for so long that nobody should wait for it.
  bool Silent(uint32_t switch_index) const {
    return switch_index < links_.size() && links_[switch_index].silent;
  }

  // It has owed an answer for as long as a round waits for a straggler.
  bool Overdue(uint32_t switch_index) const {
    return switch_index < links_.size() && Overdue(links_[switch_index], context_.clock.Awake());
  }

  // If it owes an answer, the wait for that begins anew.
  void ForgiveSilence(uint32_t switch_index);

  // Whether the switch answers this node just now. If that is not known yet, it is probed.
  std::optional<bool> Answers(uint32_t switch_index);

  // It has said that it no longer has the window.
  bool HasDropped(uint32_t switch_index, Window window) const {
    return switch_index < links_.size() && window < links_[switch_index].holds_from;
  }

  // Whether it reaches most switches, and every one that a peer is known to reach.
  bool ReachesSwitches() const { return ReachesMostSwitches() && !peers_reach_more_; }

  // A few of the overdue switches, unless most are.
  const std::vector<uint32_t>& Unheard() const { return unheard_; }
  void NoteHeardByPeer(uint32_t switch_index);
  // A peer has lately heard one of them, though perhaps not yet for long.
  bool PeersHearMore() const;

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
    Window holds_from = protocol::Report{}.holds_from;
    // The first and last times, in awake time, that a peer has heard it while it was overdue here.
    std::optional<std::pair<Nanos, Nanos>> heard_by_peers;
  };
  struct Sent {
    struct Part {
      std::weak_ptr<SwitchRequest> request;
      uint32_t asks = 0;
    };
    uint32_t switch_index = 0;
    Window window = 0;
    Nanos clock = 0;
    Nanos steady = 0;
    Nanos awake = 0;
    int64_t grant = 1;  // With the report itself. 0 once it has lapsed.
    std::vector<Part> parts;
    uint64_t round = 0;
  };

  int64_t MostTuples(const Link& link) const;
  void NoteLoss(Link& link, SwitchRequest& request);
  Nanos AnswerableAt(Window window) const;
  bool Overdue(const Link& link, Nanos awake) const;
  bool ReachesMostSwitches() const;
  void CompareWithPeers();
  void ForgiveSilence();
  bool Yields(const SwitchRequest& request) const;
  bool SendRequests(uint32_t switch_index, int64_t slack);
  void SendProbes();
  bool NeedsProbe(const Link& link) const;
  void Probe(uint32_t switch_index);
  void Send(Sent sent, std::vector<program::Ask> asks);
  void Deliver(const Sent& sent, protocol::Report report);

  const Context& context_;
  timekeeping::ClusterClock& time_;
  std::vector<Link> links_;
  std::map<uint64_t, Sent> sent_;
  std::optional<Nanos> lapse_;  // When a switch last stopped answering, in awake time.
  std::vector<uint32_t> unheard_;
  bool peers_reach_more_ = false;
  uint64_t next_id_;
  uint64_t round_ = 0;  // Rises with each Flush that has new requests.
  int64_t held_ = 0;
  bool has_new_ = false;
  bool has_unsent_ = false;  // Some request may be waiting to be sent.
  bool ticked_ = true;       // Since the last Flush.
  int64_t round_pulls_ = 0;  // That are not answered.
  Nanos round_due_ = 0;      // In awake time.
  uint32_t first_in_turn_ = 0;
  uint32_t first_to_probe_ = 0;
  SlidingSum vain_probes_;  // Since one last ended a silence.
};

}  // namespace needlepoint::stream
