#include "stream/node_clock.h"

#include <spdlog/spdlog.h>

namespace needlepoint::stream {
namespace {

// A clock that was right, and has not leapt since, outvotes one switch that is wrong.
constexpr int kConfirmedVotes = 2;
constexpr int kVoteLifeWindows = 2;
constexpr Nanos kLongestWork = 60 * kSecond;

}  // namespace

NodeClock::NodeClock(net::Environment& environment, const Timing& timing)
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
  std::erase_if(votes_, [&](const auto& entry) {
    const bool stale = lost || awake_ - entry.second.awake > vote_life;
    if (stale) margin_ -= entry.second.agrees ? 1 : -1;
    return stale;
  });
  return leapt;
}

bool NodeClock::Compare(messages::NodeId witness, Nanos sent, Nanos reading) {
  const Nanos now = environment_.Now();
  // Whatever transit and pauses took, the reading was made between then and now.
  const auto fits = [&](Nanos time) {
    return sent - timing_.clock_tolerance <= time && time <= now + timing_.clock_tolerance;
  };
  const bool agrees = fits(reading);
  // An exchange that spans a step of this clock fits almost any reading.
  const bool prompt = now >= sent && now - sent <= timing_.grant_life;
  if (!prompt) return agrees;
  if (agrees) witnessed_ = std::max(witnessed_, reading);

  // Switches draw the windows' boundaries, and peers may share this node's host and its error.
  const bool is_switch = witness.role == messages::Role::kSwitch;
  if (is_switch) {
    CountVote(witness, agrees);
  } else if (!votes_.empty()) {
    return agrees;
  }
  if (agrees && margin_ >= 0) {
    standing_ = Standing::kConfirmed;
    unconfirmed_leap_ = 0;
    if (is_switch && sent >= leapt_at_ && !Leaping()) leap_from_switches_ = 0;
  }
  const bool leap_explains_it = !agrees && fits(reading + leap_from_switches_);
  if (standing_ != Standing::kSuspect && margin_ <= (leap_explains_it ? -1 : -kConfirmedVotes)) {
    spdlog::warn("this node's clock disagrees with the switches', so it leaves results to others");
    standing_ = Standing::kSuspect;
  }
  return agrees;
}

void NodeClock::CountVote(messages::NodeId witness, bool agrees) {
  if (const auto old = votes_.find(witness); old != votes_.end()) {
    margin_ -= old->second.agrees ? 1 : -1;
  }
  votes_[witness] = {agrees, Awake()};
  margin_ += agrees ? 1 : -1;
}

bool NodeClock::Trusted() const {
  if (!InDoubt()) return true;
  // With nobody to ask, a new node believes its clock, or else dead switches would stop results.
  return standing_ == Standing::kUnchecked && margin_ >= 0 &&
         Awake() > timing_.grant_life + timing_.straggler_wait;
}

}  // namespace needlepoint::stream
