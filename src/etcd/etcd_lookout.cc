#include "etcd/etcd_lookout.h"

#include <spdlog/spdlog.h>

#include "etcd/etcd_guard_rules.h"
#include "net/full_connections.h"

namespace needlepoint::etcd {
namespace {

constexpr Nanos kLookPeriod = 500 * kMillisecond;
constexpr Nanos kGapBetweenFarLeads = 60 * kSecond;
constexpr size_t kMembersOfQuorum = 2;

}  // namespace

Lookout::Lookout(runtime::EventLoop& loop, const EtcdOptions& options, EtcdAdmin& admin,
                 GuardState& state)
    : options_(options),
      admin_(admin),
      state_(state),
      absences_(options),
      distances_(options),
      states_(options.members.size()) {
  if (options.members.size() > kMembersOfQuorum) loop.Every(kLookPeriod, [this] { Look(); });
}

// Apart from the guard's rounds, as a silent member takes seconds.
void Lookout::Look() {
  if (!state_.serving) absences_ = Absences(options_);
  if (!state_.serving) return;
  for (size_t member = 0; member < options_.members.size(); ++member) Measure(member);
  if (std::exchange(looking_, true)) return;
  admin_.health().Check([this](const std::vector<MemberHealth>& health) {
    looking_ = false;
    std::vector<Absences::Sighting> sightings;
    for (size_t member = 0; member < health.size(); ++member) {
      const bool ended = health[member] == MemberHealth::kDown && admin_.health().HasEnded(member);
      sightings.push_back({health[member], ended, IsWaiting(states_[member], states_),
                           states_[member] && !states_[member]->serving});
    }
    absences_.Observe(sightings, leads_, net::SteadyNow());
  });
}

void Lookout::Measure(size_t member) {
  if (member == options_.self || !measuring_.insert(member).second) return;
  admin_.health().TimeRoundTrip(member, [this, member](std::optional<Nanos> round_trip) {
    measuring_.erase(member);
    distances_.Note(member, round_trip);
  });
}

std::vector<Verdict> Lookout::Verdicts() const {
  std::vector<Verdict> verdicts = absences_.Verdicts();
  for (size_t member = 0; member < verdicts.size(); ++member) {
    if (state_.serving && verdicts[member] == Verdict::kNone && distances_.IsFar(member))
      verdicts[member] = Verdict::kFar;
  }
  return verdicts;
}

bool Lookout::FindsLeaderFar(const GuardStates& states) {
  const Nanos now = net::SteadyNow();
  if (states.size() <= kMembersOfQuorum || (found_far_ && now - *found_far_ < kGapBetweenFarLeads))
    return false;
  for (size_t guard = 0; guard < states.size(); ++guard) {
    if (guard == options_.self) continue;
    const std::vector<Verdict>& theirs = admin_.health().NotesOf(guard).verdicts;
    if (!states[guard] || theirs.size() <= options_.self || theirs[options_.self] != Verdict::kFar)
      return false;
  }
  if (!admin_.IsLeader(kLongestRoundTrip)) return false;
  found_far_ = now;
  return true;
}

// Only the leader acts, or two members that cannot see each other would remove each other.
void Lookout::Tend(const GuardStates& states) {
  states_ = states;
  leads_ = admin_.IsLeader();
  if (!leads_) return;
  const Absences::Step step =
      absences_.Decide([this](size_t guard) { return admin_.health().NotesOf(guard).verdicts; });
  if (step.kind == Absences::Step::Kind::kRemove) Remove(step);
  if (step.kind == Absences::Step::Kind::kHandOver && states[step.third] &&
      admin_.HandLeadership(options_.self, step.third).ok()) {
    spdlog::warn("member {} does not follow this one: handed the leadership to member {}",
                 step.absent, step.third);
  }
}

void Lookout::Remove(const Absences::Step& step) {
  const auto may_remove = [this] {
    return admin_.IsLeader() && admin_.CountVoters().value_or(0) > kMembersOfQuorum;
  };
  if (!may_remove()) return;
  // A removal waits for a blocked write to the member, and the whole store with it.
  if (!step.overdue && net::HasFullConnection(options_.members[options_.self].peer.port)) return;
  // If the call fails it may still take effect, so this stays until the next round in a quorum.
  state_.removing = true;
  if (!MayRemoveVoter(admin_.AskGuards(), options_.self, step.absent) || !may_remove()) {
    state_.removing = false;
  } else if (admin_.Remove(step.absent).ok()) {
    spdlog::warn("member {} is lost: removed it until it returns", step.absent);
    state_.removing = false;
  }
}

}  // namespace needlepoint::etcd
