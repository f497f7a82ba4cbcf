// The loops here avoid branches that depend on a packet: a row is written whether or not it is
// kept, and registers are updated through masks.
#include "pipeline/kernel.h"

#include <algorithm>

#include "pipeline/key.h"
#include "pipeline/limits.h"

namespace needlepoint::pipeline {
namespace {

constexpr size_t kAny = std::dynamic_extent;
constexpr uint32_t kMuted = 1U << 31;  // In an update's tag: thinned out of the spills.
constexpr uint32_t kSlotsPerStripe = 16;

constexpr uint64_t AllIf(bool condition) { return -uint64_t{condition}; }

bool IsThinnedOut(uint32_t thinning, uint64_t& draws) {
  return thinning > 1 && Spread(Mix(++draws), thinning) != 0;
}

// Lists the packets of the mask that have a region, with their regions.
uint32_t RoutePackets(const TableLayout& layout, const PacketMask& mask,
                      const Classified& classified, KernelScratch& scratch) {
  const uint32_t matched = Select(mask, scratch.packets);
  if (layout.classes == nullptr) {
    std::fill_n(scratch.regions.begin(), matched, 0);
    return matched;
  }
  const uint32_t* classes = classified.classes[SideOf(*layout.table.route_field)].data();
  const uint32_t* region_of_class = layout.region_of_class.data();
  uint32_t kept = 0;
  for (uint32_t i = 0; i < matched; ++i) {
    const uint32_t packet = scratch.packets[i];
    const uint32_t region = region_of_class[classes[packet]];
    scratch.packets[kept] = packet;
    scratch.regions[kept] = region;
    kept += region == kNoRegion ? 0 : 1;
  }
  return kept;
}

// The tail is the element, or the operands of the measures after the count. With widths other than
// kAny, those measures are sums.
template <bool kDistinct, size_t kKeyWords, size_t kTailWords>
class CountingKernel final : public Kernel {
 public:
  explicit CountingKernel(TableState& state) : state_(state), layout_(state.layout) {}

  uint32_t Prepare(const PacketBatch& batch, const PacketMask& mask, const Classified& classified,
                   KernelScratch& scratch) const override {
    const uint32_t count = Gather(batch, RoutePackets(layout_, mask, classified, scratch), scratch);
    if constexpr (!kDistinct) Locate(scratch.updates.data(), count, scratch.draws, scratch);
    return count;
  }

  // A cache serves all the cells of its region, so they cannot be in different shards.
  void Deal(const uint32_t* updates, uint32_t count,
            std::span<uint32_t*> ends_by_shard) const override {
    for (const uint32_t* update = updates; count > 0; --count, update += Stride()) {
      const uint32_t stripe =
          kDistinct ? update[kUpdateRegion] + layout_.slots : update[kUpdateSlot] / kSlotsPerStripe;
      uint32_t*& end = ends_by_shard[Spread(stripe * 0x9e3779b1U, ends_by_shard.size())];
      end = std::copy_n(update, Stride(), end);
    }
  }

  void Apply(uint32_t* updates, uint32_t count, int shard_index,
             KernelScratch& scratch) const override {
    TableState::Shard& shard = state_.shards[shard_index];
    if constexpr (kDistinct) {
      count = DropRepeats(updates, count, shard);
      Locate(updates, count, shard.draws, scratch);
    }
    const bool logs = shard.slots.Admits(count);
    for (uint32_t i = 0; i < count; ++i) {
      const uint32_t slot = updates[i * Stride() + kUpdateSlot];
      __builtin_prefetch(Row(slot), 1);
      if (logs) shard.slots.Add(slot);
    }
    for (uint32_t i = 0; i < count; ++i) Count(updates + i * Stride(), shard);
  }

 private:
  static constexpr bool kFixed = kKeyWords != kAny;
  static constexpr size_t kPairWords = kFixed ? kKeyWords + kTailWords : kAny;

  size_t KeyWords() const { return kFixed ? kKeyWords : layout_.key_words; }
  size_t PairWords() const { return kFixed ? kPairWords : layout_.sources.size(); }
  size_t Stride() const { return kUpdateKey + PairWords(); }
  size_t Measures() const { return kDistinct ? 1 : 1 + PairWords() - KeyWords(); }
  query::Fold FoldOf(size_t m) const {
    return kFixed ? query::Fold::kSum : layout_.table.measures[m].fold;
  }
  uint64_t* Row(uint32_t slot) const {
    return state_.slots + slot * SlotWords(KeyWords(), Measures());
  }
  auto KeyOf(const uint32_t* update) const {
    return std::span<const uint32_t, kKeyWords>(update + kUpdateKey, KeyWords());
  }
  uint32_t ValueOf(const uint32_t* update, size_t m) const {
    return m == 0 ? 1 : update[kUpdateKey + KeyWords() + m - 1];
  }
  // The `w`th 64 bits of an update's key.
  uint64_t KeyChunk(const uint32_t* update, size_t w) const {
    const uint32_t* words = update + kUpdateKey + 2 * w;
    return words[0] | (2 * w + 1 < KeyWords() ? uint64_t{words[1]} << 32 : 0);
  }

