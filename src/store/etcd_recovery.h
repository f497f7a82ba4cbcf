// How a store that has lost its quorum starts again, if one disk may be old or empty.
//
// An acknowledged write is on two voters' disks, so the furthest of their logs has it. That takes
// all three disks, or just two if the third member was removed: each write is then on both.
// The members with the furthest log start, and at most one other, which cannot be elected without
// a vote that they would refuse.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/etcd_log.h"

namespace needlepoint::store {

struct Disk {
  LogState log;
  bool rejoining = false;  // Its guard wiped it, and it has not voted since.
};

// By member. None for one that is not known to be stopped.
using Disks = std::vector<std::optional<Disk>>;

struct Recovery {
  // Those that start. The first has the furthest log, and only its guard acts on this.
  std::vector<size_t> members;
  // The second has no disk that can vote beside the first, and must take a copy.
  bool rebuild = false;
  std::string obstacle;  // Why none may start.
};

// `peer_urls` has each member's. `rebuild` asks for that, as the disks have failed to start.
Recovery PlanRecovery(const Disks& disks, const std::vector<std::string>& peer_urls, bool rebuild);

// Whether the members that are `present` include all that the log may have as voters.
bool HoldEveryWrite(const std::vector<bool>& present, const LogState& log,
                    const std::vector<std::string>& peer_urls);

bool IsSoleVoter(const LogState& log);

}  // namespace needlepoint::store
