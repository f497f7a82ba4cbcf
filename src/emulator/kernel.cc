#include "emulator/kernel.h"

#include <algorithm>

#include "emulator/counting_kernel.h"
#include "program/resources.h"

namespace needlepoint::emulator {
namespace {

class MirrorKernel final : public Kernel {
 public:
  MirrorKernel(TableState& state, KernelScratch& scratch, std::atomic<int64_t>& payload_room)
      : state_(state),
        scratch_(scratch),
        payload_room_(payload_room),
        keeps_payloads_(program::KeepsPayloads(state.layout.table)) {}

  void Process(const PacketBatch& batch, const PacketMask& mask,
               const Classified& classified) override {
    const TableLayout& layout = state_.layout;
    const uint32_t count = Select(mask, scratch_.indexes);
    const std::unique_lock lock = state_.Lock();
    Registers& registers = state_.shared;
    const bool logs = registers.touched.Admits(count);
    for (const uint32_t i : std::span(scratch_.indexes).first(count)) {
      const std::optional<Field> routed = layout.table.route_field;
      const uint32_t index =
          layout.RegionOfClass(routed ? classified.classes[SideOf(*routed)][i] : 0);
      if (index == program::kNoRegion) continue;
      const RegionLayout& region = state_.refinement->regions()[index];
      if (logs) registers.touched.Add(region.first_slot);
      const SlotView slot(registers.slots, region.first_slot, 0, 1);
      slot.counted[0] = ++slot.totals[0];
      if (!region.ThinsOut(scratch_.draws) && registers.spill_credit[index]-- > 0 &&
          state_.meters.Pass(index, scratch_.second)) {
        Keep(batch, i, index, registers);
      }
    }
  }

 private:
  void Keep(const PacketBatch& batch, uint32_t i, uint32_t region, Registers& registers) const {
    const std::string_view payload = keeps_payloads_ ? batch.Payload(i) : std::string_view();
    const int64_t bytes = std::ssize(payload);
    if (bytes > 0 && payload_room_.fetch_sub(bytes, std::memory_order_relaxed) < bytes) return;
    registers.origins.push_back({region, scratch_.second});
    std::vector<uint32_t>& out = registers.spills;
    out.push_back(state_.refinement->regions()[region].first_slot);
    out.insert(out.end(), batch.packets[i].words.begin(), batch.packets[i].words.end());
    out.insert(out.end(),
               {static_cast<uint32_t>(state_.payloads.size()), static_cast<uint32_t>(bytes)});
    state_.payloads += payload;
  }

  TableState& state_;
  KernelScratch& scratch_;
  std::atomic<int64_t>& payload_room_;
  const bool keeps_payloads_;
};

struct Widths {
  size_t key;
  size_t tail;
};

// Takes the first of the widths that are the table's, or else the general code.
template <bool kDistinct, Widths... kCommon>
std::unique_ptr<Kernel> CountingKernelFor(TableState& state, int worker, KernelScratch& scratch) {
  const TableLayout& layout = state.layout;
  const auto sums = [](const program::Measure& measure) {
    return measure.fold == query::Fold::kSum;
  };
  std::unique_ptr<Kernel> kernel;
  const auto offer = [&]<Widths kWidths>() {
    if (layout.key_words != kWidths.key || layout.sources.size() != kWidths.key + kWidths.tail)
      return;
    kernel = std::make_unique<CountingKernel<kDistinct, kWidths.key, kWidths.tail>>(state, worker,
                                                                                    scratch);
  };
  if (std::ranges::all_of(std::span(layout.table.measures).subspan(1), sums) &&
      (kDistinct || !layout.thins)) {
    (offer.template operator()<kCommon>(), ...);
  }
  return kernel ? std::move(kernel)
                : std::make_unique<CountingKernel<kDistinct, kAnyWidth, kAnyWidth>>(state, worker,
                                                                                    scratch);
}

}  // namespace

std::unique_ptr<Kernel> Kernel::For(TableState& state, int worker, KernelScratch& scratch,
                                    std::atomic<int64_t>& payload_room) {
  switch (state.layout.table.kind) {
    case program::TableKind::kReduce:  // An address of each version, alone or with a port.
      return CountingKernelFor<false, Widths{1, 0}, Widths{1, 1}, Widths{2, 1}, Widths{4, 0},
                               Widths{4, 1}, Widths{5, 1}>(state, worker, scratch);
    case program::TableKind::kDistinct:  // Two addresses, alone or with a port.
      return CountingKernelFor<true, Widths{1, 1}, Widths{1, 2}, Widths{2, 1}, Widths{4, 4},
                               Widths{4, 5}, Widths{8, 1}>(state, worker, scratch);
    default:
      return std::make_unique<MirrorKernel>(state, scratch, payload_room);
  }
}

}  // namespace needlepoint::emulator