  // Reads the packets' operands. For kDistinct, keeps the sampled pairs, tagged with their hash.
  uint32_t Gather(const PacketBatch& batch, uint32_t count, KernelScratch& scratch) const {
    std::array<WordSource, kFixed ? kPairWords : kMaxKeyWords + kMaxMeasures> sources;
    const size_t pair_words = PairWords();
    std::copy_n(layout_.sources.begin(), pair_words, sources.begin());
    const RegionLayout* regions = layout_.regions.data();
    const uint64_t seed = state_.sample_seed;
    uint32_t* update = scratch.updates.data();
    for (uint32_t i = 0; i < count; ++i) {
      const Packet& packet = batch.packets[scratch.packets[i]];
      const bool v6 = !kFixed && (packet.words[kPresentWord] & kHasIpv6) != 0;
      const uint32_t region = scratch.regions[i];
      std::array<uint32_t, sources.size()> words;
#pragma GCC unroll 10
      for (size_t w = 0; w < pair_words; ++w) {
        update[kUpdateKey + w] = words[w] = sources[w].Read(packet, v6);
      }
      update[kUpdateRegion] = region;
      bool kept = true;
      if constexpr (kDistinct) {
        const uint64_t hash = HashWords({words.data(), PairWords()}, seed);
        update[kUpdateTag] = static_cast<uint32_t>(hash);
        kept = IsSampled(hash, regions[region].sample_shift);
      }
      update += Stride() & AllIf(kept);
    }
    return (update - scratch.updates.data()) / Stride();
  }

  // Gives each update its slot, and its fingerprint as its tag.
  void Locate(uint32_t* updates, uint32_t count, uint64_t& draws, KernelScratch& scratch) const {
    const Refinement& refinement = *state_.refinement;
    const RegionLayout* regions = refinement.regions().data();
    const uint64_t secret = layout_.secret;
    uint32_t doubtful = 0;
    for (uint32_t i = 0; i < count; ++i) {
      uint32_t* update = updates + i * Stride();
      const RegionLayout& region = regions[update[kUpdateRegion]];
      const uint64_t hash = HashKey(KeyOf(update), secret);
      update[kUpdateSlot] = region.first_slot + Spread(static_cast<uint32_t>(hash), region.cells);
      update[kUpdateTag] = std::max<uint32_t>(1, hash >> (64 - kFingerprintBits));
      scratch.hashes[i] = hash;
      scratch.doubtful[doubtful] = i;
      doubtful += refinement.MayBePinned(hash) ? 1 : 0;
    }
    for (uint32_t i = 0; refinement.Zooms() && i < count; ++i) {
      uint32_t* update = updates + i * Stride();
      update[kUpdateSlot] = refinement.CellOf(0, KeyOf(update), scratch.hashes[i]).slot;
    }
    for (const uint32_t i : std::span(scratch.doubtful).first(doubtful)) {
      uint32_t* update = updates + i * Stride();
      const uint32_t pin =
          refinement.PinOf(update[kUpdateRegion], KeyOf(update), scratch.hashes[i]);
      if (pin != kNoSlot) update[kUpdateSlot] = pin;
    }
    for (uint32_t i = 0; layout_.thins && i < count; ++i) {
      uint32_t* update = updates + i * Stride();
      const RegionLayout& region = regions[update[kUpdateRegion]];
      if (update[kUpdateSlot] < region.FirstPin() && IsThinnedOut(region.thinning, draws)) {
        update[kUpdateTag] |= kMuted;
      }
    }
  }

  bool UsesCache(const uint32_t* update, const RegionLayout& region) const {
    if (region.sets == 0 || region.thinning == 1) return region.sets > 0;
    const uint64_t hash = HashKey(KeyOf(update), layout_.secret);
    return state_.refinement->MayBePinned(hash) &&
           state_.refinement->PinOf(update[kUpdateRegion], KeyOf(update), hash) != kNoSlot;
  }

