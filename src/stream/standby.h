// Decides when this node answers a query that another owns.
#pragma once

#include "stream/debt_book.h"
#include "stream/peers.h"

namespace needlepoint::stream {

// A wrong decision only costs tuples: the cursor's compare-and-swap lets one result through.
class Standby {
 public:
  Standby(const Context& context, const DebtBook& book, Peers& peers)
      : context_(context), book_(book), peers_(peers) {}

  // Whether this node is to run the debt.
  enum class Standing : uint8_t { kNotYet, kIfOthersYield, kDue };
  Standing StandingOf(const Account& account, const Debt& debt) const;

  // Pings the nodes before this one, if it is time. `able`: this node reaches the store and most
  // switches.
  bool PredecessorsYield(const Debt& debt, bool able);

  // All the nodes before this one are slow to answer, so the debt may soon be this node's.
  bool Looms(const Debt& debt) const;

  // Whether the other nodes first in line for the debt reach most switches. Pings them.
  enum class Help : uint8_t { kNone, kPerhaps, kAtHand };
  Help HelpFor(const Debt& debt);

 private:
  using Health = Peers::Health;

  const Context& context_;
  const DebtBook& book_;
  Peers& peers_;
};

}  // namespace needlepoint::stream
