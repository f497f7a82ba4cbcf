#include "pipeline/updates.h"

#include <algorithm>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pipeline/updates.cc"
#include <hwy/foreach_target.h>

#include "pipeline/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::pipeline::HWY_NAMESPACE {
namespace {

// Hashes are 64 bits wide, so they take half as many updates at a time.
using WideTag = hn::CappedTag<uint64_t, 8>;
using NarrowTag = hn::Rebind<uint32_t, WideTag>;
using Wide = hn::Vec<WideTag>;
constexpr uint32_t kWideLanes = hn::MaxLanes(WideTag());

// From this many packets on, squeezing a whole column is quicker than fetching each packet's word.
constexpr uint32_t kFewestToSqueeze = PacketBatch::kCapacity / 5;

constexpr uint32_t kShareToCopyOneByOne = 2 * kLanes;

HWY_INLINE Wide Widen(uint64_t value) { return hn::Set(WideTag(), value); }
HWY_INLINE Wide LoadWide(const uint32_t* from) {
  return hn::PromoteTo(WideTag(), hn::LoadU(NarrowTag(), from));
}
HWY_INLINE void StoreLow(Wide wide, uint32_t* to) {
  hn::StoreU(hn::TruncateTo(NarrowTag(), wide), NarrowTag(), to);
}
HWY_INLINE Wide GatherWide(const uint64_t* table, Wide indexes) {
  return hn::GatherIndex(WideTag(), table, hn::BitCast(hn::RebindToSigned<WideTag>(), indexes));
}

// HashWords, for the updates from `i` on.
HWY_INLINE Wide Hash(const Column* words, size_t count, uint32_t i, uint64_t seed) {
  Wide hash = Widen(seed);
  for (size_t w = 0; w < count; w += 2) {
    hash = hn::Xor(hash, LoadWide(&words[w][i]));
    if (w + 1 < count) hash = hn::Xor(hash, hn::ShiftLeft<32>(LoadWide(&words[w + 1][i])));
    hash = hn::Mul(hn::Xor(hash, hn::ShiftRight<32>(hash)), Widen(kMixMultiplier));
    hash = hn::Mul(hn::Xor(hash, hn::ShiftRight<32>(hash)), Widen(kMixMultiplier));
    hash = hn::Xor(hash, hn::ShiftRight<32>(hash));
  }
  return hash;
}

uint32_t CountBits(const PacketMask& mask) {
  uint32_t count = 0;
  for (const uint64_t bits : mask.words) count += std::popcount(bits);
  return count;
}

// A bit for each of `count` updates. `passes` takes the index of a vector's first.
HWY_INLINE PacketMask Where(uint32_t count, auto passes) {
  PacketMask mask;
  for (uint32_t first = 0; first < count; first += 64) {
    const uint32_t size = std::min(64U, count - first);
    uint64_t bits = 0;
    for (uint32_t i = 0; i < size; i += kLanes) bits |= BitsOf(passes(first + i)) << i;
    mask.words[first / 64] = bits & (~0ULL >> (64 - size));
  }
  return mask;
}

// Lanes past the end are looked up with the rest, so they must be valid indexes.
HWY_INLINE void EndIndexes(Column& column, uint32_t count) { Store(Broadcast(0), &column[count]); }

// Keeps the words that the mask chooses among the first `size`. Can work in place.
void Squeeze(const Column& from, const PacketMask& mask, uint32_t size, uint32_t* out) {
  for (uint32_t first = 0; first < size; first += 64) {
    const uint64_t bits = mask.words[first / 64];
#pragma GCC unroll 8
    for (uint32_t i = 0; i < 64; i += kLanes)
      out = StoreChosen(Load(&from[first + i]), bits >> i, out);
  }
}

// Can work in place.
void CopyChosen(const PacketMask& chosen, size_t words, const Updates& from, Updates& to) {
  const uint32_t size = from.count;
  const uint32_t count = to.count = CountBits(chosen);
  if (count == 0 || (count == size && &from == &to)) return;
  if (count > size / kShareToCopyOneByOne) {
    for (size_t w = 0; w < words; ++w) Squeeze(from.words[w], chosen, size, to.words[w].data());
    return;
  }
  Column indexes;
  pipeline::Select(chosen, indexes);
  for (uint32_t i = 0; i < count; ++i) {
    for (size_t w = 0; w < words; ++w) to.words[w][i] = from.words[w][indexes[i]];
  }
}

// Reads words of the packets that a mask chooses.
class Picker {
 public:
  Picker(const PacketBatch& batch, const PacketMask& mask, const Columns& columns, Column& scratch)
      : batch_(batch),
        mask_(mask),
        columns_(columns),
        selection_(scratch),
        count_(CountBits(mask)) {}

  uint32_t count() const { return count_; }

