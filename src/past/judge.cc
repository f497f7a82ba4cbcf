#include "past/judge.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "timekeeping/carried_time.h"

namespace needlepoint::past {

// A stint that has recorded a window which is still to come was ahead, as before `set-time
// --discard`. Any other keeps its windows: a cluster that boots with slow clocks comes to agree on
// them, but only once they have passed the time at which it stopped.
std::vector<Verdict> Judge::Confirmation::VerdictsBeside(
    const std::map<uint64_t, Window>& last_by_stint) const {
  std::vector<Verdict> verdicts;
  Window from = first;
  for (const auto& [other, its_last] : last_by_stint) {
    if (other == stint) continue;
    if (is_firm && its_last > last) {
      verdicts.push_back({first - 1, kNever, other, kMisdated});
    } else {
      from = std::max(from, its_last + 1);
    }
  }
  if (from <= last) verdicts.push_back({from, last, stint, 0, kUndated});
  return verdicts;
}

Judge::Judge(Options options, runtime::Environment& environment)
    : options_(options),
      environment_(environment),
      stint_{environment.Random() | 1, timekeeping::OwnOffset(environment), environment.Now()} {}

void Judge::NoteStep() {
  const Nanos steady = environment_.Steady();
  const Nanos now = environment_.Now();
  // The process may have been paused between the two readings.
  const Nanos step =
      std::clamp(stint_.offset, now - environment_.Steady(), now - steady) - stint_.offset;
  if (options_.time_leaps || std::abs(step) <= timekeeping::SwitchTolerance(options_.window_length))
    return;
  if (stint_.clock == Stint::Clock::kRight) former_ = stint_;
  stint_ = {environment_.Random() | 1, stint_.offset + step, now, WindowAt(now - step)};
  recounted_.reset();
  for (Window* window : {&named_, &found_, &pulled_, &compared_, &presumed_, &settled_})
    *window = std::min(*window, WindowAt(now));
}

void Judge::Hear(protocol::NodeId from, const protocol::Message& message) {
  NoteStep();
  if (const auto* pull = std::get_if<protocol::Pull>(&message)) {
    HearPull(from, *pull);
  } else if (const auto* verdict = std::get_if<protocol::ClockVerdict>(&message)) {
    if (stint_.began <= verdict->clock && verdict->clock <= environment_.Now())
      Vote(from, verdict->is_right);
  } else if (const auto* committed = std::get_if<protocol::Committed>(&message)) {
    if (committed->focus.empty() && committed->packed_focus.empty())
      settled_ = std::max(settled_, committed->focus_from);
  }
}

// Doubts reach up to the last window that was sealed, which an earlier stint may have recorded.
void Judge::Hear(const sampled::Hindsight& counters) {
  if (counters.confirmed_from < counters.confirmed_until) {
    verdicts_.push_back(
        {counters.confirmed_from, counters.confirmed_until - 1, stint_.id, 0, kUnchecked});
  }
  if (counters.short_from <= closed_)
    verdicts_.push_back({counters.short_from, closed_, std::nullopt, kFellShort});
  if (counters.over_from <= closed_)
    verdicts_.push_back({counters.over_from, closed_, std::nullopt, kRecounted});
}

// One that comes late shows a fast clock or a slow link. A ClockVerdict says which.
void Judge::HearPull(protocol::NodeId from, const protocol::Pull& pull) {
  const Nanos now = environment_.Now();
  const Nanos tolerance = timekeeping::SwitchTolerance(options_.window_length);
  if (pull.time_agreed && pull.sent >= now - tolerance) Vote(from, pull.sent <= now + tolerance);
  if (!pull.turns.empty()) pulled_ = std::max(pulled_, std::min(pull.window, WindowAt(now)));
  if (pull.recounted) {
    HearRecount({*pull.recounted, *pull.recounted});
    found_ = std::max(found_, std::min(*pull.recounted, WindowAt(now)));
  }
  if (!pull.turns.empty() && now <= pull.expires) {
    PresumeRecount(std::min(pull.window, WindowAt(now)) - 1);
    compared_ = std::max(compared_, std::min(pull.window, WindowAt(now)));
  }
  if (!pull.recounted_windows) return;
  HearRecount(*pull.recounted_windows);
  named_ = std::max(named_, std::min(pull.recounted_windows->last, WindowAt(now)));
}

void Judge::HearRecount(protocol::WindowSpan windows) {
  if (windows.first < 0 || windows.first > windows.last || windows.last == kNever) return;
  if (recounted_ && recounted_->first <= windows.first && windows.last <= recounted_->last) return;
  verdicts_.push_back({windows.first, windows.last, std::nullopt, kRecounted});
  if (recounted_ && windows.first <= recounted_->last + 1 &&
      recounted_->first <= windows.last + 1) {
    recounted_ = {std::min(recounted_->first, windows.first),
                  std::max(recounted_->last, windows.last)};
  } else if (!recounted_ || windows.last > recounted_->last) {
    recounted_ = windows;
  }
}

// No result can show that transit has ended while the switch is drained or cut off. The answer
// about the last window that was asked for may have been lost.
void Judge::PresumeRecount(Window last) {
  if (!options_.may_recount || compared_ < 0 || found_ < compared_ - 1 || last <= compared_) return;
  HearRecount({std::max(found_, presumed_) + 1, last});
  presumed_ = std::max(presumed_, last);
}

void Judge::Vote(protocol::NodeId from, bool is_right) {
  stint_.votes[from] = is_right;
  if (stint_.clock == Stint::Clock::kUnknown && !IsOutvoted()) Confirm();
}

bool Judge::IsOutvoted() const {
  return 2 * std::ranges::count_if(stint_.votes, [](const auto& vote) { return !vote.second; }) >
         std::ssize(stint_.votes);
}

// If a step has put the clock right, it had drifted off at some time after its last vote.
void Judge::Confirm() {
  stint_.clock = Stint::Clock::kRight;
  if (stint_.first <= stint_.last) confirmation_ = {stint_.id, stint_.first, stint_.last};
  const std::optional<Stint> former = std::exchange(former_, std::nullopt);
  if (former && std::abs(former->offset - stint_.offset) >
                    timekeeping::SwitchTolerance(options_.window_length))
    Refute(*former);
}

void Judge::Refute(const Stint& stint) {
  if (stint.unchecked <= stint.last)
    verdicts_.push_back({stint.unchecked, stint.last, stint.id, kMisdated});
}

// After a step back, the window that was open may be far ahead, and its seal late.
bool Judge::SpansStep(Window window) const {
  if (!stint_.stepped_from) return false;
  return window <= WindowAt(stint_.began) ||
         (stint_.first == kNever && window <= *stint_.stepped_from &&
          window >= *stint_.stepped_from - 1);
}

Judge::Opinion Judge::Close(Window window) {
  using enum Stint::Clock;
  NoteStep();
  closed_ = window;
  Opinion opinion{stint_.id};
  if (SpansStep(window)) return {stint_.id, kMisdated};
  const bool was_wrong = stint_.clock == kWrong;
  stint_.first = std::min(stint_.first, window);
  stint_.unchecked = std::min(stint_.unchecked, window);
  if (IsOutvoted()) {
    if (!was_wrong) {
      spdlog::warn("the clock is wrong, so the recording has a gap from window {}",
                   stint_.unchecked);
      Refute(stint_);
    }
    stint_.clock = kWrong;
    former_.reset();
  } else if (!stint_.votes.empty()) {
    stint_.clock = kRight;
    stint_.unchecked = window;
    if (!std::exchange(stint_.was_confirmed, true))
      confirmation_ = {stint_.id, stint_.first, window, /*is_firm=*/true};
  }
  stint_.votes.clear();
  stint_.last = window;
  if (was_wrong || stint_.clock == kWrong) opinion.doubts |= kMisdated;
  if (stint_.clock == kUnknown) opinion.doubts |= kUndated;
  if (compared_ < window - 1) PresumeRecount(window);
  if (recounted_ && recounted_->first <= window && window <= recounted_->last)
    opinion.doubts |= kRecounted;
  return opinion;
}

bool Judge::IsOpen(Window window) const {
  return (stint_.clock == Stint::Clock::kUnknown && window >= stint_.first) ||
         (options_.may_recount && pulled_ >= window - 1 && settled_ <= window);
}

std::optional<Verdict> Judge::Suspicion() const {
  if (named_ < 0 || found_ < named_ || settled_ > named_ + 1) return std::nullopt;
  return Verdict{.first = named_ + 1, .raises = kRecounted};
}

}  // namespace needlepoint::past
