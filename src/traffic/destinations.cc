#include "traffic/destinations.h"

#include <algorithm>
#include <cmath>

#include "traffic/cascade.h"
#include "traffic/hosts_inl.h"

namespace needlepoint::traffic {
namespace {

// Nets hold from 200 keys down to 9, which leaves room in each for newcomers.
constexpr double kNetSizeRatio = 0.907;

}  // namespace

Destinations::Destinations(uint64_t seed, const NetworkSettings& settings)
    : groups_((settings.destinations + kRows - 1) / kRows),
      law_(groups() * kRows, settings.rank_offset) {
  const uint32_t nets = groups() * kNetsPerGroup;
  const auto ipv6_nets = static_cast<uint32_t>(std::lround(nets * kIpv6Share));
  customers_ = DrawCustomers(seed, settings, nets - ipv6_nets);
  Random random(Key(seed, Topic::kDestinations));
  nets_.reserve(nets);
  PlaceNets(false, nets - ipv6_nets, random);
  PlaceNets(true, ipv6_nets, random);
  random.Shuffle(nets_);
  PlaceSeats(random);
  host_order_ = ClusteredOrder(8, random);
}

void Destinations::PlaceSeats(Random& random) {
  for (uint32_t net = 0; net < kNetsPerGroup; ++net) {
    const double share =
        (1 - std::pow(kNetSizeRatio, net + 1)) / (1 - std::pow(kNetSizeRatio, kNetsPerGroup));
    net_sizes_.push_back(std::lround(share * kRows) - seats_.size());
    for (uint32_t index = 0; index < net_sizes_.back(); ++index) seats_.emplace_back(net, index);
  }
  random.Shuffle(seats_);
}

void Destinations::PlaceNets(bool v6, uint32_t count, Random& random) {
  const int length = NetLength(v6);
  const size_t end = nets_.size() + count;
  const auto scatter = [&](const Prefix& space, std::span<const Prefix> taken, uint64_t wanted,
                           uint64_t owner) {
    const size_t first = nets_.size();
    wanted = std::min({wanted, end - first, FreeBlocks(space, length, taken)});
    ScatterBlocks(space, length, taken, wanted, random, nets_);
    for (size_t i = first; i < nets_.size(); ++i) nets_[i] |= owner << 1 | uint64_t{v6};
  };

  std::vector<Prefix> taken = v6 ? std::vector<Prefix>() : UnroutedPrefixes();
  for (uint32_t i = 0; i < customers_.size(); ++i) {
    const Customer& youngest = customers_[customers_.size() - 1 - i];
    const std::vector<Prefix> prefixes = Prefixes({i, v6});
    double room = 0;
    for (const Prefix& prefix : prefixes) room += FreeBlocks(prefix, length);
    const double wanted = std::max(1.0, customers_[i].share * count);
    double owed = 0.5;
    for (const Prefix& prefix : prefixes) {
      const bool holds_child = youngest.parent == i && prefix.Contains(youngest.ipv4.front());
      owed += wanted * FreeBlocks(prefix, length) / room;
      scatter(prefix, holds_child ? youngest.ipv4 : std::span<const Prefix>(), owed, i + 1);
      owed -= std::floor(owed);
      if (!v6 && !customers_[i].parent) taken.push_back(prefix);
    }
  }
  std::ranges::sort(taken);
  scatter(v6 ? *ParsePrefix("2a00::/20") : Prefix::All(false), taken, count, 0);
}

std::vector<Prefix> Destinations::Prefixes(const Scope& scope) const {
  if (!scope.customer) return {Prefix::All(scope.v6)};
  const Customer& customer = customers_[*scope.customer];
  return scope.v6 ? std::vector{customer.ipv6} : customer.ipv4;
}

Destinations::Host Destinations::HostOf(uint32_t rank) const {
  return {0, static_cast<uint32_t>(HWY_NAMESPACE::HostOf(*this, rank).First())};
}

Prefix Destinations::Address(Host host) const {
  const auto address = HWY_NAMESPACE::AddressOf(*this, std::bit_cast<uint32_t>(host));
  return WholeDestination(address).First(address.First() % 2 == 1);
}

Destinations::Host Destinations::Newcomer(uint32_t rank, Random& random) const {
  const uint32_t net = rank % groups() * kNetsPerGroup + random.Below(kNetsPerGroup);
  return {net, KeysIn(net) + random.Below(kUnusedHost - KeysIn(net))};
}

std::vector<uint32_t> Destinations::NetsIn(const Scope& scope) const {
  std::vector<uint8_t> wanted(2 * (customers_.size() + 1));  // By tag.
  for (uint32_t owner = 0; owner <= customers_.size(); ++owner) {
    const bool inside = owner > 0 && !scope.v6 && customers_[owner - 1].parent == scope.customer;
    wanted[owner << 1 | uint32_t{scope.v6}] =
        !scope.customer || owner == *scope.customer + 1 || inside;
  }
  std::vector<uint32_t> nets;
  for (uint32_t net = 0; net < nets_.size(); ++net) {
    if (wanted[nets_[net] & kTagBits] != 0) nets.push_back(net);
  }
  return nets;
}

Destinations::Census Destinations::TakeCensus(const Scope& scope, size_t at_least) const {
  Census census = {.nets = NetsIn(scope)};
  double keys = 0;
  for (const uint32_t net : census.nets) keys += KeysIn(net);
  uint32_t row = 0;
  for (; row < kRows && census.ranks.size() < at_least; ++row) {
    for (const uint32_t net : census.nets) {
      const uint32_t group = net / kNetsPerGroup;
      if (seats_[(row + (group * kGoldenRatio >> kTurnShift)) % kRows].net() != net % kNetsPerGroup)
        continue;
      census.ranks.push_back(row * groups() + group);
      census.share += law_.Share(census.ranks.back());
    }
  }
  if (const uint32_t listed = row * groups(); listed < law_.count()) {
    census.unlisted_key_share = law_.Share(listed, law_.count()) / (law_.count() - listed);
    census.share += census.unlisted_key_share * (keys - census.ranks.size());
  }
  return census;
}

}  // namespace needlepoint::traffic
