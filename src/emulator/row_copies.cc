#include "emulator/row_copies.h"

#include <algorithm>

#include "emulator/vector_count.h"

namespace needlepoint::emulator {
namespace {

// A worker passes on so many updates for each slot first, as gathering a copy costs about as much.
constexpr uint64_t kOfferedPerSlot = 4;
// All copies together hold back at most about this part of a step.
constexpr uint64_t kStepPartsHeldBack = 4;

bool SuitsCopies(const TableLayout& layout) {
  const bool can_be_spilless = layout.table.kind == program::TableKind::kReduce ||
                               (layout.table.kind == program::TableKind::kDistinct && layout.thins);
  return can_be_spilless && !layout.table.anonymous && CountsInVectors(layout) &&
         std::ranges::none_of(layout.regions, &RegionLayout::ReservesSamples);
}

}  // namespace

RowCopies::RowCopies(const TableLayout& layout, SlotRows& rows, StepWatch& steps, size_t workers)
    : layout_(layout), rows_(rows), steps_(steps) {
  if (workers == 1 || !SuitsCopies(layout)) return;
  while (copies_.size() < workers) copies_.emplace_back(layout);
}

void RowCopies::Begin(uint32_t slots) {
  slots_ = slots;
  for (Copy& copy : copies_) copy.offered = 0;
}

bool RowCopies::IsUsed(const Copy& copy) const { return copy.offered > kOfferedPerSlot * slots_; }

bool RowCopies::AreUsed() const {
  return std::ranges::any_of(copies_, [this](const Copy& copy) { return IsUsed(copy); });
}

PacketMask RowCopies::Spilless(const PlacedUpdates& updates) const {
  const Column& regions = updates.words[kUpdateRegion];
  if (layout_.table.kind == program::TableKind::kReduce)
    return updates.pinned | AtLeast(regions, updates.count, kClosed);
  return AtLeast(regions, updates.count, kMuted).Without(updates.slotted);
}

void RowCopies::Take(int worker, PlacedUpdates& updates, Updates& aside, Records& records) {
  if (copies_.empty()) return;
  Copy& copy = copies_[worker];
  const PacketMask spilless = Spilless(updates);
  if (!IsUsed(copy)) copy.offered += spilless.Count();
  if (!IsUsed(copy)) return;
  const size_t words = slots_ * RowWords(layout_.key_words, layout_.measures);
  if (copy.words.size() < words) {
    copy.words.resize(words);
    copy.rows.Use(reinterpret_cast<std::byte*>(copy.words.data()));
  }

  const PacketMask left = PacketMask::First(updates.count).Without(spilless);
  CopyUpdates(left, UpdateWords(layout_), updates, aside);
  CopyUpdates(spilless, UpdateWords(layout_), updates, updates);
  CountInVectors(layout_, updates, copy.rows, records);
  records.large.clear();
  steps_.ForSome(updates, [&](uint32_t region, uint32_t slot) {
    if (steps_.Reaches(copy.rows, region, slot, kStepPartsHeldBack * copies_.size()))
      copy.near[slot] = region;
  });

  updates.count = 0;
  AppendUpdates(aside, updates);
  if (layout_.table.kind != program::TableKind::kDistinct) return;
  for (PacketMask* mask : {&updates.pinned, &updates.cached, &updates.slotted}) {
    const PacketMask of_left = Extract(*mask, left);
    *mask = of_left;
  }
}

void RowCopies::Gather(uint32_t slot) {
  for (Copy& copy : copies_) {
    if (IsUsed(copy)) rows_.TakeFrom(copy.rows, slot);
  }
}

void RowCopies::GatherNearSteps() {
  for (Copy& copy : copies_) {
    for (const auto& [slot, region] : copy.near) {
      Gather(slot);
      steps_.Look(region, slot);
    }
    copy.near.clear();
  }
}

void RowCopies::GatherAll() {
  GatherNearSteps();
  for (Copy& copy : copies_) {
    if (!IsUsed(copy)) continue;
    for (uint32_t slot = 0; slot < slots_; ++slot) rows_.TakeFrom(copy.rows, slot);
  }
}

}  // namespace needlepoint::emulator