  // Goes on with some of the packets, by their places among those picked so far.
  void Narrow(const PacketMask& kept) {
    List();
    Squeeze(selection_, kept, count_, selection_.data());
    count_ = CountBits(kept);
    EndIndexes(selection_, count_);
    narrowed_ = true;
  }

  void FromColumn(const Column& from, Column& to) {
    if (count_ >= kFewestToSqueeze && !narrowed_)
      return Squeeze(from, mask_, batch_.size, to.data());
    Fetch(from.data(), 0, to);
  }

  void Clear() { count_ = 0; }

  void FromPackets(uint32_t word, Column& to) {
    if (HasColumn(word)) return FromColumn(columns_[word], to);
    Fetch(&batch_.packets[0].words[word], std::countr_zero<uint32_t>(kPacketWords), to);
  }

 private:
  void List() {
    if (!std::exchange(listed_, true)) EndIndexes(selection_, pipeline::Select(mask_, selection_));
  }

  void Fetch(const uint32_t* words, int stride_shift, Column& to) {
    List();
    for (uint32_t i = 0; i < count_; i += kLanes) {
      Store(Gather(words, hn::ShiftLeftSame(Load(&selection_[i]), stride_shift)), &to[i]);
    }
  }

  const PacketBatch& batch_;
  const PacketMask& mask_;
  const Columns& columns_;
  Column& selection_;
  uint32_t count_;
  bool listed_ = false;
  bool narrowed_ = false;
};

void ReadOperand(const WordSource& source, Picker& picker, Column& scratch, Column& to) {
  picker.FromPackets(source.word, to);
  const auto [v4_mask, v6_mask] = source.masks;
  if ((v4_mask & v6_mask) == ~0U) return;
  if (v4_mask != v6_mask) picker.FromPackets(kPresentWord, scratch);
  for (uint32_t i = 0; i < picker.count(); i += kLanes) {
    const Mask is_v6 = hn::TestBit(Load(&scratch[i]), Broadcast(kHasIpv6));
    const Vector kept = hn::IfThenElse(is_v6, Broadcast(v6_mask), Broadcast(v4_mask));
    const Vector field = hn::And(hn::ShiftRightSame(Load(&to[i]), source.shift), kept);
    Store(hn::Or(field, Broadcast(source.constant)), &to[i]);
  }
}

// Sets each packet's entry of route_of_class, and drops those that have no region.
void Route(const TableLayout& layout, const Classified& classified, Picker& picker,
           Column& routes) {
  const uint32_t count = picker.count();
  const uint32_t* route_of_class = layout.route_of_class.data();
  if (layout.classes == nullptr) {
    std::fill_n(routes.begin(), count, route_of_class[0]);
    return;
  }
  picker.FromColumn(classified.classes[SideOf(*layout.table.route_field)], routes);
  EndIndexes(routes, count);
  for (uint32_t i = 0; i < count; i += kLanes)
    Store(Gather(route_of_class, Load(&routes[i])), &routes[i]);
  const PacketMask kept = Where(
      count, [&](uint32_t i) HWY_ATTR { return hn::Ne(Load(&routes[i]), Broadcast(kNoRegion)); });
  const uint32_t left = CountBits(kept);
  if (left == count) return;
  if (left == 0) return picker.Clear();
  picker.Narrow(kept);
  Squeeze(routes, kept, count, routes.data());
}

// Also cuts routes down to their regions.
void Sample(size_t pair_words, uint64_t seed, Updates& updates) {
  Column* words = updates.words.data();
  Column& high_halves = words[kUpdateSlot];
  const uint32_t count = updates.count;
  for (uint32_t i = 0; i < count; i += kWideLanes) {
    const Wide hash = Hash(words + kUpdateKey, pair_words, i, seed);
    StoreLow(hash, &words[kUpdateTag][i]);
    StoreLow(hn::ShiftRight<32>(hash), &high_halves[i]);
  }
  const PacketMask kept = Where(count, [&](uint32_t i) HWY_ATTR {
    const Vector route = Load(&words[kUpdateRegion][i]);
    Store(hn::And(route, Broadcast((1U << kRegionBits) - 1)), &words[kUpdateRegion][i]);
    const Vector highest = hn::Shr(Broadcast(~0U), hn::ShiftRight<kRegionBits>(route));
    return hn::Not(hn::Lt(highest, Load(&high_halves[i])));
  });
  CopyChosen(kept, kUpdateKey + pair_words, updates, updates);
}

}  // namespace

void ReadUpdates(const TableLayout& layout, uint64_t sample_seed, const PacketBatch& batch,
                 const PacketMask& mask, const Classified& classified, Updates& updates) {
  Column* words = updates.words.data();
  // Until they are filled, the columns of tags and slots serve as scratch.
  Picker picker(batch, mask, classified.columns, words[kUpdateTag]);
  Route(layout, classified, picker, words[kUpdateRegion]);
  updates.count = picker.count();
  if (updates.count == 0) return;
  const size_t operands = layout.sources.size();
  for (size_t w = 0; w < operands; ++w) {
    ReadOperand(layout.sources[w], picker, words[kUpdateSlot], words[kUpdateKey + w]);
  }
  if (layout.table.kind == TableKind::kDistinct) Sample(operands, sample_seed, updates);
}

