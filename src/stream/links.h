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
  enum class State : uint8_t {
    kPrompt,
    kOverdue,  // It has owed an answer for longer than its link, or most links, would explain.
    kSilent,   // For so long that nobody should wait for it.
  };

  explicit Links(const Context& context) : context_(context) {}

  State StateOf(uint32_t switch_index) const;

  // How long a round waits for a switch, which is longer while most links are slow.
  Nanos Patience() const;
  // What most links' slowness prolongs every wait by.
  Nanos UsualLeeway() const { return 2 * usual_lag_; }
  // The switches that answer, but have lately taken longer than that.
  std::vector<uint32_t> Laggards() const;
  // Its link is slow and its answer overdue, so what waits for it is not about to be sent.
  bool IsStuck(uint32_t switch_index) const {
    return StateOf(switch_index) >= State::kOverdue && IsSlow(switch_index);
  }

  // Whether it reaches most switches, and every one that a peer is known to reach.
  bool ReachesSwitches() const { return ReachesMostSwitches() && !peers_reach_more_; }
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
  struct Link {
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> last_sent;
    std::optional<Nanos> heard;
    bool doubted = false;  // It is to be probed, though it owes no answer.
    bool silent = false;
    Nanos lag = 0;     // The most by which a recent answer exceeded a round trip.
    Nanos lagged = 0;  // When that was.
    // The lags of its last two answers, expired ones too. A pause makes only one of them late.
    std::array<Nanos, 2> last_lags{};
    Nanos queue = 0;  // The most of `lag` that two answers running have shown.
    Nanos rests_until = 0;
    Window holds_from = protocol::Report{}.holds_from;
    std::optional<Window> down_since;
    // The first and last times that a peer has heard it while it was overdue here.
    std::optional<std::pair<Nanos, Nanos>> heard_by_peers;
  };

  void Resize(size_t switches) { links_.resize(switches); }
  const Link& operator[](uint32_t switch_index) const { return links_[switch_index]; }
  void Tick();

  // The switch can answer the pull from `answerable` on.
  void NoteSent(uint32_t switch_index, Nanos answerable, bool is_probe);
  // Of any report, even one that is of no use.
  void NoteLag(uint32_t switch_index, Nanos lag);
  // `settles`: it shows that the switch can answer what it owes.
  void NoteAnswer(uint32_t switch_index, const protocol::Report& report, Nanos lag, bool settles);

  bool IsSlow(uint32_t switch_index) const;
  bool TakesPulls(uint32_t switch_index) const;
  Nanos ProbeGap(uint32_t switch_index) const;
  bool MostOweSince(Nanos time) const;
  // When a switch last stopped answering.
  std::optional<Nanos> lapse() const { return lapse_; }

 private:
  void NoteWorstLag(Link& link, Nanos lag) const;
  void FindUsualLag();
  Nanos ExpectedLag(const Link& link) const;
  Nanos Leeway(const Link& link) const;
  bool Overdue(const Link& link) const;
  bool ReachesMostSwitches() const;
  void CompareWithPeers();

  const Context& context_;
  std::vector<Link> links_;
  std::optional<Nanos> lapse_;
  Nanos none_owes_before_ = 0;  // It spares most walks over the links.
  std::vector<uint32_t> unheard_;
  Nanos usual_lag_ = 0;  // The median of the links'.
  bool peers_reach_more_ = false;
};

}  // namespace needlepoint::stream
