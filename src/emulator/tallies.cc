#include "emulator/tallies.h"

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// Each key costs a pass over the updates that are left.
constexpr uint32_t kMostPins = 64;

bool CountsAndSums(const TableLayout& layout) {
  return layout.measures <= 2 && program::Adds(layout.table.measures.back());
}

}  // namespace

bool Tallies::Suit(const TableLayout& layout) {
  return layout.table.kind == program::TableKind::kReduce && layout.regions.size() == 1 &&
         layout.key_words <= 1 && layout.pins <= kMostPins && CountsAndSums(layout);
}

Tallies::Tally* Tallies::Find(uint32_t key_word) {
  if (const auto known = by_key_.find(key_word); known != by_key_.end()) return &known->second;
  const Words key(&key_word, state_.layout.key_words == 0 ? 0 : 1);
  const uint64_t hash = program::HashKey(key, state_.layout.secret);
  const Refinement& refinement = *state_.refinement;
  const uint32_t slot =
      key.empty() ? refinement.CellOf(0, key, hash).slot : refinement.PinOf(0, key, hash);
  if (slot == kNoSlot) return nullptr;
  return &by_key_.try_emplace(key_word, Tally{slot, TagOf(hash)}).first->second;
}

void Tallies::Take(Updates& updates) {
  const TableLayout& layout = state_.layout;
  if (state_.refinement->regions()[0].pins > kMostPins) return;  // It has borrowed some.
  while (updates.count > 0) {
    Tally* const tally = Find(layout.key_words == 0 ? 0 : updates.words[kUpdateKey][0]);
    if (tally == nullptr) return;
    TakeFirstKey(layout, updates, tally->sums);
  }
}

void Tallies::Flush() {
  for (const auto& [key_word, tally] : by_key_) {
    if (state_.touched.Admits(1)) state_.touched.Add(tally.slot);
    state_.rows.AddToOwnSlot(tally.slot, {&key_word, state_.layout.key_words}, tally.tag,
                             tally.sums);
    state_.steps.Look(0, tally.slot);
  }
  by_key_.clear();
}

bool RegionTallies::Suit(const TableLayout& layout) {
  return !layout.table.region_keys.empty() && CountsAndSums(layout);
}

void RegionTallies::Take(Updates& updates) {
  const TableLayout& layout = state_.layout;
  sums_.resize(layout.places_by_class ? layout.route_of_class.size() : layout.regions.size());
  const Column& places = updates.words[kUpdateRegion];
  const Column& values = updates.words[UpdateWords(layout) - 1];  // Or zeros, with no sum.
  for (uint32_t i = 0, count = std::exchange(updates.count, 0); i < count; ++i) {
    Sums& sums = sums_[places[i]];
    if (sums[0]++ == 0) [[unlikely]]
      used_.push_back(places[i]);
    sums[1] += values[i];
  }
}

void RegionTallies::Flush() {
  const TableLayout& layout = state_.layout;
  const program::Key blank(layout.key_words);
  for (const uint32_t place : used_) {
    const uint32_t region = layout.places_by_class ? layout.RegionOfClass(place) : place;
    const uint32_t slot = state_.refinement->regions()[region].first_slot;
    if (state_.touched.Admits(1)) state_.touched.Add(slot);
    state_.rows.AddToOwnSlot(slot, blank, kLowestTag, std::exchange(sums_[place], {}));
    state_.steps.Look(region, slot);
  }
  used_.clear();
}

}  // namespace needlepoint::emulator
