#include "etcd/etcd_absences.h"

#include <algorithm>

namespace needlepoint::etcd {
namespace {

// A member that is removed must copy the store again, so a pause or a cut gets this long.
constexpr int kElectionsBeforeRemoval = 160;
constexpr int kElectionsBeforeForcedRemoval = 192;  // So within a minute, by default.
// Two guards see the same event at different moments.
constexpr int kElectionsToAgree = 32;
constexpr int kElectionsToFollow = 48;
constexpr int kElectionsToCopy = 1'200;  // A new leader would begin the copy again.

}  // namespace

void Absences::Observe(const std::vector<Sighting>& sightings, bool leads, Nanos now) {
  const auto serving = std::ranges::count(sightings, MemberHealth::kUp, &Sighting::health);
  const bool one_is_absent =
      sightings[self_].health == MemberHealth::kUp && serving + 1 == std::ssize(sightings);
  // This guard may have been paused.
  const Nanos elapsed = std::min(now - observed_.value_or(now), kElectionsToAgree * election_);
  observed_ = now;
  absent_.reset();
  for (size_t member = 0; member < members_.size(); ++member) {
    Absence& absence = members_[member];
    const Sighting& seen = sightings[member];
    if (seen.health == MemberHealth::kUp) absence = {};
    absence.last = seen;
    if (!leads) absence.disputed_since.reset();
    if (seen.health == MemberHealth::kUp || !one_is_absent) continue;
    absent_ = member;
    absence.length += elapsed;
    absence.waited = seen.waiting ? absence.waited + elapsed : 0;
    if (seen.health == MemberHealth::kDown || seen.waiting) {
      absence.led_in_vain = 0;
    } else if (leads) {
      absence.led_in_vain += elapsed;
    }
  }
}

Verdict Absences::VerdictOn(const Absence& absence) const {
  if (absence.last.health == MemberHealth::kUp) return Verdict::kNone;
  // These have to rejoin anyway.
  if (absence.last.ended || absence.waited >= kElectionsToAgree * election_) return Verdict::kLost;
  const int patience = absence.last.copying ? kElectionsToCopy : kElectionsToFollow;
  if (absence.last.health != MemberHealth::kDown && absence.led_in_vain < patience * election_) {
    return Verdict::kNone;
  }
  return absence.length >= kElectionsBeforeRemoval * election_ ? Verdict::kLost
                                                               : Verdict::kOutOfReach;
}

std::vector<Verdict> Absences::Verdicts() const {
  std::vector<Verdict> verdicts;
  for (const Absence& absence : members_) verdicts.push_back(VerdictOn(absence));
  return verdicts;
}

Absences::Step Absences::Decide(
    const std::function<std::vector<Verdict>(size_t guard)>& verdicts_of) {
  if (!absent_) return {};
  Absence& absence = members_[*absent_];
  Step step{.absent = *absent_,
            .overdue = absence.length >= kElectionsBeforeForcedRemoval * election_};
  while (step.third == self_ || step.third == step.absent) ++step.third;
  std::vector<Verdict> theirs = verdicts_of(step.third);
  theirs.resize(members_.size());
  const Verdict own = VerdictOn(absence);
  const bool third_has_it =
      theirs[step.absent] == Verdict::kNone || theirs[step.absent] == Verdict::kFar;
  if (own != Verdict::kNone && third_has_it) {
    if (!absence.disputed_since) absence.disputed_since = absence.length;
    if (absence.length - *absence.disputed_since < kElectionsToAgree * election_) return step;
    step.kind = Step::Kind::kHandOver;
  } else if (own == Verdict::kLost && theirs[step.absent] == Verdict::kLost) {
    step.kind = Step::Kind::kRemove;
  }
  absence.disputed_since.reset();
  return step;
}

}  // namespace needlepoint::etcd
