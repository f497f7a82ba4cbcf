// Decides when this node answers a query that another owns.
#pragma once

#include "stream/peers.h"
#include "stream/pending_results.h"

namespace needlepoint::stream {

// The cursor's compare-and-swap lets one result through. So a wrong decision only costs tuples, as
// long as the switches hold the window.
class Standby {
 public:
  Standby(const Context& context, const PendingResults& results, Peers& peers)
      : context_(context), results_(results), peers_(peers) {}

  // Before the other calls of a step. A node that is behind with its own results takes others'
  // only after a long silence: they are probably behind too, and all would have twice the work.
  // `able`: this node reaches the store and most switches.
  void NoteOwnState(Window closed, bool able);

  // Whether this node is to run the pending.
  enum class Standing : uint8_t { kNotYet, kIfOthersYield, kDue };
  Standing StandingOf(const QueryState& state, const Pending& pending) const;

  // Pings the nodes before this one, if it is time.
  bool PredecessorsYield(const QueryState& state, const Pending& pending);

  // What the owner does, for the log.
  std::string_view CauseOfTakeover(const Pending& pending) const;

  // Whether another node may be making the result too.
  bool IsContested(const Pending& pending) const;

  // Whether another node may hold the result through an outage. If so, it may hold all before it.
  bool MayBeHeld(const QueryState& state, const Pending& pending) const;

  // All the nodes before this one are slow to answer, so the pending may soon be this node's.
  bool Looms(const Pending& pending) const;

  // Whether the other nodes first in line for the pending reach most switches. Pings them.
  enum class Help : uint8_t {
    kNone,      // All say that they do not.
    kUnlikely,  // So do all that answer.
    kPerhaps,   // One has yet to answer, or lacks the store.
    kAtHand,
  };
  Help HelpFor(const Pending& pending);

 private:
  using Health = Peers::Health;

  Nanos StuckSince(const QueryState& state, const Pending& pending) const;

  const Context& context_;
  const PendingResults& results_;
  Peers& peers_;
  bool behind_ = false;
  bool able_ = false;
  Nanos last_unable_ = 0;  // In trace time.
};

}  // namespace needlepoint::stream
