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
constexpr double kSkimMargin = 1.1;
constexpr double kSkimDeviations = 3;

constexpr int kDenserHalvings = 2;

constexpr int64_t kRepeatDivisor = 2;

}  // namespace

// A count that would decide the key's row if it were proved to be over it; 0 or less if unknown.
int64_t KeyedReader::BoundToPass(const KeyRecord& key) const {
  if (quiet_) return *quiet_;
  if (key.likely_under <= 0) return style_.enough - 1;
  return MostElements(key.likely_under + 1, key.shift) - 1;
}

// How many of the key's spills there are likely to be in a sample 2^extra times thinner.
double KeyedReader::HeldInSample(const KeyRecord& key, uint32_t s, int extra) const {
  const Held& spills = key.at.Find(s)->spills;
  uint64_t pairs = spills.count;
  const bool has_reserve = map_.table().regions[key.cell->id.region].spill_reserve > 0;
  if (has_reserve && !spills.whole && extra >= pipeline::kReserveShift) {
    pairs =
        std::min(pairs << pipeline::kReserveShift, std::max(pairs, ledger_.UnseenAt(key, s, 0)));
  }
  return std::ldexp(static_cast<double>(pairs), -extra);
}

// The most times that the sample can be halved and still be likely to prove the count.
int KeyedReader::SkimHalvings(const KeyRecord& key) const {
  const int64_t bound = BoundToPass(key);
  if (bound <= 0 || !ledger_.IsDistinct() || !setup_.run->levers.sampled_distinct) {
    return 0;
  }
  // The last one was unlucky, or the query needs the count to be further over the bound.
  if (key.skim_shift > 0) return std::max(0, key.skim_shift - key.shift - kDenserHalvings);
  const std::vector<uint32_t> holding = Holding(key);
  int best = 0;
  for (int extra = 1; key.shift + extra <= int{pipeline::kMaxSampleShift}; ++extra) {
    double held = 0;
    for (const uint32_t s : holding) held += HeldInSample(key, s, extra);
    const auto proof = static_cast<double>(SampledProvingMoreThan(bound, key.shift + extra));
    if (held >= kSkimMargin * proof + kSkimDeviations * std::sqrt(proof)) best = extra;
    if (best < extra && extra >= pipeline::kReserveShift) break;
  }
  return best;
}

// Whether the key is clearly over the bound, but too few of its elements are held to show it.
bool KeyedReader::IsBeyondProof(const KeyRecord& key) const {
  if (!quiet_ || !ledger_.IsDistinct()) return false;
  int64_t held = std::ssize(key.elements);
  for (const uint32_t s : Holding(key)) held += key.at.Find(s)->spills.Left();
  const int64_t most = Size(key.estimate.seen) + Size(key.estimate.unseen);
  // Fetching lowers the upper bound only by the repeats that it finds.
  return held < SampledProvingMoreThan(*quiet_, key.shift) &&
         most - held / kRepeatDivisor > QuietIn(key) && SkimHalvings(key) == 0;
}

// False if no thinner sample would do.
bool KeyedReader::Skim(KeyRecord& key, RoundBuilder& round) {
  const int extra = SkimHalvings(key);
  if (extra == 0) return false;
  const auto shift = static_cast<uint8_t>(key.shift + extra);
  std::vector<std::pair<uint32_t, uint32_t>> limits;
  int64_t price = 0;
  for (const uint32_t s : Holding(key)) {
    const double held = HeldInSample(key, s, extra);
    price += 1 + limits.emplace_back(s, static_cast<uint32_t>(held + std::sqrt(held)) + 1).second;
  }
  // Half a skim proves nothing, so it waits for a round with room for it.
  if (price > round.room()) {
    round.Forgo();
    return round.granted() > 0;
  }
  for (const auto& [s, limit] : limits) {
    round.Buy(s, blank_, limit)
        ->fetches.push_back({.of = pipeline::Fetch::Of::kKey,
                             .key = key.key,
                             .limit = limit,
                             .sample_shift = shift});
  }
  if (!round.rehearsal()) key.skim_shift = shift;
  return true;
}

}  // namespace needlepoint::dataflow
