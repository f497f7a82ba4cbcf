// Judges the links to the switches, by how long their answers take.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "stream/context.h"

namespace needlepoint::stream {

// It sends nothing. The puller tells it of each pull and report, and everyone else asks it. All
// times are in awake time.
class Links {
 public:
  // Each wait is longer while most links are slow.
  enum class State : uint8_t {
    kPrompt,
    kLate,     // It has owed an answer for over a round trip, so rounds go on without it.
    kSlow,     // Its last answer took longer than the patience, so it may cost a run its time.
    kOverdue,  // It has owed one for that long, so the node asks whether it is cut off itself.
    kSilent,   // It has owed one for `switch_wait`, or twice that if alive. Nothing waits for it.
  };

  explicit Links(const Context& context) : context_(context) {}

  State StateOf(uint32_t switch_index) const;

  // Whether a result of this window may name it, however its run ended: it is silent, or it has
  // taken longer than the patience for an answer that it could give. A late seal is no fault.
  bool IsAtFault(uint32_t switch_index, Window window) const;
  // It was slow or overdue in the last window, so it will probably seal the next one late too.
  bool HasBeenLate(uint32_t switch_index) const;

  // By how much most links' answers have lately exceeded a round trip.
  Nanos usual_lag() const { return usual_lag_.lag; }
  Nanos Patience() const { return context_.timing.patience + 2 * usual_lag(); }

  // Whether it reaches most switches, and every one that a peer is known to reach.
  bool ReachesSwitches() const { return ReachesMostSwitches() && !peers_reach_more_; }
  // Most switches are late, or a peer hears one that is overdue here. It will soon know.
  bool MayBeCutOff() const;
  // Whether the switch answers this node just now. If that is not known yet, it is probed.
  std::optional<bool> Answers(uint32_t switch_index);
  // If it owes an answer, the wait for that begins anew.
  void ForgiveSilence(uint32_t switch_index);
  void ForgiveSilence();

  // A few of the overdue switches, unless most are.
  const std::vector<uint32_t>& Unheard() const { return unheard_; }
  void NoteHeardByPeer(uint32_t switch_index);
  // A peer has lately heard one of them, though perhaps not yet for long.
  bool PeersHearMore() const;

  bool HasHeardAll() const;
  // It has said that it no longer has the window.
  bool HasDropped(uint32_t switch_index, Window window) const {
    return switch_index < links_.size() && window < links_[switch_index].holds_from;
  }
  // The switches' own ports, as each last reported it, unless that is later than this window.
  std::map<uint32_t, Window> PortsDownSince(Window window) const;

  // The rest is for the puller.
  struct RecentLag {  // The greatest, until none has come near it for a while.
    void Note(Nanos latest, Nanos now, Nanos memory);

    Nanos lag = 0;
    Nanos seen = 0;
  };
  struct Link {
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> last_sent;
    std::optional<Nanos> heard;
    Window sealed = 0;  // The latest window about which it has answered.
    // The earliest that it has been asked about since its last answer, and when that first was.
    Window owed = kNever;
    Nanos owed_since = 0;
    Window stalled_in = 0;  // The latest in which it was too slow after its seal,
    Nanos stall = 0;        // and its longest answer there.
    bool doubted = false;   // It is to be probed, though it owes no answer.
    // By how much its last two answers exceeded a round trip, expired ones too. After a pause or a
    // late seal the newest pull has waited least, so only a slow link makes the last one long.
    std::array<Nanos, 2> last_lags{};
    bool has_news = false;  // Since the last tick.
    RecentLag recent;
    Nanos rests_until = 0;
    Nanos late_until = 0;
    Window holds_from = protocol::Report{}.holds_from;
    std::optional<Window> down_since;
    // The first and last times that a peer has heard it while it was overdue here.
    std::optional<std::pair<Nanos, Nanos>> heard_by_peers;
  };

  void Resize(size_t switches) { links_.resize(switches); }
  const Link& operator[](uint32_t switch_index) const { return links_[switch_index]; }
  void Tick();

  // The switch can answer the pull from `answerable` on.
  void NoteSent(uint32_t switch_index, Window window, Nanos answerable, bool is_probe);
  // Of any report, even one that is of no use.
  void NoteLag(uint32_t switch_index, Nanos lag);
  // `settles`: it shows that the switch can answer what it owes.
  void NoteAnswer(uint32_t switch_index, const protocol::Report& report, bool settles);

  // Whether a pull may outlive its credit on the way.
  bool IsCongested(uint32_t switch_index) const;
  bool TakesPulls(uint32_t switch_index) const;
  Nanos ProbeGap(uint32_t switch_index) const;
  bool MostOweSince(Nanos time) const;
  // When a switch last stopped answering.
  std::optional<Nanos> lapse() const { return lapse_; }

 private:
  Nanos LagOf(const Link& link) const { return std::max(link.last_lags[1], usual_lag()); }
  void FindUsualLag();
  bool ReachesMostSwitches() const;
  void CompareWithPeers();

  const Context& context_;
  std::vector<Link> links_;
  std::optional<Nanos> lapse_;
  // Most witnesses owe nothing from before this. It spares walks over the links between ticks.
  Nanos most_owe_from_ = 0;
  std::vector<uint32_t> unheard_;
  RecentLag usual_lag_;  // Of the links' median.
  bool peers_reach_more_ = false;
};

}  // namespace needlepoint::stream
