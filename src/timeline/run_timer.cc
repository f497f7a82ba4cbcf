#include "timeline/run_timer.h"

#include <algorithm>
#include <utility>

namespace needlepoint::timeline {

RunTimer::RunTimer(Nanos began, Nanos longest_gap)
    : since_(std::max<Nanos>(began, 0)), longest_gap_(longest_gap) {
  waits_[Wait::kStart] = since_;
}

void RunTimer::MoveTo(Nanos now) {
  const Nanos gap = std::max<Nanos>(now - since_, 0);  // The clock can step back.
  const Nanos span = std::min(gap, longest_gap_);
  since_ += gap;
  waits_[wait_] += span;
  waits_[Wait::kComputing] += gap - span;
  if (kWaitKinds[static_cast<size_t>(wait_)].cause == Cause::kSwitches) for_switches_ += span;
}

void RunTimer::WaitFor(Nanos now, Wait wait) {
  MoveTo(now);
  wait_ = wait;
}

Wait RunTimer::WaitInRound() const {
  if (!rounds_.empty() && rounds_.back().half) return Wait::kOtherHalves;
  return rounds_.size() > 1 ? Wait::kLaterHalves : Wait::kFirstHalf;
}

void RunTimer::Asked(uint32_t switch_index) {
  if (const std::optional<Nanos> begun = std::exchange(begun_, std::nullopt)) {
    if (rounds_.empty()) times_.asked = *begun;
    rounds_.emplace_back();
  }
  if (switch_index >= round_of_.size()) round_of_.resize(switch_index + 1);
  round_of_[switch_index] = rounds_.size();
  ++rounds_.back().asked;
  ++times_.questions;
}

void RunTimer::Heard(Nanos now, uint32_t switch_index) {
  if (switch_index >= round_of_.size() || round_of_[switch_index] == 0) return;
  MoveTo(now);
  NoteLast(switch_index, true);
  const size_t place = std::exchange(round_of_[switch_index], 0) - 1;
  Round& round = rounds_[place];
  ++round.heard;
  constexpr std::array<uint32_t, 3> kTenths = {5, 9, 10};
  const auto has = [&](uint32_t tenths) { return 10 * round.heard >= tenths * round.asked; };
  std::vector<Nanos>& first = times_.first_answers;
  while (place == 0 && first.size() < kTenths.size() && has(kTenths[first.size()]))
    first.push_back(now);
  if (!round.half && has(kTenths[0])) round.half = for_switches_;
  if (wait_ == Wait::kFirstHalf || wait_ == Wait::kLaterHalves) wait_ = WaitInRound();
  if (wait_ == Wait::kOtherHalves && round.heard == round.asked && &round == &rounds_.back())
    wait_ = Wait::kComputing;
}

void RunTimer::Blame(Nanos now, uint32_t switch_index) {
  if (switch_index >= round_of_.size() || round_of_[switch_index] == 0) return;
  MoveTo(now);
  NoteLast(switch_index, false);
}

void RunTimer::NoteLast(uint32_t switch_index, bool came) {
  const std::optional<Nanos>& half = rounds_[round_of_[switch_index] - 1].half;
  const Nanos behind = half ? for_switches_ - *half : 0;
  if (behind > 0 && (!times_.last || behind >= times_.last->behind))
    times_.last = {switch_index, behind, came};
}

protocol::RunTimes RunTimer::End(Nanos now) {
  MoveTo(now);
  times_.rounds = rounds_.size();
  times_.waits.assign(waits_.all.begin(), waits_.all.end());
  return times_;
}

}  // namespace needlepoint::timeline
