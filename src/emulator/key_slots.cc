#include "emulator/key_slots.h"

#include <algorithm>

namespace needlepoint::emulator {

KeySlots::KeySlots(const TableLayout& layout)
    : layout_(layout),
      slot_words_(layout.table.kind == program::TableKind::kDistinct
                      ? 1 + layout.sources.size()
                      : RecordWords(layout.key_words, layout.measures)),
      leases_(layout),
      held_((leases_.none() + 1) * slot_words_) {}

void KeySlots::Begin(uint64_t seed) {
  leases_.Begin(seed, used_);
  for (const uint32_t index : used_) std::fill_n(&held_[index * slot_words_], slot_words_, 0);
  used_.clear();
}

std::vector<Words> KeySlots::Held() const {
  // Most are ordered by their cell and one word of their key, with no look at their slots.
  std::vector<std::pair<uint64_t, Words>> order;
  order.reserve(used_.size());
  for (const uint32_t index : used_) {
    const Words record = Words(held_).subspan(index * slot_words_, slot_words_);
    const uint32_t last_word = record[kRecordKey + layout_.key_words - 1];
    order.emplace_back(uint64_t{record[kRecordCell]} << 32 | last_word, record);
  }
  std::ranges::sort(order, [](const auto& a, const auto& b) {
    return a.first != b.first ? a.first < b.first
                              : std::ranges::lexicographical_compare(a.second, b.second);
  });
  std::vector<Words> held;
  held.reserve(order.size());
  for (const auto& [place, record] : order) held.push_back(record);
  return held;
}

}  // namespace needlepoint::emulator
