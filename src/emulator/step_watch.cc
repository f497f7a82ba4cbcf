#include "emulator/step_watch.h"

#include <algorithm>

namespace needlepoint::emulator {
namespace {

// A short list is of a table with few packets, whose steps are small too.
constexpr uint32_t kLooksInShortList = 12;
constexpr uint32_t kLongestLookStride = 32;

}  // namespace

void StepWatch::ForSome(const Updates& updates,
                        absl::FunctionRef<void(uint32_t, uint32_t)> visit) const {
  if (steps_.empty()) return;
  const uint32_t stride = std::min(1 + updates.count / kLooksInShortList, kLongestLookStride);
  for (uint32_t i = stride - 1; i < updates.count; i += stride) {
    const Cursor update(updates, i);
    visit(update[kUpdateRegion] & ~(kMuted | kClosed), update[kUpdateSlot]);
  }
}

bool StepWatch::Reaches(const SlotRows& rows, uint32_t region, uint32_t slot,
                        uint64_t parts) const {
  for (uint32_t m = 0; m < layout_.measures && !steps_.empty(); ++m) {
    const uint64_t step = steps_[region * layout_.measures + m];
    if (step != program::kUnbounded && rows.Named(slot, m) >= step / parts) return true;
  }
  return false;
}

void StepWatch::AddStep(uint32_t region, uint32_t measure, uint64_t step) {
  steps_.resize(layout_.regions.size() * layout_.measures, program::kUnbounded);
  uint64_t& lowest = steps_[region * layout_.measures + measure];
  lowest = std::min(lowest, step);
}

absl::flat_hash_set<uint32_t>& StepWatch::Told(uint32_t region) {
  told_.resize(layout_.regions.size());
  return told_[region];
}

}  // namespace needlepoint::emulator
