// Fetching spills: those that settle a cell or a count, and the elements of a distinct count.
#include <algorithm>

#include "dataflow/keyed_reader.h"
#include "dataflow/sampling.h"

namespace needlepoint::dataflow {
namespace {

using pipeline::Fetch;

// Elements are fetched in growing batches, as a few often decide.
constexpr int64_t kFirstElementBatch = 256;

constexpr int64_t kMostNeighbourSpills = 1'000;

// The elements at a few switches often prove a distinct count, so they are fetched before all are
// read.
constexpr int kMaxHopefulFetches = 3;
constexpr int64_t kHopefulBatches = 3;  // They hold many of the same elements.

constexpr int64_t kElementsPerRepeat = 8;  // At most, for a sweep.
constexpr int64_t kSweptElements = 4;      // The room for a key's new ones at each switch.
constexpr uint32_t kAllSpills = 1 << 30;

}  // namespace

// Whether the switch has spills of the key that would narrow its bounds.
bool KeyedReader::Holds(const KeyRecord::AtSwitch* at) const {
  return at != nullptr && at->spills.count > Ledger::SpillsAccounted(*at) &&
         (at->spills.whole || ledger_.IsDistinct());
}

// Those with the most first.
std::vector<uint32_t> KeyedReader::Holding(const KeyRecord& key) const {
  std::vector<uint32_t> holding = askable_;
  std::erase_if(holding, [&](uint32_t s) { return !Holds(key.at.Find(s)); });
  std::ranges::stable_sort(holding, std::greater(),
                           [&](uint32_t s) { return key.at.Find(s)->spills.Left(); });
  return holding;
}

// Whether the switches that were read hold the elements that the key lacks, or seem to.
bool KeyedReader::HoldsEnough(const KeyRecord& key) const {
  int64_t lacking = enough_ - std::ssize(key.elements);
  if (lacking <= 0 || key.fetches >= kMaxHopefulFetches) return false;
  for (const uint32_t s : Holding(key)) lacking -= key.at.Find(s)->spills.Left();
  return lacking <= 0;
}

// Where switches repeat each other's elements, those that a follower lacks are rare and could be
// anywhere.
bool KeyedReader::Sweeps(const KeyRecord& key) const {
  const auto held = std::ssize(key.elements);
  if (enough_ == 0 || triage_ || key.fetches == 0 || held > kMaxKnownElements) return false;
  int64_t repeats = -held;
  for (const auto& [s, at] : key.at) repeats += at.spills_seen;
  const auto has_more = [&](uint32_t s) { return IsUnread(key, s) || Holds(key.at.Find(s)); };
  return repeats > held / kElementsPerRepeat && std::ranges::any_of(askable_, has_more);
}

// Whether the cell would be cleared if all its spills were fetched.
bool KeyedReader::WorthFetching(const CellRecord& cell) const {
  int64_t left = 0;
  int64_t lost = 0;
  for (const auto& [s, at] : cell.at) {
    if (at.rest.empty() || at.unexplained[0] == 0 || absent_[s]) continue;
    const int64_t held = std::ranges::binary_search(askable_, s) ? at.spills.Left() : 0;
    left += held;
    if (!at.spills.whole) lost += std::max<int64_t>(1, Size(at.unexplained) - held);
  }
  // Only its spills can name the key that fills an anonymous cell.
  if (map_.table().anonymous) return left > 0;
  return left > 0 && lost <= std::max<int64_t>(QuietIn(cell), 0);
}

// Whether a few spills of the other keys in its cell could take the key's count under the bound.
bool KeyedReader::NeighboursMayClear(const KeyRecord& key) const {
  if (!quiet_ || ledger_.IsDistinct() || style_.measure != 0 || !Holding(key).empty()) return false;
  int64_t left = 0;
  for (const uint32_t s : askable_) {
    const CellRecord::AtSwitch* at = key.cell->at.Find(s);
    if (at != nullptr && !at->rest.empty() && at->unexplained[0] > 0) left += at->spills.Left();
  }
  return left > 0 && left <= kMostNeighbourSpills && Size(key.estimate.seen) <= QuietIn(key);
}

void KeyedReader::FetchCell(const CellRecord& cell, RoundBuilder& round) {
  for (const uint32_t s : askable_) {
    const CellRecord::AtSwitch* at = cell.at.Find(s);
    if (at == nullptr || at->spills.Left() == 0 || at->unexplained[0] == 0) continue;
    const Held& held = at->spills;
    const int64_t limit = std::clamp<int64_t>(round.room() - 1, 1, held.Left());
    pipeline::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr) return;
    ask->fetches.push_back(
        {Fetch::Of::kCell, cell.name, held.fetched, static_cast<uint32_t>(limit)});
  }
}

// Reads the key and fetches its new elements in one round. Most switches have none.
void KeyedReader::Sweep(const KeyRecord& key, RoundBuilder& round) {
  const std::vector<pipeline::Key> known = KnownElements(key);
  for (const uint32_t s : askable_) {
    const KeyRecord::AtSwitch* at = key.at.Find(s);
    const bool unread = IsUnread(key, s);
    if (!unread && !Holds(at)) continue;
    pipeline::Ask* ask = round.Buy(s, blank_, (unread ? 1 : 0) + kSweptElements);
    if (ask == nullptr) return;
    if (round.rehearsal()) continue;
    if (unread) ask->probes.push_back({key.key, 0});
    ask->fetches.push_back(
        {Fetch::Of::kKey, key.key, at != nullptr ? at->spills.fetched : 0, kAllSpills, known});
  }
}

void KeyedReader::FetchKey(KeyRecord& key, int skim_halvings, RoundBuilder& round) {
  if (trawl_.IsFull()) return trawl_.Deepen(key, round);
  if (NeedsGleaning(key)) return Glean(key, round);
  if (NeighboursMayClear(key)) return FetchCell(*key.cell, round);
  if (skim_halvings > 0 && Skim(key, skim_halvings, round)) return;
  if (Sweeps(key)) return Sweep(key, round);
  const auto held = std::ssize(key.elements);
  int64_t batch = kHighest;
  if (ledger_.IsDistinct() && (quiet_ || !style_.scans)) {
    const int64_t bound = BoundToPass(key);
    const int64_t proof = bound >= 0 ? SampledProvingMoreThan(bound, key.shift) : 0;
    const int64_t wanted =
        held < proof ? (proof - held) * 9 / 8 + 16 : std::max(kFirstElementBatch, 2 * held);
    batch = wanted << std::min(key.fetches, 16);
    if (enough_ > 0 && !triage_) batch *= kHopefulBatches;
  }
  for (const uint32_t s : Holding(key)) {
    const Held& spills = key.at.Find(s)->spills;
    const int64_t limit = std::clamp<int64_t>(std::min(batch, round.room() - 1), 1, spills.Left());
    pipeline::Ask* ask = round.Buy(s, blank_, limit);
    if (ask == nullptr) return;
    Fetch& fetch = ask->fetches.emplace_back(
        Fetch{Fetch::Of::kKey, key.key, spills.fetched, static_cast<uint32_t>(limit)});
    // With repeats left out, only a fetch of all that is left shows how far it got.
    if (limit == spills.Left()) fetch.known = KnownElements(key);
    batch -= limit;
    if (batch <= 0) break;
  }
  if (!round.rehearsal()) ++key.fetches;
}

}  // namespace needlepoint::dataflow
