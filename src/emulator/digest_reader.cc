#include "emulator/digest_reader.h"

#include <algorithm>

#include "program/key.h"

namespace needlepoint::emulator {
namespace {

// A slot has about 16 bytes, and is read 32 times a second, with a sixteenth of the agent's rate.
constexpr int64_t kReadRatePerToldSlot = 16 * 32 * 16;
constexpr size_t kMostToldOfRegion = 128;
constexpr size_t kFewestToldOfRegion = 4;

Words IncumbentOf(const TableState& state, uint32_t slot) {
  const std::vector<program::Key>& named = state.layout.table.region_keys;
  return named.empty() ? state.rows.KeyOf(slot) : Words(named[slot]);
}

program::Counts NamedIn(const TableState& state, uint32_t slot) {
  program::Counts counts;
  for (uint32_t m = 0; m < state.layout.measures; ++m)
    counts.push_back(std::min(state.rows.Named(slot, m), state.CeilingOf(slot, m)));
  return counts;
}

// The slot that counts the key by name, if there is one.
std::optional<uint32_t> SlotNaming(TableState& state, const program::View& view, Words key) {
  if (key.size() != state.layout.key_words) return std::nullopt;
  const uint32_t region = state.layout.RegionFor(view, key);
  if (region == program::kNoRegion) return std::nullopt;
  const uint64_t hash = program::HashKey(key, state.layout.secret);
  uint32_t slot = state.refinement->PinOf(region, key, hash);
  if (slot == kNoSlot) slot = state.refinement->CellOf(region, key, hash).slot;
  state.copies.Gather(slot);
  if (state.rows.IsEmpty(slot) || !std::ranges::equal(IncumbentOf(state, slot), key))
    return std::nullopt;
  return slot;
}

// If the region has told of too many slots, it forgets the lighter half and raises its step.
void ListTold(TableState& state, uint32_t region, const program::DigestAsk& ask, size_t most,
              std::vector<uint32_t>& slots) {
  absl::flat_hash_set<uint32_t>& told = state.steps.Told(region);
  std::vector<std::pair<uint64_t, uint32_t>> counts;
  counts.reserve(told.size());
  for (const uint32_t slot : told) {
    state.copies.Gather(slot);
    counts.emplace_back(state.rows.Named(slot, ask.measure), slot);
  }
  uint64_t step = std::max<uint64_t>(ask.step, 1);
  if (counts.size() > most / 2) {
    const auto middle = counts.begin() + static_cast<std::ptrdiff_t>(most / 2);
    std::ranges::nth_element(counts, middle, std::greater());
    step = std::max(step, middle->first);
    if (counts.size() > most) {
      for (auto light = middle; light != counts.end(); ++light) told.erase(light->second);
      counts.erase(middle, counts.end());
    }
  }
  state.steps.AddStep(region, ask.measure, step);
  for (const auto& [count, slot] : counts) {
    if (count >= ask.step) slots.push_back(slot);
  }
}

}  // namespace

DigestReader::DigestReader(const ProgramLayout& layout, const SwitchLimits& limits)
    : layout_(layout), most_slots_(limits.register_read_bytes_per_second / kReadRatePerToldSlot) {
  for (const program::View& view : layout.program->views) {
    if (layout.tables[view.table].table.kind == program::TableKind::kReduce)
      by_tap_.try_emplace(view.tap, &view);
  }
}

const program::View* DigestReader::ViewOf(uint64_t tap) const {
  const auto found = by_tap_.find(tap);
  return found == by_tap_.end() ? nullptr : found->second;
}

const DigestReader::Target& DigestReader::TargetOf(size_t ask, uint64_t tap) {
  if (ask < targets_.size() && targets_[ask].tap == tap) return targets_[ask];
  targets_.resize(std::max(targets_.size(), ask + 1));
  const program::View* view = ViewOf(tap);
  if (view == nullptr) return targets_[ask] = {tap};
  return targets_[ask] = {
             tap, view->id, view, view->table, {view->regions.begin(), view->regions.end()}};
}

std::vector<std::vector<program::Digest>> DigestReader::Read(
    std::span<const program::DigestAsk> asks, const DigestFilter& filter, const FlushTable& flush) {
  std::vector<TableState*> states(layout_.tables.size());
  const auto state_of = [&](uint32_t table) -> TableState& {
    TableState*& state = states[table];
    if (state == nullptr) {
      state = &flush(table);
      state->copies.GatherNearSteps();
      state->steps.ClearSteps();
    }
    return *state;
  };
  std::vector<std::vector<program::Digest>> all;
  all.reserve(asks.size());
  std::vector<uint32_t> slots;
  for (const program::DigestAsk& ask : asks) {
    const Target& target = TargetOf(all.size(), ask.tap);
    std::vector<program::Digest>& digests = all.emplace_back();
    if (target.regions.empty()) continue;
    TableState& state = state_of(target.table);
    if (ask.measure >= state.layout.measures) continue;
    const size_t most = std::clamp(2 * most_slots_ / asks.size() / target.regions.size(),
                                   kFewestToldOfRegion, kMostToldOfRegion);
    slots.clear();
    for (const uint32_t region : target.regions) ListTold(state, region, ask, most, slots);
    for (const program::Key& key : ask.followed) {
      if (const auto slot = SlotNaming(state, *target.view, key)) slots.push_back(*slot);
    }
    std::ranges::sort(slots);
    slots.erase(std::ranges::unique(slots).begin(), slots.end());
    for (const uint32_t slot : slots) {
      const Words key = IncumbentOf(state, slot);
      program::Counts counted = NamedIn(state, slot);
      if (filter && !filter(all.size() - 1, key, counted[ask.measure])) continue;
      digests.push_back({ask.tap, target.id, {key.begin(), key.end()}, std::move(counted)});
      for (const uint64_t tap : ask.joined) {
        program::Counts& counts = digests.back().joined.emplace_back();
        const program::View* other = ViewOf(tap);
        if (other == nullptr) continue;
        TableState& joined = state_of(other->table);
        const std::optional<uint32_t> own = SlotNaming(joined, *other, key);
        counts = own ? NamedIn(joined, *own) : program::Counts(joined.layout.measures);
      }
    }
  }
  return all;
}

}  // namespace needlepoint::emulator
