#include "etcd/etcd_recovery.h"

#include <algorithm>

namespace needlepoint::etcd {
namespace {

using Standing = LoggedMember::Standing;

// A term rises by one for an election, so it never catches up with the clock's milliseconds.
constexpr uint64_t kTermsPerSecond = 1'000;
constexpr uint64_t kTermsPerMember = 300;  // Sets apart stores that are made in the same second.
constexpr uint64_t kLeastLead = 100;
// Up to 0.5.0, a founding began at term 2, and a restore took the bare milliseconds.
constexpr uint64_t kLeastClockTerm = 1'000'000'000;
constexpr uint64_t kFirstOrderedSecond = 1'000'000'000'000;  // Added to the clock since then.

bool MayVote(const LoggedMember& member) { return member.standing != Standing::kLearner; }

bool IsFit(const Disk& disk) { return !disk.full && !disk.failed; }

// None for one that was removed. A log whose members cannot be read is given the benefit.
std::optional<Standing> StandingIn(const LogState& log, uint64_t id) {
  if (log.members.empty()) return Standing::kVoter;
  const LoggedMember* member = log.Find(id);
  return member != nullptr ? std::optional(member->standing) : std::nullopt;
}

// The disks of a store that may be later than this log's, though their terms are lower.
int64_t CountRivals(const Disks& disks, const LogState& log) {
  return std::ranges::count_if(disks, [&](const std::optional<Disk>& disk) {
    return disk && !disk->rejoining && disk->log.end.HasData() &&
           MayBeEarlier(log, disk->log.end.term);
  });
}

// The members with data, the furthest first, and among equals those that are surely voters and
// are fit to start.
// No write was acknowledged for being on a learner's disk.
std::vector<size_t> RankLogs(const Disks& disks) {
  std::vector<size_t> ranked;
  for (size_t member = 0; member < disks.size(); ++member) {
    if (!disks[member]) continue;
    const LogState& log = disks[member]->log;
    if (!log.end.HasData() || StandingIn(log, log.id) == Standing::kLearner) continue;
    if (CountRivals(disks, log) < 2) ranked.push_back(member);
  }
  std::ranges::stable_sort(ranked, std::greater(), [&](size_t member) {
    const LogState& log = disks[member]->log;
    return std::tuple(log.end, StandingIn(log, log.id) == Standing::kVoter, IsFit(*disks[member]));
  });
  return ranked;
}

std::vector<size_t> ChooseStarters(const Disks& disks, std::vector<size_t> ranked,
                                   std::optional<size_t> out_of_reach) {
  const LogState& furthest = disks[ranked.front()]->log;
  std::ranges::stable_sort(ranked.begin() + 1, ranked.end(), std::greater(), [&](size_t member) {
    return std::pair(IsFit(*disks[member]), member != out_of_reach);
  });
  std::vector<size_t> starters;
  for (const size_t member : ranked) {
    const LogState& log = disks[member]->log;
    if (StandingIn(furthest, log.id) != Standing::kVoter) continue;
    // One that is behind starts only where it is needed for a quorum.
    if (log.end == furthest.end || starters.size() == 1) starters.push_back(member);
  }
  return starters;
}

// A sole voter that was stopped as it took a partner. It will take no other, so whatever was
// acknowledged later is on that partner's disk too.
std::optional<size_t> PromisedPartner(const Disk& disk) {
  return IsSoleVoter(disk.log) ? disk.partner : std::nullopt;
}

// It set out alone, and has no member yet but its partner. The other disks may well be empty.
bool IsPairing(const Disk& disk) {
  return IsSoleVoter(disk.log) || (disk.partner && disk.log.members.size() == 2);
}

// Whether one of the disks has every acknowledged write, given that `furthest` has the furthest
// log.
bool AreEnough(const Disks& disks, const Disk& furthest,
               const std::vector<std::string>& peer_urls) {
  std::vector<bool> present;
  LogState log = furthest.log;
  if (const auto partner = PromisedPartner(furthest))
    log.members.push_back({0, peer_urls.at(*partner)});
  for (const std::optional<Disk>& disk : disks) {
    present.push_back(disk.has_value());
    // A disk that was wiped no longer shows that the other's members are out of date.
    if (disk && disk->rejoining && !(disk->copy_of && *disk->copy_of <= log.end))
      log.members.clear();
  }
  if (CountRivals(disks, furthest.log) > 0) log.members.clear();  // The third disk decides.
  return HoldEveryWrite(present, log, peer_urls);
}

// One that has room, then one on which etcd starts, then one in reach, and then the one with the
// least to lose, as it is wiped.
size_t ChoosePartner(const Disks& disks, size_t source, std::optional<size_t> out_of_reach) {
  if (const auto promised = PromisedPartner(*disks[source]); promised && disks[*promised]) {
    return *promised;
  }
  const auto order = [&](size_t one) {
    return std::tuple(disks[one]->full, disks[one]->failed, one == out_of_reach,
                      disks[one]->log.end);
  };
  std::optional<size_t> partner;
  for (size_t member = 0; member < disks.size(); ++member) {
    if (member == source || !disks[member]) continue;
    if (!partner || order(member) < order(*partner)) partner = member;
  }
  return partner.value();
}

}  // namespace

bool IsSoleVoter(const LogState& log) {
  const LoggedMember* own = log.Find(log.id);
  return own != nullptr && MayVote(*own) && std::ranges::count_if(log.members, MayVote) == 1;
}

bool MayVoteAt(const LogState& log, std::string_view peer_url) {
  return log.members.empty() || std::ranges::any_of(log.members, [&](const LoggedMember& member) {
           return member.peer_url == peer_url && MayVote(member);
         });
}

uint64_t SupersedingTerm(Nanos wall_now, uint64_t old_term, size_t member) {
  // The clock may be behind the one that made the old store.
  const uint64_t second =
      std::max(kFirstOrderedSecond + wall_now / kSecond, old_term / kTermsPerSecond + 1) + 1;
  return second * kTermsPerSecond + member * kTermsPerMember;
}

bool Supersedes(uint64_t term, uint64_t other) { return term > other + kLeastLead; }

bool MayBeEarlier(const LogState& log, uint64_t term) {
  return term < kLeastClockTerm && log.end.term >= kLeastClockTerm &&
         log.end.term < kFirstOrderedSecond * kTermsPerSecond && !IsSoleVoter(log);
}

bool HoldsAnotherStore(const Disk& disk, uint64_t term) {
  const LogEnd& end = disk.log.end;
  return end.HasData() && !disk.rejoining &&
         (Supersedes(term, end.term) || Supersedes(end.term, term));
}

bool HoldEveryWrite(const std::vector<bool>& present, const LogState& log,
                    const std::vector<std::string>& peer_urls) {
  if (std::ranges::count(present, false) == 0) return true;
  // A sole voter's disk may be old, and then no other would show it.
  if (std::ranges::count_if(log.members, MayVote) < 2) return false;
  return std::ranges::all_of(log.members, [&](const LoggedMember& member) {
    const auto url = std::ranges::find(peer_urls, member.peer_url);
    return !MayVote(member) || (url != peer_urls.end() && present[url - peer_urls.begin()]);
  });
}

Recovery PlanRecovery(const Disks& disks, const std::vector<std::string>& peer_urls, bool rebuild,
                      std::optional<size_t> out_of_reach) {
  size_t with_data = 0;
  size_t lost = 0;
  size_t trusted = 0;
  bool damaged = false;
  for (const std::optional<Disk>& disk : disks) {
    if (!disk) continue;
    with_data += disk->log.end.HasData() ? 1 : 0;
    lost += !disk->rejoining && !disk->log.end.HasData() ? 1 : 0;
    trusted += disk->trusted ? 1 : 0;
    damaged |= disk->log.damaged;
  }
  const std::vector<size_t> ranked = RankLogs(disks);
  const Disk first = ranked.empty() ? Disk{} : *disks[ranked.front()];
  const LogState& furthest = first.log;
  const bool on_trust = !AreEnough(disks, first, peer_urls);
  if (on_trust && trusted < 2) {
    return {.obstacle = "waiting for all three members, to compare their disks"};
  }
  if (with_data == 0 && damaged) return {.obstacle = "no disk has an intact log: restore a backup"};
  if (with_data == 0) return {.members = {0, 1, 2}};
  const std::optional<Standing> own = StandingIn(furthest, furthest.id);
  if (ranked.empty() || !own || own == Standing::kLeaving || (lost > 1 && !IsPairing(first))) {
    return {.obstacle =
                "no disk is sure to have every acknowledged write: --start-alone accepts that"};
  }
  std::vector<size_t> starters = ChooseStarters(disks, ranked, out_of_reach);
  if (!rebuild && !on_trust && own == Standing::kVoter && starters.size() > 1 &&
      IsFit(*disks[starters[1]])) {
    return {std::move(starters)};
  }
  const size_t partner = ChoosePartner(disks, ranked.front(), out_of_reach);
  if (disks[partner]->full) return {.obstacle = "waiting for free space on another member's disk"};
  return {.members = {ranked.front(), partner}, .rebuild = true, .on_trust = on_trust};
}

}  // namespace needlepoint::etcd
