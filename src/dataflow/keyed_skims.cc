// Proving a distinct count that is far over the bound from a much thinner sample than its region's.
// That sample lies within the one that the switches hold.
#include <algorithm>
#include <cmath>

#include "dataflow/keyed_reader.h"
#include "dataflow/sampling.h"
#include "pipeline/limits.h"

namespace needlepoint::dataflow {
namespace {

// A skim aims at more samples than would prove a count: a part more for repeats, and some standard
// deviations for chance.
constexpr double kSkimMargin = 1.05;
constexpr double kSkimDeviations = 2;

constexpr int64_t kRepeatDivisor = 2;

}  // namespace

// A count that would decide the key's row if it were proved to be over it; 0 or less if unknown.
int64_t KeyedReader::BoundToPass(const KeyRecord& key) const {
  if (quiet_) return *quiet_;
  if (key.likely_under <= 0) return enough_ - 1;
  return MostElements(key.likely_under + 1, key.shift) - 1;
}

// How many of the key's spills there are likely to be in a sample 2^extra times thinner.
double KeyedReader::HeldInSample(const KeyRecord& key, uint32_t s, int extra) const {
  const Held& spills = key.at.Find(s)->spills;
  if (spills.in_reserve == 0) return std::ldexp(spills.count, -extra);
  const double times = std::ldexp(1, pipeline::kReserveShift - extra);  // The reserve's sample.
  if (times <= 1) return spills.in_reserve * times;
  const double others = spills.count - std::min(spills.count, spills.in_reserve);
  return spills.in_reserve + others * (times - 1) / ((1 << pipeline::kReserveShift) - 1);
}

// The most times that the sample can be halved and still be likely to prove the count. If none is
// likely to, the one with the best chance.
int KeyedReader::SkimHalvings(const KeyRecord& key, bool only_likely) const {
  const int64_t bound = BoundToPass(key);
  if (bound <= 0 || !ledger_.IsDistinct() || !setup_.run->levers.sampled_distinct) return 0;
  // After a skim that was unlucky, or too little for the query, only a denser one can help.
  const int most =
      (key.skim_shift > 0 ? key.skim_shift - 1 : pipeline::kMaxSampleShift) - key.shift;
  const std::vector<uint32_t> holding = Holding(key);
  double best_surplus = 1;
  int likely = 0;
  int possible = 0;
  for (int extra = 0; extra <= most; ++extra) {
    double held = 0;
    for (const uint32_t s : holding) held += HeldInSample(key, s, extra);
    const auto proof = static_cast<double>(SampledProvingMoreThan(bound, key.shift + extra));
    if (extra > 0 && proof > static_cast<double>(bound)) continue;  // Dearer than no sample.
    if (held >= kSkimMargin * proof + kSkimDeviations * std::sqrt(proof)) likely = extra;
    if (held > best_surplus * proof) {
      best_surplus = held / proof;
      possible = extra;
    }
    if (likely < extra && extra >= pipeline::kReserveShift) break;
  }
  return likely > 0 || only_likely ? likely : possible;
}

// Whether the key is clearly over the bound, but too few of its elements are held to show it.
bool KeyedReader::IsBeyondProof(const KeyRecord& key) const {
  if (!quiet_ || !ledger_.IsDistinct()) return false;
  int64_t held = std::ssize(key.elements);
  for (const uint32_t s : Holding(key)) held += key.at.Find(s)->spills.Left();
  const int64_t most = Size(key.estimate.seen) + Size(key.estimate.unseen);
  // Fetching lowers the upper bound only by the repeats that it finds.
  return held < SampledProvingMoreThan(*quiet_, key.shift) &&
         most - held / kRepeatDivisor > QuietIn(key);
}

// False if the whole grant is too small for it.
bool KeyedReader::Skim(KeyRecord& key, int extra, RoundBuilder& round) {
  const auto shift = static_cast<uint8_t>(key.shift + extra);
  std::vector<std::pair<uint32_t, double>> holdings;
  double price = 0;
  for (const uint32_t s : Holding(key)) {
    price += 1 + holdings.emplace_back(s, HeldInSample(key, s, extra)).second;
  }
  // Half a skim proves nothing, so it waits for a round with room for it.
  if (price > static_cast<double>(round.room())) {
    round.Forgo();
    return round.granted() > 0;
  }
  for (const auto& [s, held] : holdings) {
    // The skims at one switch share their margin for chance.
    const auto expected = static_cast<int64_t>(std::ceil(held));
    const auto margin = static_cast<int64_t>(kSkimDeviations * std::sqrt(held)) + 1;
    pipeline::Ask* ask = round.Buy(s, blank_, expected);
    if (ask == nullptr) break;
    if (ask->fetches.empty()) round.Buy(s, blank_, margin);
    ask->fetches.push_back({.of = pipeline::Fetch::Of::kKey,
                            .key = key.key,
                            .limit = static_cast<uint32_t>(expected + margin),
                            .sample_shift = shift});
  }
  if (!round.rehearsal()) key.skim_shift = shift;
  return true;
}

}  // namespace needlepoint::dataflow
