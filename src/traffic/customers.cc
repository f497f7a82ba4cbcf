#include "traffic/customers.h"

#include <algorithm>

#include "traffic/cascade.h"
#include "traffic/random.h"

namespace needlepoint::traffic {
namespace {

constexpr size_t kMaxPrefixes = 8;
constexpr int kShortestPrefix = 12;
constexpr int kShortestNestedPrefix = 16;  // So that eight always fit in a /12.
constexpr int kLongestPrefix = 22;
constexpr double kShareOffset = 5;  // Customer i has weight 1 / (i + 5).
constexpr double kRoomFactor = 3;   // Empty space lets the nets cluster.
constexpr double kLeastNets = 64;   // Room for a sweep, however small the network.

// Shortest first, which is the order that packs best.
std::vector<int> DrawLengths(double nets, int shortest, Random& random) {
  const auto draw = [&] { return shortest + random.Below(kLongestPrefix - shortest + 1); };
  std::vector<int> lengths(1 + random.Below(kMaxPrefixes));
  std::ranges::generate(lengths, draw);
  while (true) {
    std::ranges::sort(lengths);
    double room = 0;
    for (const int length : lengths) room += 1 << (NetLength(false) - length);
    if (room >= std::max(kLeastNets, kRoomFactor * nets)) return lengths;
    const auto growable = std::ranges::upper_bound(lengths, shortest);
    if (growable != lengths.end()) {
      --*growable;
    } else if (lengths.size() < kMaxPrefixes) {
      lengths.push_back(draw());
    } else {
      return lengths;
    }
  }
}

// Finds a prefix in `space` that overlaps none of `taken`, and adds it to them.
Prefix Claim(const Prefix& space, int length, std::vector<Prefix>& taken, Random& random) {
  while (true) {
    Prefix prefix = space;
    while (prefix.length < length) prefix = prefix.Half(random.Chance(0.5));
    const auto next = std::ranges::lower_bound(taken, prefix);
    if (next != taken.end() && next->Overlaps(prefix)) continue;
    if (next != taken.begin() && std::prev(next)->Overlaps(prefix)) continue;
    taken.insert(next, prefix);
    return prefix;
  }
}

}  // namespace

std::vector<Customer> DrawCustomers(uint64_t seed, uint32_t count, uint32_t nested,
                                    uint32_t ipv4_nets) {
  Random random(Key(seed, Topic::kCustomers));
  const RankLaw shares(count, kShareOffset);
  const Prefix ipv6_space = *ParsePrefix("2600::/12");
  std::vector<Prefix> taken = UnroutedPrefixes();
  std::vector<Customer> customers(count);
  for (uint32_t i = 0; i < count; ++i) {
    Customer& customer = customers[i];
    customer.share = kCustomerShare * shares.Share(i);
    customer.ipv6 = Claim(ipv6_space, 32, taken, random);
    const double nets = customer.share * ipv4_nets;
    if (i < count - nested) {
      std::vector<int> lengths = DrawLengths(nets, kShortestPrefix, random);
      if (i < nested) lengths.front() = kShortestPrefix;
      for (const int length : lengths) {
        customer.ipv4.push_back(Claim(Prefix::All(false), length, taken, random));
      }
    } else {  // The smallest lie in the largest.
      customer.parent = count - 1 - i;
      const Prefix space = std::ranges::min(customers[*customer.parent].ipv4, {}, &Prefix::length);
      for (const int length : DrawLengths(nets, kShortestNestedPrefix, random)) {
        Claim(space, length, customer.ipv4, random);
      }
    }
    std::ranges::sort(customer.ipv4);
  }
  return customers;
}

}  // namespace needlepoint::traffic
