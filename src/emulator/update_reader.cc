#include "emulator/update_reader.h"

#include <algorithm>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/update_reader.cc"
#include <hwy/foreach_target.h>

#include "emulator/hash_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
namespace {

// From this many packets on, a pass over a whole column is quicker than fetching each one's word.
uint32_t FewestForColumns(const PacketBatch& batch) { return batch.size * 5 / 2 / kLanes + kLanes; }

constexpr uint32_t kMostToReadOneByOne = 5;

HWY_INLINE Vector Cut(Vector words, const WordSource& source, Vector mask) {
  return hn::Max(hn::And(hn::ShiftRightSame(words, source.shift), mask),
                 Broadcast(source.constant));
}

// By the high half of a pair's hash.
HWY_INLINE Mask IsSampled(Vector high, Vector route) {
  const Vector highest = hn::Shr(Broadcast(~0U), hn::ShiftRight<program::kRegionBits>(route));
  return hn::Not(hn::Lt(highest, high));
}

// Leaves the high half of each packet's hash in `highs`, and returns those that may be sampled.
template <size_t kWords>
PacketMask MayBeSampled(const UpdateReader& reader, uint32_t size, const Classified& classified,
                        uint64_t seed, Column& highs) {
  const WordSource* const sources = reader.layout.sources.data();
  const size_t words = kWords == 0 ? reader.layout.sources.size() : kWords;
  const Halves first = HalvesOf(seed);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const auto word = [&](size_t w) HWY_ATTR {
      const WordSource& source = sources[w];
      return Cut(Load(&classified.columns[source.word][i]), source, Broadcast(source.masks[0]));
    };
    Store(HashEach(first, words, word).high, &highs[i]);
  }
  const auto sampled_at = [&](uint32_t shift) HWY_ATTR {
    const Vector highest = Broadcast(~0U >> shift);
    return Where(size, [&](uint32_t i)
                           HWY_ATTR { return hn::Eq(hn::Max(Load(&highs[i]), highest), highest); });
  };
  const PacketMask densest = sampled_at(reader.least_shift);
  if (reader.least_broad_shift == reader.least_shift) return densest;
  return (densest & classified.narrow) | sampled_at(reader.least_broad_shift);
}

// The packets that have a region, and their routes.
struct Routed {
  Column routes;
  Column packets;  // Unless the mask has them.
  uint32_t count = 0;
};

// Takes the others out of the mask.
void RouteColumn(const TableLayout& layout, const Column* classes, uint32_t size, PacketMask& mask,
                 Routed& routed) {
  Column& routes = routed.routes;
  const uint32_t matched = routed.count;
  if (classes == nullptr) {
    for (uint32_t i = 0; i < matched; i += kLanes)
      Store(Broadcast(layout.route_of_class[0]), &routes[i]);
    return;
  }
  Squeeze(*classes, mask, size, routes.data());
  EndIndexes(&routes[matched]);
  LookUp(layout.route_of_class.data(), routes.data(), matched, routes.data());
  const PacketMask kept = Where(matched, [&](uint32_t i) HWY_ATTR {
    return hn::Ne(Load(&routes[i]), Broadcast(program::kNoRegion));
  });
  routed.count = kept.Count();
  if (routed.count == matched) return;
  Squeeze(routes, kept, matched, routes.data());
  const PacketMask with_region = DepositBits(kept, mask);
  mask = with_region;
}

// With `highs`, it also drops those that their region does not sample.
HWY_INLINE void RouteEach(const TableLayout& layout, const Column* classes, const Column* highs,
                          const PacketMask& mask, Routed& routed) {
  uint32_t* const packets = routed.packets.data();
  uint32_t* const routes = routed.routes.data();
  const uint32_t matched = ListBits(mask, routed.packets);
  EndIndexes(packets + matched);
  if (classes == nullptr) {
    std::fill_n(routes, matched, layout.route_of_class[0]);
  } else {
    LookUp(classes->data(), packets, matched, routes);
    EndIndexes(routes + matched);
    LookUp(layout.route_of_class.data(), routes, matched, routes);
  }
  Column own_highs;
  if (highs != nullptr) LookUp(highs->data(), packets, matched, own_highs.data());
  uint32_t kept = 0;
  for (uint32_t i = 0; i < matched; i += kLanes) {
    const Vector route = Load(routes + i);
    Mask keeps = hn::And(hn::Ne(route, Broadcast(program::kNoRegion)), Before(matched, i));
    if (highs != nullptr) keeps = hn::And(keeps, IsSampled(Load(&own_highs[i]), route));
    StoreChosen(Load(packets + i), BitsOf(keeps), packets + kept);
    kept = StoreChosen(route, BitsOf(keeps), routes + kept) - routes;
  }
  routed.count = kept;
}

