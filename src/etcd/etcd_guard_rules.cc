#include "etcd/etcd_guard_rules.h"

#include <algorithm>

namespace needlepoint::etcd {
namespace {

constexpr size_t kQuorum = 2;

}  // namespace

bool IsStopped(const std::optional<GuardState>& state) { return state && state->stop_id != 0; }

bool IsWaiting(const std::optional<GuardState>& state, const GuardStates& states) {
  return IsStopped(state) && (state->disk.full || !CallerOf(state->stop_id, states));
}

std::optional<size_t> CallerOf(uint64_t stop_id, const GuardStates& states) {
  const auto caller = std::ranges::find_if(states, [&](const std::optional<GuardState>& state) {
    return state && (state->admitted == stop_id || std::ranges::count(state->invited, stop_id) > 0);
  });
  return caller == states.end() ? std::nullopt : std::optional<size_t>(caller - states.begin());
}

bool IsSuperseded(uint64_t term, const GuardStates& states) {
  return std::ranges::any_of(states, [&](const std::optional<GuardState>& state) {
    if (!state || !Supersedes(state->term, term)) return false;
    if (!IsStopped(state)) return true;
    // A store that had all its members needs no help from one disk, which may be an old one.
    return state->disk.log.members.size() < states.size() && !MayBeEarlier(state->disk.log, term);
  });
}

std::optional<Rounds> Relayed(const GuardStates& states, size_t self,
                              const std::function<const Rounds&(size_t guard)>& heard_by) {
  const auto is_whole = [&](const GuardStates& some) {
    return some.size() == states.size() &&
           std::ranges::all_of(some, [](const auto& state) { return state.has_value(); });
  };
  for (size_t third = 0; third < states.size() && !is_whole(states); ++third) {
    if (third != self && states[third] && is_whole(heard_by(third).now)) return heard_by(third);
  }
  return std::nullopt;
}

GuardStates FilledIn(GuardStates states, const std::optional<Rounds>& relayed) {
  for (size_t member = 0; relayed && member < states.size(); ++member) {
    if (states[member]) continue;
    states[member] = relayed->now[member];
    states[member].value().voting = false;
  }
  return states;
}

bool IsCommittedElsewhere(const GuardStates& states, size_t self, LogEnd committed) {
  for (size_t other = 0; other < states.size(); ++other) {
    if (other == self || !IsStopped(states[other])) continue;
    const LogEnd& end = states[other]->disk.log.end;
    if (end.index >= committed.index && !Supersedes(committed.term, end.term)) return true;
  }
  return false;
}

Recovery PlanRecovery(const GuardStates& now, const GuardStates& earlier,
                      const std::vector<std::string>& peer_urls, bool rebuild,
                      std::optional<size_t> out_of_reach) {
  Disks disks(now.size());
  GuardStates left_out = now;
  for (size_t i = 0; i < earlier.size(); ++i) {
    if (!IsWaiting(now[i], now) || !earlier[i] || earlier[i]->stop_id != now[i]->stop_id) continue;
    disks[i] = now[i]->disk;
    left_out[i].reset();
  }
  Recovery recovery = PlanRecovery(disks, peer_urls, rebuild, out_of_reach);
  if (recovery.members.empty() || !IsSuperseded(now[recovery.members.front()]->term, left_out)) {
    return recovery;
  }
  return {.obstacle = "waiting for the member that has a later store"};
}

bool MustStop(const GuardStates& states, size_t self, const std::function<LogState()>& read_log,
              const std::vector<std::string>& peer_urls, bool stuck) {
  std::vector<size_t> voters;
  std::vector<const LogState*> waiting;
  std::vector<bool> present;
  for (size_t member = 0; member < states.size(); ++member) {
    const std::optional<GuardState>& state = states[member];
    present.push_back(state.has_value());
    if (IsWaiting(state, states)) {
      waiting.push_back(&state->disk.log);
    } else if (IsStopped(state) || (state && state->voting)) {
      voters.push_back(member);
    }
  }
  // A learner lets the voters go first.
  const size_t enough = states[self] && states[self]->voting ? kQuorum : 1;
  const bool has_served = states[self] && states[self]->serving;
  if (waiting.empty() || (!stuck && !has_served && voters.size() >= enough)) return false;
  const LogState own = read_log();
  // One that hangs does not know that it was removed, but the log of one that has served does.
  std::erase_if(voters,
                [&](size_t member) { return has_served && !MayVoteAt(own, peer_urls[member]); });
  if (!stuck && voters.size() >= enough) return false;
  if (!stuck && IsSoleVoter(own)) return false;
  // A member that is catching up does not know the voters yet, but a further log does.
  return HoldEveryWrite(present, own, peer_urls) ||
         std::ranges::any_of(waiting, [&](const LogState* log) {
           return log->end >= own.end && HoldEveryWrite(present, *log, peer_urls);
         });
}

bool IsSwollen(const EtcdOptions& options,
               const std::function<std::optional<int64_t>(size_t member)>& bytes_in_use,
               const std::function<bool(size_t member)>& may_vote) {
  const int64_t own = bytes_in_use(options.self).value_or(0);
  if (own < options.quota_bytes / 2) return false;
  bool compared = false;
  for (size_t other = 0; other < options.members.size(); ++other) {
    if (other == options.self || !may_vote(other)) continue;
    if (bytes_in_use(other).value_or(own) >= own / 2) return false;
    compared = true;
  }
  return compared;
}

bool MayRemoveVoter(const GuardStates& states, size_t self, size_t voter) {
  for (size_t other = 0; other < states.size(); ++other) {
    if (other == self || other == voter) continue;
    if (!states[other] || !states[other]->serving || states[other]->removing) return false;
  }
  return true;
}

}  // namespace needlepoint::etcd