uint32_t HashUpdates(const TableLayout& layout, const Refinement& refinement, Updates& updates,
                     Column& maybe_pinned) {
  Column* words = updates.words.data();
  const uint32_t count = updates.count;
  const uint64_t* cell_ranges = refinement.cell_ranges().data();
  const size_t key_words = layout.key_words;
  const uint64_t secret = layout.secret;
  EndIndexes(words[kUpdateRegion], count);
  for (uint32_t i = 0; i < count; i += kWideLanes) {
    const Wide hash = Hash(words + kUpdateKey, key_words, i, secret);
    const Wide range = GatherWide(cell_ranges, LoadWide(&words[kUpdateRegion][i]));
    const Wide spread = hn::Mul(hn::And(hash, Widen(~0U)), hn::ShiftRight<32>(range));
    StoreLow(hn::Add(range, hn::ShiftRight<32>(spread)), &words[kUpdateSlot][i]);
    StoreLow(hn::ShiftRight<32>(hash), &words[kUpdateTag][i]);
  }
  const std::span<const uint32_t> filter = refinement.pin_filter();
  const Vector last_word = Broadcast(filter.size() - 1);
  uint32_t* out = maybe_pinned.data();
  for (uint32_t i = 0; i < count; i += kLanes) {
    const Vector tag = hn::Max(Load(&words[kUpdateTag][i]), Broadcast(kLowestTag));
    Store(tag, &words[kUpdateTag][i]);
    const Vector bits = Gather(filter.data(), hn::And(hn::ShiftRight<5>(tag), last_word));
    const Mask listed = hn::TestBit(hn::Shr(bits, hn::And(tag, Broadcast(31))), Broadcast(1));
    out = StoreChosen(hn::Iota(Tag(), i),
                      BitsOf(hn::And(listed, hn::FirstN(Tag(), std::min(kLanes, count - i)))), out);
  }
  return out - maybe_pinned.data();
}

void KeepUpdates(const PacketMask& kept, size_t words, Updates& updates) {
  CopyChosen(kept, words, updates, updates);
}

void SetAside(Words limits, size_t words, Updates& updates, Updates& aside) {
  Column& regions = updates.words[kUpdateRegion];
  EndIndexes(regions, updates.count);
  const PacketMask below = Where(updates.count, [&](uint32_t i) HWY_ATTR {
    const Vector limit = Gather(limits.data(), hn::AndNot(Broadcast(kMuted), Load(&regions[i])));
    return hn::Lt(Load(&updates.words[kUpdateSlot][i]), limit);
  });
  CopyChosen(below, words, updates, aside);
  PacketMask others = PacketMask::First(updates.count);
  for (uint32_t w = 0; w < PacketMask::kWords; ++w) others.words[w] ^= below.words[w];
  CopyChosen(others, words, updates, updates);
}

void AppendUpdates(const Updates& from, Updates& to) {
  const uint32_t count = from.count;
  const uint32_t end = std::exchange(to.count, to.count + count);
  const Column* column = from.words.data();
  for (Column& longer : to.words) {
    for (uint32_t i = 0; i < count; i += kLanes) Store(Load(&(*column)[i]), &longer[end + i]);
    ++column;
  }
}

}  // namespace needlepoint::pipeline::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::pipeline {

HWY_EXPORT(ReadUpdates);
HWY_EXPORT(HashUpdates);
HWY_EXPORT(KeepUpdates);
HWY_EXPORT(SetAside);
HWY_EXPORT(AppendUpdates);

void ReadUpdates(const TableLayout& layout, uint64_t sample_seed, const PacketBatch& batch,
                 const PacketMask& mask, const Classified& classified, Updates& updates) {
  HWY_DYNAMIC_DISPATCH(ReadUpdates)(layout, sample_seed, batch, mask, classified, updates);
}

uint32_t HashUpdates(const TableLayout& layout, const Refinement& refinement, Updates& updates,
                     Column& maybe_pinned) {
  return HWY_DYNAMIC_DISPATCH(HashUpdates)(layout, refinement, updates, maybe_pinned);
}

void KeepUpdates(const PacketMask& kept, size_t words, Updates& updates) {
  HWY_DYNAMIC_DISPATCH(KeepUpdates)(kept, words, updates);
}

void SetAside(Words limits, size_t words, Updates& updates, Updates& aside) {
  HWY_DYNAMIC_DISPATCH(SetAside)(limits, words, updates, aside);
}

void AppendUpdates(const Updates& from, Updates& to) {
  HWY_DYNAMIC_DISPATCH(AppendUpdates)(from, to);
}

}  // namespace needlepoint::pipeline
#endif
