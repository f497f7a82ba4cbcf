#include "sampled/pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "sampled/window_samples.h"

namespace needlepoint::sampled {
namespace {

constexpr Nanos kStep = 2 * kMillisecond;
constexpr size_t kMostSteps = 8'192;
constexpr Nanos kSpan = kLongestSampleDelay;
constexpr Nanos kMemory = 3 * kSpan;

// A pace within this share of the usual one is neither a lag nor the end of one.
constexpr double kUsualDrift = 0.15;
// Traffic has fallen if it ends at less than this share of its usual rate.
constexpr double kFallen = 0.6;
constexpr double kDeviationsOfLag = 1.5;
constexpr double kDeviationsOfBacklog = 3;
constexpr double kDatagramsOfBatch = 3;
constexpr double kUsualSurplusMargin = 1.5;
// Only a part of a backlog shows as a surplus, if it is worked off slowly.
constexpr double kBacklogForSurplus = 4;

}  // namespace

void Pace::Add(Nanos now, size_t samples) {
  if (samples == 0) return;
  fullest_ = std::max(fullest_, static_cast<double>(samples));
  if (steps_.empty() || now >= steps_.back().start + kStep) steps_.push_back({now - now % kStep});
  steps_.back().samples += static_cast<double>(samples);
  if (steps_.size() > kMostSteps) steps_.erase(steps_.begin(), steps_.begin() + kMostSteps / 8);
}

std::span<const Pace::Step> Pace::Between(Nanos from, Nanos to) const {
  return {std::ranges::lower_bound(steps_, from, {}, &Step::start),
          std::ranges::lower_bound(steps_, to, {}, &Step::start)};
}

double Pace::RateBetween(Nanos from, Nanos to) const {
  double samples = 0;
  for (const Step& step : Between(from, to)) samples += step.samples;
  return samples / static_cast<double>(to - from);
}

// What is lacking since the moment from which it was furthest behind.
double Pace::OwedAt(Nanos boundary, double rate) const {
  double came = RateBetween(boundary - kSpan, boundary) * kSpan;
  double worst = fullest_;  // So many may only be waiting for their datagram to fill.
  double owed = 0;
  const auto try_from = [&](Nanos time) {
    const double due = rate * static_cast<double>(boundary - time);
    const double lacking = (1 - kUsualDrift) * due - kDeviationsOfLag * std::sqrt(due) - came;
    if (lacking <= worst) return;
    worst = lacking;
    owed = due - came + kDeviationsOfBacklog * std::sqrt(due);
  };
  try_from(boundary - kSpan);
  for (const Step& step : Between(boundary - kSpan, boundary)) {
    came -= step.samples;
    try_from(step.start);
  }
  return owed;
}

// The longest queue that the span's samples would make, if they were taken at about that rate.
// If it `forgives`, a silence between them may be made up for in as long again.
double Pace::LargestSurplus(Nanos from, double rate, bool forgives) const {
  const std::span<const Step> steps = Between(from, from + kSpan);
  double largest = 0;
  double queued = 0;
  double credit = 0;
  Nanos credit_until = 0;
  for (size_t i = 0; i < steps.size(); ++i) {
    const Nanos pause = i > 0 ? steps[i].start - steps[i - 1].start : 0;
    const double due = rate * static_cast<double>(pause);
    if (forgives && (due > credit || steps[i].start > credit_until)) {
      credit = due;
      credit_until = steps[i].start + pause;
    }
    queued = std::max(-credit, queued - (1 + kUsualDrift) * due) + steps[i].samples;
    largest = std::max(largest, queued);
  }
  return largest;
}

// The second longest, as one alone is no habit.
Nanos Pace::RepeatedSilence(Nanos from, Nanos to) const {
  const std::span<const Step> steps = Between(from, to);
  Nanos longest = 0;
  Nanos second = 0;
  for (size_t i = 1; i < steps.size(); ++i) {
    const Nanos silence = steps[i].start - steps[i - 1].start;
    second = std::max(second, std::min(longest, silence));
    longest = std::max(longest, silence);
  }
  return second;
}

Nanos Pace::CaughtUpAfter(Nanos boundary) {
  steps_.erase(steps_.begin(), steps_.begin() + std::ssize(Between(0, boundary - kMemory)));
  double rate = 0;
  for (Nanos from = boundary - kMemory; from + kSpan <= boundary; from += kSpan / 4)
    rate = std::max(rate, RateBetween(from, from + kSpan));
  double usual_surplus = HUGE_VAL;
  for (Nanos from = boundary - kMemory; from < boundary; from += kSpan)
    usual_surplus = std::min(usual_surplus, std::max(fullest_, LargestSurplus(from, rate, false)));
  const double later_rate = RateBetween(boundary + kSpan * 3 / 4, boundary + kSpan);
  // So short a time may also just miss one of its usual bursts.
  const bool has_fallen = later_rate + usual_surplus / (kSpan / 4.0) < kFallen * rate;
  const double surplus = LargestSurplus(boundary, has_fallen ? later_rate : rate, true);
  // One that works in batches may owe a whole one at any time, as a batch can be cut in two.
  const double usually_owed = usual_surplus > kDatagramsOfBatch * fullest_ ? usual_surplus : 0;
  const double lacking = std::max(OwedAt(boundary, rate), usually_owed);
  const double owed = lacking > 0 ? lacking + fullest_ : 0;  // With those in its unsent datagram.
  const double shown = kBacklogForSurplus * (surplus - kUsualSurplusMargin * usual_surplus);
  // One that always works in fits shows no unusual surplus, and may need until its next fit.
  const Nanos next_fit = boundary + RepeatedSilence(boundary - 2 * kSpan, boundary) * 3 / 2;
  Nanos caught_up = boundary;
  for (double came = 0; const Step& step : Between(boundary, boundary + kSpan)) {
    if (came >= owed || (came >= shown && step.start > next_fit)) break;
    came += step.samples;
    caught_up = step.start + kStep;
  }
  return caught_up;
}

}  // namespace needlepoint::sampled
