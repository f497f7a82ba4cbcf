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

}  // namespace needlepoint::emulator
