// Naming the keys of a leading distinct count, in triage. A count at thrice the bound is proved by
// some 130 samples, which is less than reading it at every switch. So a few hot switches are
// listed, each key's count is guessed from their part of the view, and the largest are sampled.
#include <algorithm>
#include <cmath>

#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {
namespace {

// Under this, a proof is cheap without a sample.
constexpr int64_t kLowestSampledBound = 256;

// Each listing asks so many switches, for this part of the tuples that are left.
constexpr size_t kListedSwitches = 3;
constexpr int64_t kListingDivisor = 24;
constexpr int kMostListings = 3;

}  // namespace

void KeyedReader::PlanNaming() {
  naming_ = Naming::kOver;
  if (!triage_ || !IsDistinct() || allowance_ == 0 || quiet_ < kLowestSampledBound ||
      !setup_.run->levers.sampled_distinct) {
    return;
  }
  entrances_ = Entrances(askable_, switches(), [&](uint32_t s) {
    const Summary* summary = LatestSummary(s);
    return summary != nullptr ? summary->packets : 0;
  });
  if (listings_ < kMostListings && !SwitchesToList().empty()) naming_ = Naming::kListing;
  if (naming_ == Naming::kListing && listings_ == 0) return;
  const auto has_sample = [&](const KeyRecord& key) { return SampleToName(key).has_value(); };
  if (std::ranges::any_of(ledger_.keys(), has_sample)) naming_ = Naming::kSampling;
}

std::optional<FetchStep> KeyedReader::SampleToName(const KeyRecord& key) const {
  if (key.cell == nullptr || !Sees(key.cell) || key.fewest > quiet_) return std::nullopt;
  return fetcher_.LikelySample(key, quiet_.value_or(0), entrances_);
}

// Those whose largest withheld entry would be over the bound, if it is spread like the whole view.
std::vector<uint32_t> KeyedReader::SwitchesToList() const {
  std::vector<uint32_t> due;
  for (const uint32_t s : entrances_.largest_first) {
    const auto withheld = static_cast<double>(ledger_.sources()[s].cutoff);
    if (!flooded_ && due.size() < kListedSwitches && NeedsScan(s) &&
        withheld > entrances_.shares[s] * static_cast<double>(quiet_.value_or(0))) {
      due.push_back(s);
    }
  }
  return IsScanDue() ? due : std::vector<uint32_t>{};
}

void KeyedReader::ListForNames(RoundBuilder& round) {
  if (round.rehearsal()) listing_limit_ = round.room() / kListingDivisor / int64_t{kListedSwitches};
  for (const uint32_t s : SwitchesToList()) {
    const Ledger::Source& source = ledger_.sources()[s];
    const int64_t held = source.scanned ? source.more_entries : listing_limit_;
    ScanSwitch(s, std::max<int64_t>(std::min(held, listing_limit_), 1), {}, round);
  }
  if (!round.rehearsal()) ++listings_;
}

}  // namespace needlepoint::fetch