  // The first way keeps the first pair that it gets, and the second the latest other one.
  uint32_t DropRepeats(uint32_t* updates, uint32_t count, TableState::Shard& shard) const {
    const size_t way_words = 1 + PairWords();
    const bool logs = shard.sets.Admits(count);
    for (uint32_t i = 0; i < count; ++i) {
      uint32_t* update = updates + i * Stride();
      const RegionLayout& region = layout_.regions[update[kUpdateRegion]];
      const uint32_t set = region.first_set + Spread(update[kUpdateTag], region.sets);
      const bool cached = UsesCache(update, region);
      update[kUpdateSlot] = cached ? set : kNoSlot;
      update[kUpdateTag] |= 1;
      __builtin_prefetch(state_.cache + set * 2 * way_words, 1);
      if (logs && cached) shard.sets.Add(set);
    }
    uint32_t* kept = updates;
    for (const uint32_t* update = updates; count > 0; --count, update += Stride()) {
      bool is_new = true;
      if (update[kUpdateSlot] != kNoSlot) {
        const uint32_t* tagged = update + kUpdateTag;
        uint32_t* first = state_.cache + update[kUpdateSlot] * 2 * way_words;
        uint32_t* second = first + way_words;
        uint32_t first_differs = 0;
        uint32_t second_differs = 0;
#pragma GCC unroll 10
        for (size_t w = 0; w < way_words; ++w) {
          first_differs |= first[w] ^ tagged[w];
          second_differs |= second[w] ^ tagged[w];
        }
        is_new = std::min(first_differs, second_differs) != 0;
        std::copy_n(tagged, way_words,
                    first + (way_words & AllIf(std::min(first[0], first_differs) != 0)));
      }
      std::copy_n(update, Stride(), kept);
      kept += Stride() & AllIf(is_new);
    }
    return (kept - updates) / Stride();
  }

  // Spills the update, or if it takes the seat of a kReduce table, the incumbent that it ousts.
  [[gnu::noinline]] void Spill(const uint32_t* update, bool ousts, TableState::Shard& shard) const {
    if (!state_.PassMeter(update[kUpdateRegion])) return;
    std::vector<uint32_t>& out = shard.spills;
    out.push_back(update[kUpdateSlot]);
    if constexpr (kDistinct) {
      out.insert(out.end(), update + kUpdateKey, update + Stride());
      return;
    }
    const uint64_t* counted = Row(update[kUpdateSlot]) + 1 + Measures();
    for (size_t w = 0; w < KeyWords(); ++w) {
      out.push_back(ousts ? counted[Measures() + w / 2] >> w % 2 * 32 : update[kUpdateKey + w]);
    }
    for (size_t m = 0; m < Measures(); ++m) {
      const uint64_t value = ousts
                                 ? std::min(InvertIfMin(FoldOf(m), counted[m]), layout_.Ceiling(m))
                                 : ValueOf(update, m);
      out.insert(out.end(), {static_cast<uint32_t>(value), static_cast<uint32_t>(value >> 32)});
    }
  }

  // The elector sees only fingerprints, and decides only when a new key is seated. Counts go under
  // the incumbent's name only if the whole key is the same.
  [[gnu::always_inline]] void Count(const uint32_t* update, TableState::Shard& shard) const {
    uint64_t* row = Row(update[kUpdateSlot]);
    uint64_t* totals = row + 1;
    uint64_t* counted = totals + Measures();
    uint64_t* key = counted + Measures();
    const size_t chunks = (KeyWords() + 1) / 2;
    const uint64_t fingerprint = update[kUpdateTag] & ~kMuted;
    const uint64_t elected = row[0] >> 32;
    const int64_t votes = static_cast<uint32_t>(row[0]);
    const int64_t weight =
        std::max(1U, ValueOf(update, kFixed ? Measures() - 1 : layout_.voting_measure));
    const uint64_t agrees = AllIf(elected == fingerprint);
    const int64_t balance = votes - weight + (2 * weight & agrees);
    const uint64_t seats = balance >> 63;
    uint64_t differs = 0;
    for (size_t w = 0; w < chunks; ++w) differs |= key[w] ^ KeyChunk(update, w);
    const uint64_t named = seats | AllIf(differs == 0);

    const uint32_t region = update[kUpdateRegion];
    const bool spills =
        (update[kUpdateTag] < kMuted) & (kDistinct || ((differs != 0) & (elected != 0)));
    shard.spills_wanted[region] += spills;
    if (spills & state_.MeterIsOpen(region)) [[unlikely]] {
      Spill(update, seats != 0, shard);
    }

    row[0] = (elected ^ ((elected ^ fingerprint) & seats)) << 32 |
             std::min<uint64_t>((balance ^ seats) - seats, layout_.most_votes);
    for (size_t w = 0; w < chunks; ++w) key[w] ^= (key[w] ^ KeyChunk(update, w)) & seats;
    for (size_t m = 0; m < Measures(); ++m) {
      const uint64_t value = InvertIfMin(FoldOf(m), ValueOf(update, m));
      const bool adds = FoldOf(m) <= query::Fold::kSum;
      const auto fold = [adds](uint64_t a, uint64_t b) { return adds ? a + b : std::max(a, b); };
      totals[m] = fold(totals[m], value);
      counted[m] = fold(counted[m] & ~seats, value & named);
    }
  }