HWY_INLINE void CopyBlocks(const UpdateReader& reader, const PacketBatch& batch, Routed& routed,
                           Cursor to) {
  for (const auto [first_word, columns] : reader.blocks) {
    const uint32_t* const first = &batch.packets[0].words[first_word];
    for (uint32_t i = 0; i < routed.count; i += kLanes) {
      const Square words = LookUpBlocks<sizeof(Packet)>(first, &routed.packets[i]);
#pragma GCC unroll 4
      for (uint32_t w = 0; w < kBlockWords; ++w) Store(words[w], &(to + i)[columns[w]]);
    }
  }
}

HWY_INLINE void ReadOneByOne(const UpdateReader& reader, const PacketBatch& batch,
                             const PacketMask& mask, const Column* classes,
                             const UpdateReader::RoomFor& room_for) {
  ForEachBit(mask, [&](uint32_t i) {
    uint32_t route = classes == nullptr ? 0 : (*classes)[i];
    if (!reader.layout.places_by_class) route = reader.layout.route_of_class[route];
    if (route == program::kNoRegion) return;
    Updates& updates = room_for(1);
    const Cursor to(updates, updates.count++);
    to[kUpdateRegion] = route;
    for (const auto [word, column] : reader.words) to[column] = batch.packets[i].words[word];
  });
}

// Also cuts routes down to their regions.
void Sample(const TableLayout& layout, uint64_t seed, Updates& updates) {
  const Cursor first(updates, 0);
  const size_t pair_words = layout.sources.size();
  const PacketMask kept = Where(updates.count, [&](uint32_t i) HWY_ATTR {
    const Cursor update = first + i;
    const Halves hash = HashEach(HalvesOf(seed), pair_words,
                                 [&](size_t w) HWY_ATTR { return Load(&update[kUpdateKey + w]); });
    Store(hash.low, &update[kUpdateKey + pair_words]);
    const Vector route = Load(&update[kUpdateRegion]);
    Store(hn::And(route, Broadcast((1U << program::kRegionBits) - 1)), &update[kUpdateRegion]);
    return IsSampled(hash.high, route);
  });
  emulator::CopyUpdates(kept, UpdateWords(layout), updates, updates);
}

}  // namespace

void ReadUpdates(const UpdateReader& reader, const PacketBatch& batch, const PacketMask& matches,
                 Classified& classified, uint64_t seed, const UpdateReader::RoomFor& room_for) {
  const TableLayout& layout = reader.layout;
  PacketMask mask = matches;
  Routed routed;
  routed.count = mask.Count();
  Column highs;
  const bool hashes = reader.samples_first && routed.count >= FewestForColumns(batch);
  if (hashes) {
    const auto may_be_sampled = layout.sources.size() == 2 ? MayBeSampled<2> : MayBeSampled<0>;
    mask = mask & may_be_sampled(reader, batch.size, classified, seed, highs);
  }
  const Column* const classes =
      reader.side ? &classified.ClassesFor(batch, *reader.side, mask) : nullptr;
  if (routed.count <= kMostToReadOneByOne)
    return ReadOneByOne(reader, batch, mask, classes, room_for);
  const bool lists = hashes || routed.count < FewestForColumns(batch);
  if (layout.places_by_class) {
    if (lists || !reader.in_columns) ListBits(mask, routed.packets);
  } else if (lists) {
    RouteEach(layout, classes, hashes ? &highs : nullptr, mask, routed);
  } else {
    RouteColumn(layout, classes, batch.size, mask, routed);
    if (!reader.in_columns || routed.count < FewestForColumns(batch))
      ListBits(mask, routed.packets);
  }
  const uint32_t count = routed.count;
  if (count == 0) return;
  const bool squeezes = !lists && reader.in_columns && count >= FewestForColumns(batch);
  Updates& updates = room_for(count);
  const Cursor to(updates, std::exchange(updates.count, updates.count + count));
  std::array<ColumnMove, kMostUpdateWords> moves;
  size_t moved = 0;
  if (!squeezes) EndIndexes(&routed.packets[count]);
  if (!layout.places_by_class) {
    for (uint32_t i = 0; i < count; i += kLanes)
      Store(Load(&routed.routes[i]), &(to + i)[kUpdateRegion]);
  } else if (squeezes) {
    moves[moved++] = {classes->data(), &to[kUpdateRegion]};
  } else {
    LookUp(classes->data(), routed.packets.data(), count, &to[kUpdateRegion]);
  }
  if (!squeezes) return CopyBlocks(reader, batch, routed, to);
  for (const auto [word, column] : reader.words)
    moves[moved++] = {classified.columns[word].data(), &to[column]};
  Squeeze({moves.data(), moved}, mask, batch.size);
}

