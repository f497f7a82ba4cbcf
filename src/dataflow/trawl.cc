#include "dataflow/trawl.h"

#include <algorithm>
#include <cmath>

#include "dataflow/sampling.h"
#include "pipeline/limits.h"

namespace needlepoint::dataflow {
namespace {

using pipeline::Fetch;

// The quiet bound has up to twice this many samples in the first, or fewer if the grant is small.
constexpr double kFirstSamples = 16;
constexpr double kFewestFirstSamples = 2;
// And in the last, which proves a count of about twice the bound. A denser one would seldom be
// held.
constexpr double kLastSamples = 128;

constexpr double kVolumeMargin = 1.5;  // A volume leaves out pinned keys.
constexpr int64_t kSpareSpills = 8;    // At each switch.

// Fewer keys than this can be read and settled in the usual way.
constexpr int64_t kFullCatch = 8;

// A key is given up when its sample is this many standard deviations short of proving it.
constexpr double kHopefulDeviations = 2;

int ShiftLeaving(double samples, int64_t count) {
  return std::clamp<int>(std::ilogb(static_cast<double>(count) / samples), 0,
                         pipeline::kMaxSampleShift);
}

}  // namespace

int Trawl::ThinnestShift() const { return std::ranges::max(ledger_.map().shifts()); }

bool Trawl::Suits(int64_t quiet) const {
  const ViewMap& map = ledger_.map();
  const auto keeps_sample = [&](uint32_t region) {
    return map.Shift(region) > 0 && map.table().regions[region].spill_reserve > 0;
  };
  return quiet > 0 && std::ranges::any_of(map.view().regions, keeps_sample) &&
         ShiftLeaving(kFirstSamples, quiet) > ThinnestShift();
}

void Trawl::Cast(int64_t quiet, const std::function<uint64_t(uint32_t)>& volume_at,
                 RoundBuilder& round) {
  const auto expected = [&](uint32_t s, int shift) {
    return std::ldexp(kVolumeMargin * static_cast<double>(volume_at(s)), -shift) + kSpareSpills;
  };
  const auto room = static_cast<double>(round.room());
  const auto fits = [&](int shift) {
    double price = 0;
    for (const uint32_t s : askable_) price += 1 + expected(s, shift);
    return price <= room;
  };
  int shift = ShiftLeaving(kFirstSamples, quiet);
  while (!fits(shift) && shift < ShiftLeaving(kFewestFirstSamples, quiet)) ++shift;
  for (const uint32_t s : askable_) {
    const auto limit = static_cast<uint32_t>(std::min(expected(s, shift), room / 2));
    if (pipeline::Ask* ask = round.Buy(s, blank_, limit)) {
      ask->fetches.push_back({.limit = limit, .sample_shift = static_cast<uint8_t>(shift)});
    }
  }
  if (round.rehearsal()) return;
  quiet_ = quiet;
  shift_ = shift;
}

void Trawl::SortCatch() {
  if (!IsCast()) return;
  for (KeyRecord& key : ledger_.keys()) {
    if (key.skim_shift > 0 || std::ssize(key.elements) << shift_ <= quiet_) continue;
    key.skim_shift = shift_;
    ++caught_;
  }
}

bool Trawl::IsFull() const { return caught_ >= kFullCatch; }

bool Trawl::IsWorthDeepening(const KeyRecord& key) const {
  const int densest = std::max(ThinnestShift(), ShiftLeaving(kLastSamples, quiet_));
  if (key.skim_shift <= densest) return false;
  const auto held = static_cast<double>(key.elements.size());
  const double hoped =
      std::ldexp(held + kHopefulDeviations * std::sqrt(held), key.skim_shift - densest);
  return hoped >= static_cast<double>(SampledProvingMoreThan(quiet_, densest));
}

// Each switch has about as many more as it has sent, and the keys' fetches there share their room.
void Trawl::Deepen(KeyRecord& key, RoundBuilder& round) const {
  // Half a sample proves nothing, so it waits for a round with room for it.
  if (std::ssize(key.elements) > round.room() && round.granted() > 0) return round.Forgo();
  const int shift = key.skim_shift - 1;
  const Fetch fetch{.of = Fetch::Of::kKey,
                    .key = key.key,
                    .limit = static_cast<uint32_t>(SampledProvingMoreThan(quiet_, shift)),
                    .sample_shift = static_cast<uint8_t>(shift),
                    .except_shift = static_cast<uint8_t>(key.skim_shift)};
  for (const uint32_t s : askable_) {
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    const int64_t sent = at != nullptr ? at->spills_seen : 0;
    pipeline::Ask* ask = round.Buy(s, blank_, sent);
    if (ask == nullptr) break;
    const bool is_first = ask->fetches.empty();
    if (is_first) round.Buy(s, blank_, kSpareSpills + 2 * sent);
    if (is_first || !round.rehearsal()) ask->fetches.push_back(fetch);
  }
  if (!round.rehearsal()) key.skim_shift = shift;
}

}  // namespace needlepoint::dataflow