  TableState& state_;
  const TableLayout& layout_;
};

// Does all its work in Prepare, while the packets are at hand.
class MirrorKernel final : public Kernel {
 public:
  MirrorKernel(TableState& state, std::atomic<int64_t>& payload_room)
      : state_(state),
        payload_room_(payload_room),
        keeps_payloads_(std::ranges::any_of(state.layout.table.carried, [](Field field) {
          return Info(field).storage == Storage::kDeep;
        })) {}

  uint32_t Prepare(const PacketBatch& batch, const PacketMask& mask, const Classified& classified,
                   KernelScratch& scratch) const override {
    const uint32_t count = RoutePackets(state_.layout, mask, classified, scratch);
    const std::scoped_lock lock(state_.mirror_mutex);
    TableState::Shard& shard = state_.shards[0];
    const bool logs = shard.slots.Admits(count);
    for (uint32_t i = 0; i < count; ++i) {
      const uint32_t index = scratch.regions[i];
      const RegionLayout& region = state_.refinement->regions()[index];
      if (logs) shard.slots.Add(region.first_slot);
      uint64_t* row = state_.slots + region.first_slot * SlotWords(0, 1);
      row[2] = ++row[1];
      if (IsThinnedOut(region.thinning, shard.draws)) continue;
      ++shard.spills_wanted[index];
      if (state_.MeterIsOpen(index) && state_.PassMeter(index)) {
        Keep(batch, scratch.packets[i], region.first_slot, shard.spills);
      }
    }
    return 0;
  }

  void Deal(const uint32_t*, uint32_t, std::span<uint32_t*>) const override {}
  void Apply(uint32_t*, uint32_t, int, KernelScratch&) const override {}

 private:
  void Keep(const PacketBatch& batch, uint32_t i, uint32_t slot, std::vector<uint32_t>& out) const {
    const std::string_view payload = keeps_payloads_ ? batch.Payload(i) : std::string_view();
    const int64_t bytes = std::ssize(payload);
    if (bytes > 0 && payload_room_.fetch_sub(bytes, std::memory_order_relaxed) < bytes) return;
    out.push_back(slot);
    out.insert(out.end(), batch.packets[i].words.begin(), batch.packets[i].words.end());
    out.insert(out.end(),
               {static_cast<uint32_t>(state_.payloads.size()), static_cast<uint32_t>(bytes)});
    state_.payloads += payload;
  }

  TableState& state_;
  std::atomic<int64_t>& payload_room_;
  const bool keeps_payloads_;
};

struct Widths {
  size_t key;
  size_t tail;
};

// Takes the first of the widths that are the table's, or else the general code.
template <bool kDistinct, Widths... kCommon>
std::unique_ptr<Kernel> CountingKernelFor(TableState& state) {
  const TableLayout& layout = state.layout;
  const auto sums = [](const Measure& measure) { return measure.fold == query::Fold::kSum; };
  const auto same_for_both = [](const WordSource& from) { return from.masks[0] == from.masks[1]; };
  std::unique_ptr<Kernel> kernel;
  const auto offer = [&]<Widths kWidths>() {
    if (layout.key_words != kWidths.key || layout.sources.size() != kWidths.key + kWidths.tail)
      return;
    kernel = std::make_unique<CountingKernel<kDistinct, kWidths.key, kWidths.tail>>(state);
  };
  if (std::ranges::all_of(std::span(layout.table.measures).subspan(1), sums) &&
      std::ranges::all_of(layout.sources, same_for_both)) {
    (offer.template operator()<kCommon>(), ...);
  }
  return kernel ? std::move(kernel)
                : std::make_unique<CountingKernel<kDistinct, kAny, kAny>>(state);
}

}  // namespace

std::unique_ptr<Kernel> Kernel::For(TableState& state, std::atomic<int64_t>& payload_room) {
  switch (state.layout.table.kind) {
    case TableKind::kReduce:  // An address of each version, alone or with a port.
      return CountingKernelFor<false, Widths{1, 0}, Widths{1, 1}, Widths{2, 1}, Widths{4, 0},
                               Widths{4, 1}, Widths{5, 1}>(state);
    case TableKind::kDistinct:  // Two addresses, alone or with a port.
      return CountingKernelFor<true, Widths{1, 1}, Widths{1, 2}, Widths{2, 1}, Widths{4, 4},
                               Widths{4, 5}, Widths{8, 1}>(state);
    default:
      return std::make_unique<MirrorKernel>(state, payload_room);
  }
}

}  // namespace needlepoint::pipeline
