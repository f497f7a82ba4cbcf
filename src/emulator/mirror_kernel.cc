#include "emulator/mirror_kernel.h"

#include "program/resources.h"

namespace needlepoint::emulator {
namespace {

constexpr size_t kMostWaitingMirrorBytes = 40 << 20;  // Beyond these, the worker waits.

}  // namespace

MirrorKernel::MirrorKernel(TableState& state, KernelScratch& scratch,
                           std::atomic<int64_t>& payload_room)
    : state_(state),
      scratch_(scratch),
      payload_room_(payload_room),
      keeps_payloads_(program::KeepsPayloads(state.layout.table)) {}

void MirrorKernel::Process(const PacketBatch& batch, const PacketMask& mask,
                           Classified& classified) {
  const TableLayout& layout = state_.layout;
  const std::optional<Field> routed = layout.table.route_field;
  const Column* const classes =
      routed ? &classified.ClassesFor(batch, SideOf(*routed), mask) : nullptr;
  Column& indexes = scratch_.counting.indexes;
  std::unique_lock lock(state_.mirror_mutex, std::defer_lock);
  bool has_tried = false;
  for (const uint32_t i : std::span(indexes).first(Select(mask, indexes))) {
    const SpillOrigin origin{layout.RegionOfClass(classes != nullptr ? (*classes)[i] : 0),
                             scratch_.second};
    if (origin.region == program::kNoRegion) continue;
    if (!std::exchange(has_tried, true)) {
      waiting_bytes_ < kMostWaitingMirrorBytes ? void(lock.try_lock()) : lock.lock();
      if (lock) TakeWaiting();
    }
    const std::string_view payload = keeps_payloads_ ? batch.Payload(i) : std::string_view();
    if (lock) {
      Take(batch.packets[i], origin, payload);
    } else {
      waiting_.push_back({batch.packets[i], origin, std::string(payload)});
      waiting_bytes_ += sizeof(Waiting) + payload.size();
    }
  }
}

void MirrorKernel::ApplyWaiting() {
  if (waiting_.empty()) return;
  if (const std::unique_lock lock(state_.mirror_mutex, std::try_to_lock); lock) TakeWaiting();
}

void MirrorKernel::TakeWaiting() {
  for (const Waiting& one : std::exchange(waiting_, {})) Take(one.packet, one.origin, one.payload);
  waiting_bytes_ = 0;
}

void MirrorKernel::Take(const Packet& packet, SpillOrigin origin, std::string_view payload) {
  const RegionLayout& region = state_.refinement->regions()[origin.region];
  if (state_.touched.Admits(1)) state_.touched.Add(region.first_slot);
  state_.rows.AddToOwnSlot(region.first_slot, {}, kLowestTag, std::array<uint64_t, 1>{1});
  if (region.ThinsOut(scratch_.draws) || state_.spill_credit[origin.region]-- <= 0 ||
      !state_.meters.Pass(origin.region, origin.second))
    return;
  const int64_t bytes = std::ssize(payload);
  if (bytes > 0 && payload_room_.fetch_sub(bytes, std::memory_order_relaxed) < bytes) return;
  state_.origins.push_back(origin);
  std::vector<uint32_t>& out = state_.spills;
  out.push_back(region.first_slot);
  out.insert(out.end(), packet.words.begin(), packet.words.end());
  out.insert(out.end(),
             {static_cast<uint32_t>(state_.payloads.size()), static_cast<uint32_t>(bytes)});
  state_.payloads += payload;
}

}  // namespace needlepoint::emulator
