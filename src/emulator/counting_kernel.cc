#include "emulator/counting_kernel.h"

#include <algorithm>
#include <functional>

namespace needlepoint::emulator {
namespace {

// Fewer would neither fill vectors nor overlap their cache misses.
constexpr uint32_t kFewestToApply = 384;
// Large batches come only at high rates. A table's lines have left the caches by its next list, so
// a longer one saves misses, and waits no longer than a short one does on a slow switch.
constexpr uint32_t kMostInSmallBatch = 512;
constexpr uint32_t kFewestToApplyAtHighRates = 1'536;
constexpr uint32_t kFewestToTally = 128;

}  // namespace

CountingKernel::CountingKernel(TableState& state, UpdateQueue& queue, int worker,
                               KernelScratch& scratch)
    : state_(state), layout_(state.layout), queue_(queue), worker_(worker), scratch_(scratch) {
  if (RegionTallies::Suit(layout_)) {
    region_tallies_.emplace(state);
  } else if (Tallies::Suit(layout_)) {
    tallies_.emplace(state);
  }
}

void CountingKernel::Begin() {
  const bool reduces = layout_.table.kind == program::TableKind::kReduce;
  regions_.clear();
  classes_.clear();
  sets_.clear();
  for (uint32_t r = 0; const RegionLayout& region : state_.refinement->regions()) {
    regions_.push_back({region.first_slot, region.cells, region.pins,
                        r++ | (reduces && region.Credit() == 0 ? kClosed : 0)});
    sets_.push_back({region.first_set, region.sets, region.thinning, region.own_slots});
  }
  closed_regions_ = 0;
  skip_hits_.assign(state_.skip_hits.size(), 0);
}

void CountingKernel::Process(const PacketBatch& batch, const PacketMask& mask,
                             Classified& classified) {
  if (layout_.prefix_row != nullptr) state_.prefixes.Open(worker_);
  uint32_t added = 0;
  reader_.Read(batch, mask, classified, state_.sample_seed, [&](uint32_t count) -> Updates& {
    added = count;
    if (queue_.Waiting(worker_).count + count > PacketBatch::kCapacity) Apply(/*may_hold=*/true);
    return queue_.Waiting(worker_);
  });
  // A list that has no room for as many again would only go cold.
  const uint32_t fewest =
      batch.size <= kMostInSmallBatch
          ? kFewestToApply
          : std::min(kFewestToApplyAtHighRates, PacketBatch::kCapacity + 1 - added);
  if (queue_.Waiting(worker_).count >= fewest) Apply(/*may_hold=*/true);
}

void CountingKernel::ApplyWaiting() {
  if (queue_.Waiting(worker_).count > 0 || has_let_hold_) Apply(/*may_hold=*/false);
}

void CountingKernel::Apply(bool may_hold) {
  PlacedUpdates& updates = queue_.Waiting(worker_);
  reader_.Finish(state_.sample_seed, updates);
  if (!skip_hits_.empty()) DropSkipped(updates);
  if (region_tallies_) region_tallies_->Take(updates);
  if (tallies_ && updates.count >= kFewestToTally) tallies_->Take(updates);
  if (updates.count == 0 && (may_hold || !has_let_hold_)) return;
  PlaceUpdates(layout_, *state_.refinement, Places(), updates);
  if (layout_.prefix_row != nullptr) state_.prefixes.Add(updates, scratch_.counting.aside, worker_);
  Sift(layout_, sets_, scratch_.draws, updates);
  if (queue_.IsAnothers(worker_)) {
    state_.copies.Take(worker_, updates, scratch_.counting.aside, scratch_.counting.records);
    if (updates.count == 0 && (may_hold || !has_let_hold_)) return;
  }
  updates.second = scratch_.second;
  updates.may_hold = has_let_hold_ = may_hold;
  queue_.Submit(worker_, scratch_.counting);
}

void CountingKernel::Flush() {
  ApplyWaiting();
  queue_.Finish(worker_, scratch_.counting);
  if (tallies_) tallies_->Flush();
  if (region_tallies_) region_tallies_->Flush();
  std::ranges::transform(skip_hits_, state_.skip_hits, state_.skip_hits.begin(), std::plus());
  std::ranges::fill(skip_hits_, 0);
}

void CountingKernel::DropSkipped(Updates& updates) {
  const SkipList& skips = state_.refinement->skips();
  PacketMask kept = PacketMask::First(updates.count);
  std::array<uint32_t, program::kMaxKeyWords> buffer;
  const std::span element(buffer.data(), layout_.sources.size() - layout_.key_words);
  Cursor update(updates, 0);
  for (uint32_t i = 0; i < updates.count; ++i, ++update) {
    for (size_t w = 0; w < element.size(); ++w)
      element[w] = update[kUpdateKey + layout_.key_words + w];
    if (const std::optional<uint32_t> entry = skips.Find(update[kUpdateRegion], element)) {
      kept.Flip(i);
      ++skip_hits_[*entry];
    }
  }
  CopyUpdates(kept, UpdateWords(layout_), updates, updates);
}

// A region is closed only to save work, so it does no harm that a worker learns of one late.
std::span<const CellPlace> CountingKernel::Places() {
  const Words closed = state_.ClosedRegions();
  for (const uint32_t region : closed.subspan(std::exchange(closed_regions_, closed.size()))) {
    regions_[region].region |= kClosed;
    classes_.clear();
  }
  if (!layout_.places_by_class) return regions_;
  for (uint32_t c = classes_.size(); c < layout_.route_of_class.size(); ++c) {
    const uint32_t region = layout_.RegionOfClass(c);
    classes_.push_back(regions_[region == program::kNoRegion ? 0 : region]);
  }
  return classes_;
}

}  // namespace needlepoint::emulator
