// Decides when this node answers a query that another owns.
#pragma once

#include <vector>

#include "stream/ledger.h"

namespace needlepoint::stream {

// A wrong decision only costs tuples: the cursor's compare-and-swap lets one result through.
class Standby {
 public:
  // The most pings and pongs that a node gets in a second.
  static int64_t MessagesPerSecond(const Timing& timing, int64_t nodes);

  Standby(const Context& context, const Ledger& ledger);

  // Whether to begin the debt's run now. Asking has the nodes before this one pinged, if it is
  // time. `able`: this node reaches the store and most switches.
  bool ShouldRun(const Account& account, const Debt& debt, bool able);

  // Whether the other nodes first in line for the debt reach most switches. Pings them.
  enum class Help : uint8_t { kNone, kPerhaps, kAtHand };
  Help HelpFor(const Debt& debt);

  void Receive(uint32_t node, const messages::Pong& pong);

  // Forgets what a pause or a step of the clock has made stale.
  void Reset();

 private:
  enum class Health : uint8_t { kUnknown, kAble, kUnable, kSilent };
  struct Peer {  // In awake time.
    std::optional<Nanos> checked;
    std::optional<Nanos> pinged;
    std::optional<Nanos> unanswered_since;
    std::optional<Nanos> ponged;
    bool able = false;
  };

  Health Check(uint32_t node);
  bool PredecessorsYield(const Debt& debt, bool outrank_unable);

  const Context& context_;
  const Ledger& ledger_;
  std::vector<Peer> peers_;
};

}  // namespace needlepoint::stream
