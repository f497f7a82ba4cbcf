// What a guard concludes from the states of all three.
#pragma once

#include "etcd/etcd_health.h"

namespace needlepoint::etcd {

bool IsStopped(const std::optional<GuardState>& state);
// Stopped, and not about to start.
bool IsWaiting(const std::optional<GuardState>& state, const GuardStates& states);

// The member whose guard has decided that this stop may end.
std::optional<size_t> CallerOf(uint64_t stop_id, const GuardStates& states);

// Whether some guard has a later store than the one of this term, which must then not serve.
bool IsSuperseded(uint64_t term, const GuardStates& states);

// The rounds of the third guard, if it has heard the one that this one has not.
std::optional<Rounds> Relayed(const GuardStates& states, size_t self,
                              const std::function<const Rounds&(size_t guard)>& heard_by);

// With the silent guards' states as the third has heard them. Their votes are of no use here.
GuardStates FilledIn(GuardStates states, const std::optional<Rounds>& relayed);

// Whether another stopped member's log goes as far as what this one knows to be committed.
bool IsCommittedElsewhere(const GuardStates& states, size_t self, LogEnd committed);

// Compares the disks that were stopped in both rounds, and so at one instant.
Recovery PlanRecovery(const GuardStates& now, const GuardStates& earlier,
                      const std::vector<std::string>& peer_urls, bool rebuild,
                      std::optional<size_t> out_of_reach = std::nullopt);

// For a member that runs without a quorum. It stops only if another guard waits, too few members
// run to form a quorum or it is `stuck`, and a comparison of disks can follow.
bool MustStop(const GuardStates& states, size_t self, const std::function<LogState()>& read_log,
              const std::vector<std::string>& peer_urls, bool stuck);

// Whether this member uses much of the quota, and twice as much as each other voter, all of which
// answer. It asks about the others only in the first case.
bool IsSwollen(const EtcdOptions& options,
               const std::function<std::optional<int64_t>(size_t member)>& bytes_in_use,
               const std::function<bool(size_t member)>& may_vote);

// Two removals at once would leave one voter, and etcd cannot make a removal conditional. So a
// guard first shows that it is stopped or `removing`, and then reads `states`. Of two that do so,
// at least one sees the other.
bool MayRemoveVoter(const GuardStates& states, size_t self, size_t voter);

}  // namespace needlepoint::etcd
