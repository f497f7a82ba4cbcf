#include "fetch/spill_fetcher.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "fetch/sampling.h"
#include "program/limits.h"

namespace needlepoint::fetch {
namespace {

constexpr int kMostPartialFetches = 3;  // From the largest holders, before all is taken.

// A step aims at more elements than would prove a count: a part more for repeats, and for a sample
// some standard deviations.
constexpr double kRepeatMargin = 1.1;
constexpr double kSampleDeviations = 2;

// A proof of up to this many elements is taken without first reading the other switches.
constexpr double kCheapProof = 256;

// What a switch that was not read is asked for, and expected to have, of a key's new elements.
constexpr int64_t kFewNewElements = 4;
constexpr double kExpectedNewElements = 3;

// Switches that are asked at once send many of the same elements. Where that matters, each step
// asks 2^kWideningBits times as many as the last.
constexpr int kWideningBits = 2;

// Of a key's spills at a switch, how many are likely to be in a sample 2^extra times thinner.
double InSample(const Held& spills, int extra) {
  if (!spills.thinner || extra <= 0) return std::ldexp(spills.count, -extra);
  const int known = std::min(extra, program::kReserveShift);
  return std::ldexp((*spills.thinner)[known - 1], known - extra);
}

// Elements to aim at, if a sample at `shift` is to prove more than `bound`.
double ElementsToAimAt(int64_t bound, int shift, bool thinned) {
  const auto proof = static_cast<double>(SampledProvingMoreThan(bound, shift));
  return kRepeatMargin * proof + (thinned ? kSampleDeviations * std::sqrt(proof) : 0);
}

int ShiftLeaving(double samples, int64_t count) {
  return std::clamp<int>(std::ilogb(static_cast<double>(count + 1) / samples), 0,
                         program::kMaxSampleShift);
}

bool HasSample(const KeyRecord::AtSwitch* at, int shift) {
  return at != nullptr && (at->drained || (at->sample_taken > 0 && at->sample_taken <= shift));
}

}  // namespace

double FetchStep::Expected() const {
  double expected = 0;
  for (const From& one : from) expected += one.expected;
  return expected;
}

Entrances::Entrances(std::vector<uint32_t> askable, size_t switches,
                     const std::function<uint64_t(uint32_t)>& pairs_at)
    : largest_first(std::move(askable)), shares(switches) {
  double total = 0;
  for (const uint32_t s : largest_first) total += shares[s] = 1 + static_cast<double>(pairs_at(s));
  for (const uint32_t s : largest_first) shares[s] /= total;
  std::ranges::stable_sort(largest_first, std::greater(), [&](uint32_t s) { return shares[s]; });
}

double Entrances::Guess(const KeyRecord& key) const {
  double counted = 0;
  double share = 0;
  for (const auto& [s, at] : key.at) {
    if (at.counted.empty()) continue;
    counted += static_cast<double>(at.counted[0]);
    share += shares[s];
  }
  return share > 0 ? counted / share : 0;
}

void SpillFetcher::CountSamples() {
  if (!ledger_.IsDistinct()) return;
  const uint64_t seed = program::SampleSeed(ledger_.map().secret(), blank_.window);
  for (KeyRecord& key : ledger_.keys()) {
    if (std::exchange(key.elements_counted, key.elements.size()) == key.elements.size()) continue;
    key.fewest = std::max(key.fewest, FewestElements(std::ssize(key.elements), key.shift));
    if (key.sample_shift == 0) continue;
    key.in_sample = std::ranges::count_if(key.elements, [&](const program::Key& element) {
      return program::IsSampled(program::HashPair(key.key, element, seed), key.sample_shift);
    });
    key.fewest = std::max(key.fewest, FewestElements(key.in_sample, key.sample_shift));
  }
}

// Switches that are known to hold spills of the key, those with the most first.
std::vector<uint32_t> SpillFetcher::Holders(const KeyRecord& key) const {
  std::vector<uint32_t> holders;
  for (const auto& [s, at] : key.at) {
    if (at.spills.count > 0 && std::ranges::binary_search(askable_, s)) holders.push_back(s);
  }
  std::ranges::sort(holders, std::greater(),
                    [&](uint32_t s) { return std::pair(key.at.Find(s)->spills.count, s); });
  return holders;
}

double SpillFetcher::HeldInSample(const KeyRecord& key, int shift) const {
  double held = 0;
  for (const auto& [s, at] : key.at) held += InSample(at.spills, shift - key.shift);
  return held;
}

bool SpillFetcher::HasLoss(const KeyRecord& key) const {
  return std::ranges::any_of(key.at, [&](const auto& entry) {
    const auto& [s, at] = entry;
    return at.probed && !at.spills.whole && ledger_.UnseenAt(key, s, 0) > 0;
  });
}

std::optional<FetchStep> SpillFetcher::Rest(const KeyRecord& key) const {
  FetchStep step;
  for (const uint32_t s : Holders(key)) {
    const KeyRecord::AtSwitch& at = *key.at.Find(s);
    // The spills of a sum that are not whole add little to it.
    if (at.spills.count <= Ledger::SpillsAccounted(at)) continue;
    if (!at.spills.whole && !ledger_.IsDistinct()) continue;
    step.from.push_back({s, static_cast<double>(at.spills.Left()), at.spills.Left()});
  }
  return step.from.empty() ? std::nullopt : std::optional(step);
}

// Of the samples that seem large enough, if the switches that were read hold that share of the key.
std::optional<int> SpillFetcher::CheapestLikelyShift(const KeyRecord& key, int64_t bound,
                                                     double share) const {
  std::optional<int> best;
  double least = 0;
  const int thinnest = may_sample_ ? program::kMaxSampleShift : key.shift;
  for (int shift = key.shift; shift <= thinnest; ++shift) {
    const double aim = ElementsToAimAt(bound, shift, shift > key.shift);
    const bool likely = HeldInSample(key, shift) >= share * aim;
    // Switches repeat each other's elements, so a sample that saves little is a poor bet.
    const bool saves = shift == key.shift || 2 * aim < ElementsToAimAt(bound, key.shift, false);
    if (likely && saves && (!best || aim < least)) {
      best = shift;
      least = aim;
    }
    if (!likely && shift >= key.shift + program::kReserveShift) break;
  }
  return best;
}

std::optional<FetchStep> SpillFetcher::FromLargest(const KeyRecord& key, int64_t bound,
                                                   bool afresh) const {
  std::optional<int> shift = CheapestLikelyShift(key, bound);
  if (!shift) return std::nullopt;
  // After a sample that was unlucky, or too little for the query, only a denser one can help.
  if (!afresh && key.sample_shift > 0) shift = std::min(*shift, key.sample_shift - 1);
  const bool thinned = *shift > key.shift;
  double lacking = ElementsToAimAt(bound, *shift, thinned);
  if (!afresh) {
    lacking -= static_cast<double>(thinned ? key.in_sample : std::ssize(key.elements));
    lacking = std::ldexp(std::max(lacking, 1.0), thinned ? 0 : key.fetches);
  }
  FetchStep step{.shift = thinned ? *shift : 0};
  for (const uint32_t s : Holders(key)) {
    const KeyRecord::AtSwitch& at = *key.at.Find(s);
    if (!afresh && HasSample(&at, step.shift)) continue;
    const double held =
        InSample(at.spills, *shift - key.shift) - (afresh ? 0 : Ledger::SpillsAccounted(at));
    if (held <= 0) continue;
    step.from.push_back({s, std::min(held, lacking), static_cast<int64_t>(std::ceil(lacking))});
    lacking -= held;
    if (lacking <= 0) break;
  }
  return step.from.empty() ? std::nullopt : std::optional(step);
}

// Asks every switch for the elements that are not known yet. Few have any, and their silence bounds
// the count from above, so nothing needs to be read.
std::optional<FetchStep> SpillFetcher::NewElements(const KeyRecord& key, int64_t bound,
                                                   int narrow_fetches) const {
  if (askable_.empty()) return std::nullopt;
  const int64_t lacking = bound + 1 - std::ssize(key.elements);
  const int64_t share = std::max(kFewNewElements, kFewNewElements * lacking / std::ssize(askable_));
  const int64_t few = std::min(lacking, share << std::min(2 * key.fetches, 16));
  const int64_t at_once = key.fetches < narrow_fetches
                              ? int64_t{1} << std::min(kWideningBits * key.fetches, 16)
                              : std::ssize(askable_);
  std::vector<uint32_t> in_turn = Holders(key);
  std::ranges::copy_if(askable_, std::back_inserter(in_turn), [&](uint32_t s) {
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    return at == nullptr || at->spills.count == 0;
  });
  FetchStep step;
  for (const uint32_t s : in_turn) {
    if (std::ssize(step.from) == at_once) break;
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    if (HasSample(at, 0) || ledger_.UnseenAt(key, s, 0) == 0) continue;
    const bool read = at != nullptr && at->probed;
    if (read && at->spills.count <= Ledger::SpillsAccounted(*at)) continue;
    const double expected = read ? std::min<double>(at->spills.Left(), static_cast<double>(lacking))
                                 : kExpectedNewElements;
    step.from.push_back({s, expected, read ? lacking : few});
  }
  return step.from.empty() ? std::nullopt : std::optional(step);
}

std::optional<FetchStep> SpillFetcher::LikelySample(const KeyRecord& key, int64_t bound,
                                                    const Entrances& entrances) const {
  double samples = entrances.Guess(key);
  if (key.fetches >= kMostPartialFetches ||
      std::ldexp(samples, key.shift) <= static_cast<double>(bound))
    return std::nullopt;
  const double have = key.sample_shift > 0 ? static_cast<double>(key.in_sample) : 0;
  double covered = 0;
  for (const auto& [s, at] : key.at)
    covered += HasSample(&at, key.sample_shift) ? entrances.shares[s] : 0;
  if (key.sample_shift > 0 && covered > 0) {
    const double most = have + kSampleDeviations * std::sqrt(have + 1);
    samples = std::min(samples, std::ldexp(most / covered, key.sample_shift - key.shift));
  }
  // Denser samples than the reserve's may have been capped.
  const auto in_sample = [&](int shift) {
    if (shift >= key.shift + program::kReserveShift) return std::ldexp(samples, key.shift - shift);
    const double held = HeldInSample(key, shift) / static_cast<double>(key.weight);
    return samples * std::min(held, std::ldexp(1, key.shift - shift));
  };
  const int thinnest = key.sample_shift > 0 ? key.sample_shift : ShiftLeaving(1, bound);
  for (int shift = thinnest; shift > key.shift; --shift) {
    const auto proof = static_cast<double>(SampledProvingMoreThan(bound, shift));
    const double all = in_sample(shift);
    if (all < proof) continue;
    const double margin = std::sqrt(std::max(proof - have, 1.0));
    double lacking = proof - have + kSampleDeviations * margin;
    FetchStep step{.shift = shift};
    for (size_t i = 0; i < entrances.largest_first.size() && lacking > 0; ++i) {
      const uint32_t s = entrances.largest_first[i];
      const KeyRecord::AtSwitch* at = key.at.Find(s);
      if (HasSample(at, shift)) continue;
      const double taken = at != nullptr && at->sample_taken > 0 ? in_sample(at->sample_taken) : 0;
      step.from.push_back(
          {s, entrances.shares[s] * std::max(all - taken, 1.0), std::llround(proof)});
      lacking -= step.from.back().expected;
    }
    if (!step.from.empty() && lacking < (kSampleDeviations - 0.5) * margin) return step;
  }
  return std::nullopt;
}

std::optional<FetchStep> SpillFetcher::LikelyProof(const KeyRecord& key, int64_t bound) const {
  if (!ledger_.IsDistinct() || key.fetches > 0) return std::nullopt;
  const std::optional<int> likely = CheapestLikelyShift(key, bound, key.likely_share);
  if (!likely || *likely == key.shift) return std::nullopt;
  const int shift = *likely;
  const double expected = HeldInSample(key, shift) / key.likely_share;
  FetchStep step{.shift = shift};
  const double spread = expected / static_cast<double>(askable_.size());
  for (const uint32_t s : askable_) {
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    if (HasSample(at, shift)) continue;
    const bool read = at != nullptr && at->probed;
    step.from.push_back({s, read ? InSample(at->spills, shift - key.shift) : spread,
                         SampledProvingMoreThan(bound, shift)});
  }
  return step.from.empty() ? std::nullopt : std::optional(step);
}

// All that is left of the thinnest sample that would prove the count, if no pair is held twice.
std::optional<FetchStep> SpillFetcher::WholeSample(const KeyRecord& key, int64_t bound) const {
  for (int shift = key.shift + program::kReserveShift; may_sample_ && shift > key.shift; --shift) {
    if (std::cmp_greater(shift, program::kMaxSampleShift) ||
        HeldInSample(key, shift) < static_cast<double>(SampledProvingMoreThan(bound, shift))) {
      continue;
    }
    FetchStep step{.shift = shift};
    for (const uint32_t s : Holders(key)) {
      const KeyRecord::AtSwitch& at = *key.at.Find(s);
      const double held = InSample(at.spills, shift - key.shift);
      if (held > 0 && !HasSample(&at, shift)) step.from.push_back({s, held, at.spills.count + 1L});
    }
    if (!step.from.empty()) return step;
  }
  return std::nullopt;
}

// Fetching raises the lower bound by what is held, and lowers the upper one only by the repeats.
bool SpillFetcher::MayDecide(const KeyRecord& key, int64_t bound, const FetchStep& rest) const {
  const int64_t held = std::ssize(key.elements) + static_cast<int64_t>(rest.Expected());
  const auto most = static_cast<int64_t>(key.estimate.seen[0] + key.estimate.unseen[0]);
  return held >= SampledProvingMoreThan(bound, key.shift) ||
         most - held / 2 <= SampledProvingAtMost(bound, key.shift);
}

std::optional<FetchStep> SpillFetcher::Proof(const KeyRecord& key, int64_t bound) const {
  return ledger_.IsDistinct() && bound >= 0 ? FromLargest(key, bound, true) : std::nullopt;
}

std::optional<FetchStep> SpillFetcher::Next(const KeyRecord& key, const FetchGoal& goal) const {
  if (!ledger_.IsDistinct() || goal.bound < 0) return goal.unread ? std::nullopt : Rest(key);
  // A count that has passed its bound and still matters is pushed on to twice what it has shown.
  const bool passed = key.fewest > goal.bound;
  const int64_t bound = passed ? 2 * key.fewest : goal.bound;
  if (goal.follows && !passed && key.shift == 0 && bound < kMaxKnownElements) {
    return NewElements(key, bound, goal.narrow_fetches);
  }
  // Where denser samples were capped, those are no better than the one that was begun.
  const bool capped = !passed && !goal.unread && HasLoss(key);
  if (passed || key.fetches < (capped ? 1 : kMostPartialFetches)) {
    std::optional<FetchStep> step = FromLargest(key, bound, false);
    if (step && (!goal.unread || step->Expected() <= kCheapProof)) return step;
  }
  if (goal.unread) return std::nullopt;
  // A sample that is larger than it seemed is cut off each time.
  const bool may_retry = key.fetches < kMostPartialFetches + program::kReserveShift;
  if (auto step = capped && may_retry ? WholeSample(key, bound) : std::nullopt) return step;
  std::optional<FetchStep> rest = Rest(key);
  if (!rest) return rest;
  const bool helps =
      passed ? !HasLoss(key) || rest->Expected() <= kCheapProof : MayDecide(key, bound, *rest);
  return helps ? rest : std::nullopt;
}

void SpillFetcher::Take(KeyRecord& key, const FetchStep& step, RoundBuilder& round) const {
  // Half a sample proves nothing, so it waits for a round with room for it.
  if (step.shift > 0 && step.Expected() > static_cast<double>(round.room()) && round.granted() > 0)
    return round.Forgo();
  program::Fetch fetch{.of = program::Fetch::Of::kKey,
                       .key = key.key,
                       .sample_shift = static_cast<uint8_t>(step.shift)};
  if (!round.rehearsal() && step.shift == 0 && std::ssize(key.elements) <= kMaxKnownElements) {
    fetch.known.assign(key.elements.begin(), key.elements.end());
    std::ranges::sort(fetch.known);
  }
  const int64_t before = round.granted();
  bool asked = false;
  for (auto [s, expected, limit] : step.from) {
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    const bool read = at != nullptr && at->probed;
    const bool sure = (read && step.shift == 0) || expected >= static_cast<double>(limit);
    if (sure) limit = std::min(limit, static_cast<int64_t>(std::ceil(expected)));
    // A sample that its ask cuts off cannot be resumed.
    const bool fits = sure || WithMargin(expected) < round.room();
    if (sure || !fits) limit = std::clamp<int64_t>(round.room() - 1, 1, limit);
    program::Ask* ask =
        sure || !fits ? round.Buy(s, blank_, limit) : round.Expect(s, blank_, expected);
    if (ask == nullptr) break;
    asked = true;
    if (sure && read && step.shift == 0) round.NoteHeld(limit);
    if (round.rehearsal()) continue;
    fetch.skip = at != nullptr && step.shift == 0 ? at->spills.fetched : 0;
    fetch.limit = static_cast<uint32_t>(limit);
    fetch.except_shift = at != nullptr ? at->sample_taken : 0;
    fetch.tell_loss = step.shift == 0 && (!read || (ledger_.IsDistinct() && at->spills.whole));
    ask->fetches.push_back(fetch);
  }
  if (step.shift > 0) round.NoteSample(round.granted() - before);
  if (!asked || round.rehearsal()) return;
  ++key.fetches;
  if (step.shift == 0) return;
  key.sample_shift = step.shift;
  key.elements_counted = 0;
}

}  // namespace needlepoint::fetch
