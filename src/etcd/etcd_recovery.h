// How a store that has lost its quorum starts again, if one disk may be old or empty.
//
// An acknowledged write is on two voters' disks, so the furthest of their logs has it. That takes
// all three disks, or just two if the third member was removed: each write is then on both.
// The members with the furthest log start, and at most one other, which cannot be elected without
// a vote that they would refuse.
//
// Three empty disks, a restore or `--start-alone` make a new store. It takes its term from the
// clock, and so far above that of every older disk.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "etcd/etcd_log.h"

namespace needlepoint::etcd {

struct Disk {
  LogState log;
  bool rejoining = false;  // Its guard wiped it, and it has not voted since.
  // If so, a log that had all that the wiped one had. None if that is not known.
  std::optional<LogEnd> copy_of;
  std::optional<size_t> partner;  // The member that it last set out to pair with.
  bool trusted = false;           // An operator says that it is not old.
  bool full = false;              // It has no room for etcd to start.
  bool failed = false;            // etcd has ended on it without serving, so it may be damaged.
};

// By member. None for one that is not known to be stopped.
using Disks = std::vector<std::optional<Disk>>;

struct Recovery {
  // Those that start. The first has the furthest log, and only its guard acts on this.
  std::vector<size_t> members;
  // The second has no disk that can vote beside the first, and must take a copy.
  bool rebuild = false;
  // Only an operator says that no write is lost, so the first must begin a new store.
  bool on_trust = false;
  std::string obstacle;  // Why none may start.
};

// `peer_urls` has each member's. `rebuild` asks for that, as the disks have failed to start.
// `out_of_reach` is a member that the guard knows of only through the third. It has no bearing on
// which is first, as all guards must agree on that.
Recovery PlanRecovery(const Disks& disks, const std::vector<std::string>& peer_urls, bool rebuild,
                      std::optional<size_t> out_of_reach = std::nullopt);

// Whether the members that are `present` include all that the log may have as voters.
bool HoldEveryWrite(const std::vector<bool>& present, const LogState& log,
                    const std::vector<std::string>& peer_urls);

bool IsSoleVoter(const LogState& log);  // Its own member is.
bool MayVoteAt(const LogState& log, std::string_view peer_url);

// The term of a new store that this member makes, on a disk that had reached `old_term`.
uint64_t SupersedingTerm(Nanos wall_now, uint64_t old_term, size_t member);

// Whether the term is of a later store than the other, and not just a few elections ahead.
bool Supersedes(uint64_t term, uint64_t other);

// Whether the log's store may be older than the one of this term, though it supersedes it. That is
// so if 0.5.0 or an earlier release restored the first and founded the second. Then the store with
// two disks is the later one. A restore that has not taken a second member yet is never in doubt.
bool MayBeEarlier(const LogState& log, uint64_t term);

// Whether the disk may have writes that the store of this term never had.
bool HoldsAnotherStore(const Disk& disk, uint64_t term);

}  // namespace needlepoint::etcd
