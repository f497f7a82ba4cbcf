#include "pipeline/table_state.h"

#include <algorithm>
#include <cstring>

#include "pipeline/key.h"

namespace needlepoint::pipeline {
namespace {

size_t WholeLines(size_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes * kLineBytes; }

size_t SlotBytes(const TableLayout& layout) {
  const size_t each = layout.table.anonymous ? sizeof(uint64_t)
                                             : SlotView::Bytes(layout.key_words, layout.measures);
  return WholeLines(layout.slots * each);
}

}  // namespace

bool TouchLog::MoveTo(std::vector<uint32_t>& all) {
  all.insert(all.end(), indexes_.begin(), indexes_.end());
  indexes_.clear();
  return !std::exchange(overflowed_, false);
}

size_t TableState::BytesOf(const TableLayout& layout) {
  return SlotBytes(layout) +
         WholeLines(layout.sets * SetWords(layout.sources.size()) * sizeof(uint32_t));
}

TableState::TableState(const TableLayout& layout, std::byte* memory)
    : layout(layout),
      spill_room(layout.regions.size()),
      shared{.slots = memory, .spill_credit = std::vector<int64_t>(layout.regions.size())},
      cache(reinterpret_cast<uint32_t*>(memory + SlotBytes(layout))) {}

void TableState::Begin(std::shared_ptr<const Refinement> refined, Window window) {
  refinement = std::move(refined);
  sample_seed = SampleSeed(layout.secret, window);
  pool_room = layout.table.spill_pool;
  for (size_t region = 0; region < layout.regions.size(); ++region) {
    const int64_t quota = layout.regions[region].MostSpills();
    spill_room[region].store(quota, std::memory_order_relaxed);
    shared.spill_credit[region] = quota;
  }
}

bool TableState::PassMeter(uint32_t region) {
  const int64_t room = spill_room[region].fetch_sub(1, std::memory_order_relaxed);
  if (room > layout.regions[region].pool_draw) return true;
  return room > 0 && pool_room.fetch_sub(1, std::memory_order_relaxed) > 0;
}

void TableState::MoveSlot(uint32_t index, SealedTable::Contents& contents) const {
  if (layout.table.anonymous) {
    if (shared.Counters()[index] == 0) return;
    contents.slots.push_back(index);
    contents.totals.push_back(ReadCounter(layout, 0, std::exchange(shared.Counters()[index], 0)));
    return;
  }
  const SlotView slot(shared.slots, index, layout.key_words, layout.measures);
  if (slot.totals[0] == 0) return;
  contents.slots.push_back(index);
  for (uint32_t m = 0; m < layout.measures; ++m) {
    contents.totals.push_back(ReadCounter(layout, m, slot.totals[m]));
    contents.counted.push_back(ReadCounter(layout, m, slot.counted[m]));
  }
  contents.keys.insert(contents.keys.end(), slot.key, slot.key + layout.key_words);
  std::memset(slot.start, 0, SlotView::Bytes(layout.key_words, layout.measures));
}

void TableState::ClearCache() {
  const size_t words = SetWords(layout.sources.size());
  std::vector<uint32_t> touched;
  if (!touched_sets.MoveTo(touched)) std::fill_n(cache, layout.sets * words, 0);
  for (const uint32_t set : touched) std::fill_n(cache + set * words, words, 0);
}

SealedTable TableState::Seal(std::vector<uint32_t>& scratch) {
  ClearCache();
  std::vector<uint32_t> touched;
  const bool listed = shared.touched.MoveTo(touched);
  SealedTable::Contents contents;
  if (listed) {
    std::ranges::sort(touched);
    for (const uint32_t slot : touched) MoveSlot(slot, contents);
  } else {
    for (uint32_t slot = 0; slot < layout.slots; ++slot) MoveSlot(slot, contents);
  }
  contents.slots.shrink_to_fit();
  contents.totals.shrink_to_fit();
  contents.counted.shrink_to_fit();
  contents.keys.shrink_to_fit();
  contents.sample_seed = sample_seed;
  contents.payloads = payloads;
  payloads.clear();
  if (!contents.slots.empty()) contents.spills_wanted.resize(layout.regions.size());
  contents.spills = shared.spills;
  shared.spills.clear();
  for (size_t region = 0; region < contents.spills_wanted.size(); ++region) {
    contents.spills_wanted[region] =
        layout.regions[region].MostSpills() - shared.spill_credit[region];
  }
  return {layout, refinement, std::move(contents), scratch};
}

}  // namespace needlepoint::pipeline
