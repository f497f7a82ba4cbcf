// What readers do when the leader's entries are more than the run can pay for, as in a surge. An
// exact result is then out of reach, so they name as many keys as they can, and ask nothing else.
#include <algorithm>

#include "dataflow/keyed_reader.h"

namespace needlepoint::dataflow {
namespace {

// A switch stands out if it may hold this many times more of a key than the median one.
constexpr uint64_t kStandingOut = 4;

// Cells are flooded if their incumbents hold less than this part of them.
constexpr uint64_t kFloodDivisor = 16;

constexpr uint64_t kRivalDivisor = 4;

}  // namespace

int64_t KeyedReader::ScanPrice() const {
  int64_t price = 0;
  for (const uint32_t s : askable_) {
    if (allowance_ > 0 && NeedsScan(s)) price += ledger_.sources()[s].more_entries;
  }
  return price;
}

void KeyedReader::SetTriage(bool triage) {
  triage_ = triage;
  flooded_ = triage && Leads() && !trawl_.Suits(*quiet_) && HasOnlySmallKeys();
}

bool KeyedReader::HasOnlySmallKeys() const {
  uint64_t named = 0;
  uint64_t listed = 0;
  for (const KeyRecord& key : ledger_.keys()) {
    for (const auto& [s, at] : key.at) {
      if (!at.counted.empty()) named += at.counted[style_.measure];
    }
  }
  for (const CellRecord& cell : ledger_.cells()) {
    for (const auto& [s, at] : cell.at) listed += at.largest;
  }
  return named < listed / kFloodDivisor;
}

bool KeyedReader::CanTrawl() const {
  return triage_ && quiet_ && !trawl_.IsCast() && trawl_.Suits(*quiet_) &&
         std::ranges::any_of(askable_, [&](uint32_t s) { return summaries_[s].has_value(); });
}

// Of those that a scan has yet to ask, the ones that withhold far larger entries than the rest.
std::vector<uint32_t> KeyedReader::HotSwitchesDue() const {
  std::vector<uint32_t> due = askable_;
  std::erase_if(due, [&](uint32_t s) { return !NeedsScan(s); });
  return StandingOut(std::move(due), [&](uint32_t s) { return ledger_.sources()[s].cutoff; });
}

bool KeyedReader::HasPassingKey() const {
  return std::ranges::any_of(ledger_.keys(), [&](const KeyRecord& key) {
    return Sees(key.cell) && std::cmp_greater(key.weight, QuietIn(key));
  });
}

bool KeyedReader::HasHeavyKey(const CellRecord& cell) const {
  return std::ranges::any_of(cell.keys, [&](const KeyRecord* key) { return IsHeavy(*key); });
}

// There are too few pins for all. A key does without if it was named, and no key of about its size
// has the same cell, pinned or not.
bool KeyedReader::NeedsPin(const KeyRecord& key) const {
  const auto doubt = unsettled_.find(About(Doubt::About::kKey, key.index).Pack());
  if (doubt == unsettled_.end() || !doubt->second) return true;
  const auto is_rival = [&](const KeyRecord* other) {
    return other != &key && other->weight > key.weight / kRivalDivisor;
  };
  return std::ranges::any_of(key.cell->keys, is_rival);
}

// Empty if none does.
std::vector<uint32_t> KeyedReader::StandingOut(std::vector<uint32_t> among,
                                               const std::function<uint64_t(uint32_t)>& most_at) {
  if (among.empty()) return among;
  std::vector<uint64_t> amounts;
  for (const uint32_t s : among) amounts.push_back(most_at(s));
  const auto median = amounts.begin() + std::ssize(amounts) / 2;
  std::ranges::nth_element(amounts, median);
  std::erase_if(among, [&](uint32_t s) { return most_at(s) / kStandingOut <= *median; });
  return among;
}

}  // namespace needlepoint::dataflow
