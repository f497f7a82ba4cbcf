// Judges the links to the switches: by how long their answers take, by what the switches say of
// that, and by what other stream nodes find.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "stream/context.h"

namespace needlepoint::stream {

// It sends nothing. The puller tells it of each pull and report, `Peers` of each pong, and everyone
// else asks it. All times are in awake time.
//
// A long wait may be this node's own fault, or its link's. So it counts against a switch only if
// the switch has admitted it or a peer has met it too, and no peer hears the switch meanwhile.
class Links {
 public:
  // Each wait is longer while most links are slow.
  enum class State : uint8_t {
    kPrompt,
    kLate,     // It has owed an answer for over a round trip, so rounds go on without it.
    kSlow,     // Its last answer took longer than the patience, so it may cost a run its time.
    kOverdue,  // It has said nothing for that long, so the node asks whether it is cut off itself.
    kSilent,   // No node has had an answer for `switch_wait`. Nothing waits for it.
  };

  explicit Links(const Context& context) : context_(context) {}

  State StateOf(uint32_t switch_index) const;

  // Whether a run of this window may name it for the answer that it owes: it is silent, or has
  // taken longer than the patience for one that it could give. A late seal is no fault.
  bool IsAtFault(uint32_t switch_index, Window window) const;
  // How long its last such fault lasted, if that held up a question about the window which was put
  // at `asked`. Otherwise 0.
  Nanos StallSince(uint32_t switch_index, Window window, Nanos asked) const;
  // It took longer than the patience in the last window, so it will probably seal the next late.
  bool HasBeenLate(uint32_t switch_index) const;

  // By how much most links' answers have lately exceeded a round trip.
  Nanos usual_lag() const { return usual_lag_.lag; }
  Nanos Patience() const { return context_.timing.patience + 2 * usual_lag(); }

  // Whether it reaches most switches, and every one that a peer is known to reach.
  bool ReachesSwitches() const { return ReachesMostSwitches() && !peers_reach_more_; }
  // A peer has lately heard one that is overdue here, though perhaps not yet for long.
  bool PeersHearMore() const { return peers_hear_more_; }
  // If it owes an answer, the wait for that begins anew.
  void ForgiveSilence(uint32_t switch_index);
  void ForgiveSilence();

  // The switches that fail to answer this node, about which it asks its peers.
  const std::vector<uint32_t>& Unheard() const { return unheard_; }
  // Says which of a peer's such switches answer this node, and which do not. Of the others, a few
  // are probed for the peer's next ping.
  void Testify(const std::vector<uint32_t>& asked, protocol::Pong& pong);
  void NoteTestimony(const protocol::Pong& pong);
  // With no peer to ask, the node has to go by its own waits.
  void SetAlone(bool alone) { alone_ = alone; }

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
  struct Stall {
    Window last = 0;  // Of the windows about which the switch could have answered.
    Nanos length = 0;
    Nanos ended = 0;
  };
  struct Link {
    std::optional<Nanos> unanswered_since;
    // With that: since when a result has lacked the answer, or will, and no peer has had one.
    Nanos silent_since = kNever;
    std::optional<Nanos> last_sent;
    std::optional<Nanos> heard;     // Any word, if only that it has not sealed.
    std::optional<Nanos> answered;  // All that it owed.
    Window sealed = 0;              // The latest window about which it has answered.
    // The earliest that it has been asked about since its last answer, and when that first was.
    Window owed = kNever;
    Nanos owed_since = 0;
    Stall stall;
    bool doubted = false;  // It is to be probed, though it owes no answer.
    // By how much its last two answers exceeded a round trip, expired ones too. After a pause or a
    // late seal the newest pull has waited least, so only a slow link makes the last one long.
    std::array<Nanos, 2> last_lags{};
    bool has_news = false;  // Since the last tick.
    RecentLag recent;
    Nanos rests_until = 0;
    std::optional<Nanos> answered_late;  // After more than the patience,
    bool was_mute = false;               // and without an excuse.
    Nanos needed_until = 0;              // By the results that have asked it.
    Window holds_from = protocol::Report{}.holds_from;
    std::optional<Window> down_since;
    // When the switch or a peer last confirmed that it keeps others waiting too.
    std::optional<Nanos> confirmed;
    // The first and last times that a peer has heard it while this node has waited too long.
    std::optional<std::pair<Nanos, Nanos>> heard_by_peers;
  };

  void Resize(size_t switches) { links_.resize(switches); }
  const Link& operator[](uint32_t switch_index) const { return links_[switch_index]; }
  void Tick();

  enum class Purpose : uint8_t { kResult, kPreview, kProbe };
  // The switch can answer the pull from `answerable` on.
  void NoteSent(uint32_t switch_index, Window window, Nanos answerable, Purpose purpose);
  // Of a pull that was sent after the one which has just been answered.
  void NoteOwed(uint32_t switch_index, Window window, Nanos answerable);
  // Of any report, even one that is of no use, unless the switch has held the pull to its end.
  void NoteLag(uint32_t switch_index, Nanos lag);
  void NoteUnsealed(uint32_t switch_index, Window window);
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
  bool IsConfirmed(uint32_t switch_index, bool by_last_wait = false) const;
  Window LastAnswerable(const Link& link) const;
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
  bool peers_hear_more_ = false;
  bool peers_reach_more_ = false;
  bool alone_ = false;
};

}  // namespace needlepoint::stream
