#include "stream/node_clock.h"

#include <spdlog/spdlog.h>

namespace needlepoint::stream {
namespace {

constexpr int kVoteLifeWindows = 2;
constexpr Nanos kLongestWork = 60 * kSecond;

}  // namespace

NodeClock::NodeClock(runtime::Environment& environment, const Timing& timing)
    : environment_(environment), timing_(timing), now_at_tick_(environment.Now()) {}

Nanos NodeClock::Awake() const {
  const Nanos elapsed = std::clamp<Nanos>(environment_.Now() - now_at_tick_, 0, 2 * timing_.tick);
  return awake_ = std::max(awake_, awake_at_tick_ + elapsed);
}

void NodeClock::NoteWork(Nanos began) {
  const Nanos took = environment_.Now() - began;
  if (took > 0 && took < kLongestWork) worked_ += took;
}

bool NodeClock::Leaping() const {
  const Nanos elapsed = environment_.Now() - now_at_tick_;
  return std::abs(elapsed - timing_.tick) > timing_.clock_tolerance;
}

bool NodeClock::Tick() {
  const bool leapt = Leaping();
  const Nanos now = environment_.Now();
  awake_ = std::max(Awake(), awake_at_tick_ + timing_.tick);
  const Nanos leap = (now - now_at_tick_) - (awake_ - awake_at_tick_);
  if (leapt) leapt_at_ = now;
  now_at_tick_ = now;
  awake_at_tick_ = awake_;

  const Nanos unexplained = leap - std::clamp<Nanos>(leap, 0, std::exchange(worked_, 0));
  unconfirmed_leap_ += unexplained;
  leap_from_switches_ += unexplained;
  const bool lost = std::abs(unconfirmed_leap_) > std::max(timing_.window, kSecond);
  if (lost) {
    standing_ = Standing::kSuspect;
    unconfirmed_leap_ = 0;
    witnessed_ = 0;
  }
  const Nanos vote_life = kVoteLifeWindows * std::max(timing_.window, kSecond);
  switches_.Forget([&](uint32_t, Nanos cast) { return lost || cast < awake_ - vote_life; });
  peers_.Forget([&](uint32_t, Nanos cast) { return leapt || cast < awake_ - vote_life; });
  peers_not_ahead_.Forget([&](uint32_t, Nanos cast) { return cast < awake_ - vote_life; });
  return leapt;
}

// Whatever transit and pauses took, the reading was made between then and now.
bool NodeClock::Agrees(Nanos sent, Nanos reading) const {
  return sent - timing_.clock_tolerance <= reading &&
         reading <= environment_.Now() + timing_.clock_tolerance;
}

bool NodeClock::Compare(protocol::NodeId witness, Nanos sent, Nanos reading,
                        bool reaches_switches) {
  const Nanos now = environment_.Now();
  const bool agrees = Agrees(sent, reading);
  // An exchange that spans a step of this clock fits almost any reading.
  const bool prompt = now >= sent && now - sent <= timing_.grant_life;
  if (!prompt) return agrees;
  if (agrees) witnessed_ = std::max(witnessed_, reading);

  const Vote vote = agrees                                        ? Vote::kAgrees
                    : Agrees(sent, reading + leap_from_switches_) ? Vote::kExplained
                                                                  : Vote::kDissents;
  const bool is_switch = witness.role == protocol::Role::kSwitch;
  if (is_switch || reaches_switches)
    (is_switch ? switches_ : peers_).Cast(witness.index, vote, Awake());
  if (!is_switch && (agrees || reading < sent)) peers_not_ahead_.Cast(witness.index, vote, Awake());
  if (IsOutvoted()) {
    if (std::exchange(standing_, Standing::kSuspect) != Standing::kSuspect) {
      spdlog::warn("this node's clock disagrees with the others', so it leaves results to them");
    }
  } else if (agrees && switches_.Margin() >= 0 && (is_switch || switches_.empty())) {
    standing_ = Standing::kConfirmed;
    confirmed_by_switch_ |= is_switch;
    unconfirmed_leap_ = 0;
    // The first to answer may be a switch on this host, which has leapt too.
    if (is_switch && sent >= leapt_at_ + timing_.grant_life && !Leaping()) leap_from_switches_ = 0;
  }
  return agrees;
}

// Switches draw the windows' boundaries. Peers may share this node's host and its error, so they
// can speak against it, but not for it. One witness alone is no proof against a clock that has not
// leapt, unless it speaks for switches that this node cannot hear.
bool NodeClock::IsOutvoted() const {
  const int margin = switches_.Margin();
  if (margin < 0 && switches_.Against() > 1) return true;
  if (margin <= 0 && switches_.Of(Vote::kExplained) > 0) return true;
  return -peers_.Margin() > (margin == 0 && !switches_.empty() ? 1 : std::max(margin, 0));
}

void NodeClock::Votes::Cast(uint32_t witness, Vote vote, Nanos awake) {
  if (const auto old = votes_.find(witness); old != votes_.end()) {
    --counts_[static_cast<size_t>(old->second.first)];
  }
  votes_[witness] = {vote, awake};
  ++counts_[static_cast<size_t>(vote)];
}

void NodeClock::Votes::Forget(absl::FunctionRef<bool(uint32_t witness, Nanos cast)> is_void) {
  std::erase_if(votes_, [&](const auto& entry) {
    const auto [vote, cast] = entry.second;
    if (!is_void(entry.first, cast)) return false;
    --counts_[static_cast<size_t>(vote)];
    return true;
  });
}

void NodeClock::KeepOnlyVotesOf(std::span<const uint32_t> switches) {
  switches_.Forget(
      [&](uint32_t witness, Nanos) { return !std::ranges::binary_search(switches, witness); });
}

bool NodeClock::ReliesOnPeers() const {
  if (confirmed_by_switch_ || Awake() <= timing_.grant_life) return false;
  return !InDoubt() || (standing_ == Standing::kUnchecked && switches_.Margin() >= 0);
}

bool NodeClock::Trusted() const {
  if (confirmed_by_switch_) return !InDoubt();
  // With nobody to ask, a new node believes its clock, or else dead switches would stop results.
  return ReliesOnPeers() && peers_not_ahead_.Margin() >= 0 &&
         Awake() > timing_.grant_life + timing_.straggler_wait;
}

}  // namespace needlepoint::stream
