#include "capture/length_evidence.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.h"

namespace needlepoint {
namespace {

constexpr int64_t kMostPadding = 15;
constexpr int64_t kPaddedStep = 8;   // Between the least overheads of two guesses with padding.
constexpr float kBitsOfAChance = 8;  // Fewer are not worth a closer look.
constexpr float kBitsOfASign = 16;
constexpr size_t kFitsNoted = 1'024;

LengthRange Fitting(int64_t outer, LengthRange overhead) {
  return {outer - overhead.most, outer - overhead.least};
}

// Of a fit among so many packets. No single one may mean much.
double Chance(double share, int64_t packets) {
  constexpr double kLeast = 1.0 / 32;
  return std::clamp(share * static_cast<double>(packets), kLeast, 1.0);
}

}  // namespace

float LengthEvidence::Guess::Best(int64_t now) const {
  return std::ranges::max(bits) - static_cast<float>(now - weighed);
}

// Two flows of steady lengths may keep in step by chance, so a length must be new.
bool LengthEvidence::Test::Take(uint32_t length, int64_t least_change) {
  constexpr int64_t kCompared = 4;
  is_on = false;
  for (int64_t i = std::max<int64_t>(0, count - kCompared); i < count; ++i) {
    if (std::abs(int64_t{last_lengths[i % last_lengths.size()]} - length) < least_change) {
      return false;
    }
  }
  Prune();
  last_lengths[count++ % last_lengths.size()] = static_cast<uint16_t>(length);
  if (count == 1) return false;  // Most flows of a flood have no second.
  fits.swap(last_fits);
  fits.assign(kFitsNoted, false);
  last_fits.resize(kFitsNoted);
  return is_on = true;
}

bool LengthEvidence::Test::RepeatsAStep() const {
  const auto step_to = [this](int64_t i) {
    return last_lengths[i % last_lengths.size()] - last_lengths[(i - 1) % last_lengths.size()];
  };
  for (int64_t i = std::max<int64_t>(0, count - std::ssize(last_lengths)) + 1; i < count - 1; ++i) {
    if (step_to(i) == step_to(count - 1)) return true;
  }
  return false;
}

void LengthEvidence::Test::Prune() {
  constexpr size_t kMostGuesses = 56;
  if (guesses.size() < kMostGuesses) return;
  for (int least = 0; guesses.size() > kMostGuesses / 2; ++least) {
    absl::erase_if(guesses, [&](const auto& guess) {
      return guess.second.Best(count) <= static_cast<float>(least);
    });
  }
}

// A lane's usual lengths are a poor guide if it and the flow are busy together, or change together.
double LengthEvidence::CarefulChance(const Test& test, LengthRange overhead,
                                     const LaneLengths& lane, int64_t first, int64_t end) const {
  const int64_t packets = end - first;
  // The flow's other lengths show how much more often than usual any of them would have fitted.
  const auto outer =
      std::span(test.last_lengths).first(std::min(test.count, std::ssize(test.last_lengths)));
  double excess = 0;
  for (const int64_t length : outer) {
    const LengthRange fitting = Fitting(length, overhead);
    if (fitting.CountIn(lane.Between(first, end)) == 0) continue;
    excess += 1 / Chance(lane.Share(fitting), packets) / static_cast<double>(outer.size());
  }
  // The packets around these show how common the length is just now.
  const LengthRange fitting = Fitting(length_, overhead);
  const int64_t around = 16 + 4 * packets;
  const auto before = lane.Between(first - around, first), after = lane.Between(end, end + around);
  const double share_now = static_cast<double>(fitting.CountIn(before) + fitting.CountIn(after)) /
                           static_cast<double>(std::max<size_t>(1, before.size() + after.size()));
  return std::clamp(Chance(lane.Share(fitting), packets) * std::max(excess, 1.0),
                    Chance(share_now, packets), 1.0);
}

bool LengthEvidence::Start(uint32_t length) {
  length_ = std::min<uint32_t>(length, UINT16_MAX);
  ++packets_;
  const bool exact = tests_[0].Take(length_, 1);
  const bool padded = tests_[1].Take(length_, 2 * kMostPadding + 1);
  return exact || padded;
}

bool LengthEvidence::NeedsWideSearch() const {
  constexpr int64_t kWide = 64, kOfEvery = 1'024;
  return tests_[0].count % kOfEvery < kWide || tests_[0].count < wide_until_;
}

bool LengthEvidence::Weigh(const Neighbors& neighbors, int64_t position, uint32_t length) {
  const int64_t overhead = int64_t{length_} - length;
  if (tests_[0].is_on && Weigh(tests_[0], {overhead, overhead}, neighbors, position)) return true;
  if (!tests_[1].is_on) return false;
  constexpr int64_t kSpan = kMostPadding + kPaddedStep - 1;
  for (int64_t least = overhead / kPaddedStep * kPaddedStep; least + kSpan >= overhead;
       least -= kPaddedStep) {
    if (Weigh(tests_[1], {least, least + kSpan}, neighbors, position)) return true;
  }
  return false;
}

bool LengthEvidence::Weigh(Test& test, LengthRange overhead, const Neighbors& neighbors,
                           int64_t position) {
  const uint64_t key =
      Mix(uint64_t{neighbors.lane_number} << 1 | neighbors.are_later) + overhead.least;
  if (test.fits[key % kFitsNoted]) return false;  // A nearer one has fitted.
  test.fits[key % kFitsNoted] = true;
  const auto found = test.guesses.find(key);
  const bool is_new = found == test.guesses.end();
  if (is_new && !test.last_fits[key % kFitsNoted]) return false;
  const Guess before = is_new ? Guess{} : found->second;

  const LaneLengths& lane = *neighbors.lane;
  const LengthRange fitting = Fitting(length_, overhead);
  const double share = lane.Share(fitting);
  const auto missed = static_cast<float>(test.count - before.weighed - 1);
  Guess guess = {.weighed = test.count, .packet = packets_, .position = position};
  const auto weigh = [&](size_t scope, int64_t first, int64_t end) {
    float& bits = guess.bits[scope] = std::max(0.0F, before.bits[scope] - missed);
    double chance = 1;
    if (guess.position >= first && guess.position < end) {
      chance = bits < kBitsOfAChance ? Chance(share, end - first)
                                     : CarefulChance(test, overhead, lane, first, end);
    }
    bits = std::max(0.0F, bits - 1 - (chance < 1 ? std::log2(static_cast<float>(chance)) : 0));
  };
  for (size_t scope = 0; scope < kNearest.size(); ++scope) {
    const int64_t count = std::min(kNearest[scope], neighbors.end - neighbors.first);
    const int64_t first = neighbors.are_later ? neighbors.first : neighbors.end - count;
    weigh(scope, first, first + count);
  }
  // Two for each of the flow's packets since, as other traffic may lie between.
  const int64_t first = std::max(neighbors.first, before.position + 1);
  const int64_t end = std::min(neighbors.end, first + 2 * (packets_ - before.packet));
  if (!is_new && first < end) {
    const auto next = lane.Between(first, end);
    const auto fit = std::ranges::find_if(next, [&](uint32_t other) { return fitting.Has(other); });
    if (fit != next.end()) guess.position = first + (fit - next.begin());
    // Two flows that go through the same steps follow each other's order wherever they meet.
    weigh(kNearest.size(), first, fit != next.end() && test.RepeatsAStep() ? first : end);
  }

  const float best = guess.Best(test.count);
  if (!is_new) {
    found->second = guess;
  } else if (best > 0) {
    test.guesses.emplace(key, guess);
  }
  if (best >= kBitsOfASign) wide_until_ = tests_[0].count + static_cast<int64_t>(kEnoughBits);
  return best >= kEnoughBits;
}

}  // namespace needlepoint
