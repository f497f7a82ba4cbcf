// From random bits to ranks, and from ranks to addresses, for a vector of flows at a time.
// Compiled once for each instruction set, like simd_inl.h.
#if defined(NEEDLEPOINT_TRAFFIC_HOSTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEEDLEPOINT_TRAFFIC_HOSTS_INL_H
#undef NEEDLEPOINT_TRAFFIC_HOSTS_INL_H
#else
#define NEEDLEPOINT_TRAFFIC_HOSTS_INL_H
#endif

#include "traffic/ingress.h"
#include "traffic/popularity.h"
#include "traffic/simd_inl.h"
#include "traffic/sources.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::traffic::HWY_NAMESPACE {

// Rises with `bits`. It is the same on every CPU only if the compiler fuses no multiply and add.
HWY_INLINE Numbers Draw(const RankLaw& law, Numbers bits) {
  const hn::Rebind<double, Tag> reals;
  const Numbers step = bits >> (64 - RankLaw::kStepBits);
  const auto low = hn::BitCast(reals, LookUp(law.quantiles(), step).lanes);
  const auto high = hn::BitCast(reals, LookUp(law.quantiles().subspan(1), step).lanes);
  const Numbers fraction = bits << RankLaw::kStepBits >> 11;
  const auto unit =
      hn::Mul(hn::ConvertTo(reals, hn::BitCast(Signed(), fraction.lanes)), hn::Set(reals, 0x1p-53));
  const auto rank = hn::Floor(hn::Add(low, hn::Mul(hn::Sub(high, low), unit)));
  return Low32(hn::BitCast(Tag(), hn::Add(rank, hn::Set(reals, 0x1p52))));
}

// A rank in the low half, and the switch's place among that destination's homes in the high one.
// Needs a switch with a home share.
HWY_INLINE Numbers Draw(const HomeDestinations& homes, uint32_t all_groups, Numbers bits) {
  const Divisor& own = homes.group_count();
  const uint64_t head_cells = uint64_t{HomeDestinations::kHeadRows} * own.value;
  const Numbers cell = Draw(homes.cells(), bits);
  const Mask in_head = cell < head_cells;
  const Numbers row = Choose(in_head, cell / own, cell - head_cells + HomeDestinations::kHeadRows);
  const Numbers group = Choose(in_head, cell % own, Spread(bits * kGoldenRatio >> 32, own.value));
  return LookUp(homes.groups(), group) + Times32(row, all_groups);
}

// As the bits of a Destinations::Host.
HWY_INLINE Numbers HostOf(const Destinations& destinations, Numbers rank) {
  const Divisor& groups = destinations.group_count();
  const Numbers group = rank % groups;
  const Numbers shifted_row = rank / groups + (group * kGoldenRatio >> Destinations::kTurnShift);
  return LookUp(destinations.seats(), shifted_row & (Destinations::kRows - 1)) +
         Times32(group, uint64_t{Destinations::kNetsPerGroup} * Destinations::kHostsPerNet);
}

HWY_INLINE Numbers HostOf(const Popularity& popularity, Numbers rank) {
  const Mask is_top = rank < popularity.top_hosts().size();
  return Choose(is_top, LookUp(popularity.top_hosts(), OrZero(is_top, rank)),
                HostOf(popularity.destinations(), rank));
}

// The addresses below are high words, with the lowest bit set for IPv6. The rest follows from that.

HWY_INLINE Numbers AddressOf(const Destinations& destinations, Numbers host) {
  static_assert(Destinations::kHostsPerNet == 1 << 8 && Destinations::kIpv6Bit == 1);
  const Numbers net = LookUp(destinations.nets(), host >> 8);
  const Numbers byte = LookUp(destinations.host_order(), host & 0xff) ^ (net * kGoldenRatio >> 56);
  return (net & ~Destinations::kTagBits) | Choose(IsOdd(net), byte << 8 | 1, byte << 32);
}

HWY_INLINE Numbers AddressOf(const Sources& sources, Numbers rank) {
  const Numbers block = LookUp(sources.blocks(), rank % sources.block_count());
  const Numbers host = LookUp(sources.host_order(), rank / sources.block_count()) ^
                       (block * kGoldenRatio >> (64 - Sources::kHostBits));
  return block | host << (64 - Sources::kHostBits - sources.block_length()) |
         uint64_t{sources.v6()};
}

struct Addresses {
  HWY_INLINE Prefix First(bool v6) const {
    return {v6, high.First(), low.First(), static_cast<uint8_t>(v6 ? 128 : 32)};
  }

  Numbers high;
  Numbers low;
};

HWY_INLINE Addresses WholeSource(Numbers address) {
  const Numbers high = address & ~uint64_t{1};
  return {high, OrZero(IsOdd(address), high * kGoldenRatio)};
}

HWY_INLINE Addresses WholeDestination(Numbers address) {
  const Addresses whole = WholeSource(address);
  return {whole.high, whole.low >> 48};
}

// An attack's sources: spread over the whole address space, and different for each number below
// 2^32.
HWY_INLINE Addresses BotOf(uint64_t key, bool v6, Numbers number) {
  if (v6) return {Mix(number + key) >> 4 | uint64_t{2} << 60, number + 1};
  const Numbers seed = Low32(Times32(number + key, kGoldenRatio));
  const Numbers mixed = Low32(Times32(seed ^ seed >> 15, 0x2c1b3c6d));
  return {(mixed ^ mixed >> 13) << 32, 0};
}

}  // namespace needlepoint::traffic::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
