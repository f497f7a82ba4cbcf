// Tells from the kernel's counters whether frames were lost before a capture could see them.
#pragma once

#include <map>

#include "live/link_state.h"
#include "live/receive_ring.h"

namespace needlepoint {

// Of one link. Logs when it loses or gets its carrier.
class LinkLosses {
 public:
  explicit LinkLosses(LinkState state);

  // Whether it may have lost any since the last state. `unhandled` is as ReceiveRing counts them.
  bool Update(const LinkState& now, uint64_t unhandled);
  // How many the kernel may have dropped since the last call.
  uint64_t TakeDropped();
  const LinkState& state() const { return state_; }

 private:
  bool DroppedUnseen(uint64_t dropped, uint64_t unhandled);
  void LogCarrier() const;

  LinkState state_;
  uint64_t uncounted_ = 0;
  uint64_t backlog_drops_ = BacklogDrops();
  uint64_t dropped_ = 0;
};

// Of the links that an interface gets its frames from. It shows neither their state nor their
// drops.
class LowerLosses {
 public:
  explicit LowerLosses(const std::vector<LinkState>& links) { Update(links); }

  // Whether any may have lost frames since the last call, or has come or gone.
  bool Update(const std::vector<LinkState>& links);
  uint64_t TakeDropped();

 private:
  struct Lower {
    LinkLosses losses;
    UnhandledCounter unhandled;
  };

  std::map<int, Lower> links_;  // By index.
};

}  // namespace needlepoint
