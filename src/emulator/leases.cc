#include "emulator/leases.h"

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/leases.cc"
#include <hwy/foreach_target.h>

#include "emulator/hash_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
namespace {

// A lease runs down by the records that it turns away, and not by the clock. So a key keeps its
// slot while it has more than a fifth of the slot's records, at any rate and through any gap.
// journal/leased-slots.md has the figures for other values.
constexpr uint32_t kFirstLease = 1;
constexpr uint32_t kLeaseExtension = 4;
constexpr uint32_t kLongestLease = (1 << program::kLeaseBits) - 1;

// The records that have no slot yet.
struct Applicants {
  HWY_INLINE void Append(uint64_t chosen, Vector number, Halves hash, Vector print, Vector slot) {
    const uint32_t end = count;
    StoreChosen(number, chosen, &numbers[end]);
    StoreChosen(hash.low, chosen, &lows[end]);
    StoreChosen(hash.high, chosen, &highs[end]);
    StoreChosen(print, chosen, &prints[end]);
    count = StoreChosen(slot, chosen, &tried[end]) - tried.data();
  }

  Column numbers;
  Column lows;  // Of their hashes.
  Column highs;
  Column prints;  // Their fingerprints, as a lease holds them.
  Column tried;   // The slots that they try next.
  uint32_t count = 0;
};

// Gives each record its region's own slot, and lists those that have one.
void TryOwnSlots(const Leases::Ways& ways, const Updates& updates, size_t key_words, Column& slots,
                 Applicants& applicants) {
  const uint32_t count = updates.count;
  const Cursor first(updates, 0);
  const Halves seed = HalvesOf(ways.seed);
  EndIndexes(&(first + count)[kUpdateRegion]);
  for (uint32_t i = 0; i < count; i += kLanes) {
    const uint32_t* regions = &(first + i)[kUpdateRegion];
    const Vector low = hn::Add(seed.low, Load(regions));
    const Vector carry = hn::IfThenElseZero(hn::Lt(low, seed.low), Broadcast(1));
    const Halves hash =
        HashEach({low, hn::Add(seed.high, carry)}, key_words,
                 [&](size_t w) HWY_ATTR { return Load(&(first + i)[kUpdateKey + w]); });
    const Square own = LookUpBlocks<sizeof(Leases::Own)>(ways.own, regions);
    const Vector slot = hn::Add(own[0], SpreadEach(hash.low, own[1]));
    Store(slot, &slots[i]);
    const Vector print = hn::ShiftRight<32 - program::kFingerprintBits>(hash.high);
    applicants.Append(BitsOf(hn::And(hn::Ne(own[1], Broadcast(0)), Before(count, i))), Numbered(i),
                      hash, hn::ShiftLeft<program::kLeaseBits>(print), slot);
  }
}

// Leaves in `outcomes` each one's lease, as it left it.
void TryLeases(uint32_t* leases, Applicants& applicants, Column& outcomes) {
  const size_t count = applicants.count;
  EndIndexes(&applicants.tried[count]);
  PrefetchAll(leases, applicants.tried.data(), count);
#pragma GCC unroll 4
  for (size_t i = 0; i < count; ++i) {
    uint32_t& lease = leases[applicants.tried[i]];
    const uint32_t print = applicants.prints[i];
    const uint32_t extended = std::min(lease + kLeaseExtension, print + kLongestLease);
    const uint32_t contested =
        PickIfBelow(lease & kLongestLease, 1, print + kFirstLease, lease - 1);
    outcomes[i] = lease = PickIfBelow(lease ^ print, kLongestLease + 1, extended, contested);
  }
}

}  // namespace

// No two ways have a lease in common, so all records can try one way before any tries the next.
// That leaves no branch on what a lease holds. The last way takes any key.
void ChooseSlots(const Leases::Ways& ways, const Updates& updates, size_t key_words,
                 Column& slots) {
  const uint32_t way_size = ways.shared_slots / program::kSharedWays;
  Applicants applicants;
  Column outcomes;
  TryOwnSlots(ways, updates, key_words, slots, applicants);
  for (uint32_t way = 0; applicants.count > 0 && way < ways.shared_slots; way += way_size) {
    TryLeases(ways.leases, applicants, outcomes);
    const uint32_t count = std::exchange(applicants.count, 0);
    for (uint32_t i = 0; i < count; i += kLanes) {
      const Mask refused = hn::Lt(Broadcast(kLongestLease),
                                  hn::Xor(Load(&outcomes[i]), Load(&applicants.prints[i])));
      const Halves hash = MixEach({Load(&applicants.lows[i]), Load(&applicants.highs[i])});
      applicants.Append(BitsOf(hn::And(refused, Before(count, i))), Load(&applicants.numbers[i]),
                        hash, Load(&applicants.prints[i]),
                        hn::Add(Broadcast(way), SpreadEach(hash.low, Broadcast(way_size))));
    }
#pragma GCC unroll 4
    for (uint32_t i = 0, left = applicants.count; i < left; ++i)
      slots[applicants.numbers[i]] = applicants.tried[i];
  }
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(ChooseSlots);

Leases::Leases(const TableLayout& layout)
    : shared_slots_(layout.table.shared_slots), leases_(program::SlotsOf(layout.table)) {
  uint32_t next = shared_slots_;
  for (const RegionLayout& region : layout.regions) {
    own_.push_back({region.own_slots > 0 ? next : none(), region.own_slots});
    next += region.own_slots;
  }
  own_.emplace_back();
}

void Leases::Begin(uint64_t seed, Words slots) {
  seed_ = seed;
  for (const uint32_t slot : slots) leases_[slot] = 0;
}

void Leases::Choose(const Updates& updates, size_t key_words, Column& slots) {
  if (leases_.empty()) return void(std::fill_n(slots.begin(), updates.count, none()));
  const Ways ways{own_.data(), leases_.data(), shared_slots_, seed_};
  HWY_DYNAMIC_DISPATCH(ChooseSlots)(ways, updates, key_words, slots);
}

}  // namespace needlepoint::emulator
#endif