// Sources that share a word find it in the column of the first, so that one is cut last.
void FinishUpdates(const UpdateReader& reader, uint64_t seed, Updates& updates) {
  const TableLayout& layout = reader.layout;
  const uint32_t count = updates.count;
  const Cursor first(updates, 0);
  for (size_t w = layout.sources.size(); w-- > 0;) {
    const WordSource source = layout.sources[w];
    const size_t from = reader.column_of_source[w];
    const auto [v4_mask, v6_mask] = source.masks;
    if (from == kUpdateKey + w && (v4_mask & v6_mask) == ~0U && source.constant == 0) continue;
    for (uint32_t i = 0; i < count; i += kLanes) {
      const Cursor update = first + i;
      const Mask is_v6 = hn::TestBit(Load(&update[kUpdateSlot]), Broadcast(kHasIpv6));
      const Vector mask = hn::IfThenElse(is_v6, Broadcast(v6_mask), Broadcast(v4_mask));
      Store(Cut(Load(&update[from]), source, mask), &update[kUpdateKey + w]);
    }
  }
  if (layout.table.kind == program::TableKind::kDistinct) Sample(layout, seed, updates);
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(ReadUpdates);
HWY_EXPORT(FinishUpdates);

UpdateReader::UpdateReader(const TableLayout& layout) : layout(layout) {
  const auto pick = [&](uint8_t word, uint8_t column) {
    if (const auto known = std::ranges::find(words, word, &PickedWord::word); known != words.end())
      return known->column;
    words.push_back({word, column});
    in_columns &= HasColumn(word);
    const uint8_t first = word - word % 4;
    auto block = std::ranges::find(blocks, first, &PickedBlock::first_word);
    if (block == blocks.end())
      block = blocks.insert(block, {first, {kUpdateTag, kUpdateTag, kUpdateTag, kUpdateTag}});
    return block->columns[word % 4] = column;
  };
  const bool needs_version = std::ranges::any_of(
      layout.sources, [](const WordSource& source) { return source.masks[0] != source.masks[1]; });
  if (needs_version) pick(kPresentWord, kUpdateSlot);
  for (const WordSource& source : layout.sources) {
    const uint8_t own = kUpdateKey + column_of_source.size();
    column_of_source.push_back(source.masks == std::array{0U, 0U} ? own : pick(source.word, own));
  }

  for (const RegionLayout& region : layout.regions)
    least_shift = std::min(least_shift, region.sample_shift);
  const std::optional<Field> routed = layout.table.route_field;
  if (routed) side = SideOf(*routed);
  if (side != kNarrowSide) least_broad_shift = least_shift;
  for (const program::Route& route : layout.table.routes) {
    if (route.region != program::kNoRegion && IsBroadFor(*routed, route.prefix))
      least_broad_shift = std::min(least_broad_shift, layout.regions[route.region].sample_shift);
  }
  samples_first =
      layout.thinnest_shift > 0 && least_broad_shift > 0 && in_columns && !needs_version;
}

void UpdateReader::Read(const PacketBatch& batch, const PacketMask& mask, Classified& classified,
                        uint64_t seed, RoomFor room_for) const {
  HWY_DYNAMIC_DISPATCH(ReadUpdates)(*this, batch, mask, classified, seed, room_for);
}

void UpdateReader::Finish(uint64_t seed, Updates& updates) const {
  HWY_DYNAMIC_DISPATCH(FinishUpdates)(*this, seed, updates);
}

}  // namespace needlepoint::emulator
#endif
