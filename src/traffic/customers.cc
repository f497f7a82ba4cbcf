#include "traffic/customers.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "traffic/cascade.h"
#include "traffic/random.h"

namespace needlepoint::traffic {
namespace {

constexpr int kShortestPrefix = 12;
constexpr int kShortestNestedPrefix = 16;  // So that eight always fit in a /12.
constexpr int kLongestPrefix = 22;
constexpr double kShareOffset = 5;  // Customer i has weight 1 / (i + 5).
constexpr double kRoomFactor = 3;   // Empty space lets the nets cluster.
constexpr double kLeastNets = 64;   // Room for a sweep, however small the network.

// More than this many that start from a /12 could leave no /12 free. So each doubling of their
// number makes them start one bit longer.
constexpr double kMostPrefixesFromShortest = 4'500;

int ShortestDrawn(const NetworkSettings& settings) {
  const double prefixes = settings.customer_prefixes > 0
                              ? settings.customer_prefixes - settings.customers
                              : settings.customers * (1 + kMaxIpv4Prefixes) / 2.0;
  return kShortestPrefix +
         std::ceil(std::log2(std::max(1.0, prefixes / kMostPrefixesFromShortest)));
}

// Each customer's number of IPv4 prefixes; all 0 if their total is left to chance.
std::vector<size_t> DealPrefixes(const NetworkSettings& settings, Random& random) {
  std::vector<size_t> counts(settings.customers, settings.customer_prefixes > 0 ? 1 : 0);
  for (int64_t left = settings.customer_prefixes - 2 * settings.customers; left > 0;) {
    size_t& count = counts[random.Below(counts.size())];
    if (count == kMaxIpv4Prefixes) continue;
    ++count;
    --left;
  }
  return counts;
}

// Shortest first, which is the order that packs best. They grow as far as `shortest` to hold
// `nets`.
std::vector<int> DrawLengths(double nets, size_t count, int shortest_drawn, int shortest,
                             Random& random) {
  const int from = std::max(shortest, shortest_drawn);
  const auto draw = [&] { return from + random.Below(kLongestPrefix - from + 1); };
  std::vector<int> lengths(count > 0 ? count : 1 + random.Below(kMaxIpv4Prefixes));
  std::ranges::generate(lengths, draw);
  while (true) {
    std::ranges::sort(lengths);
    double room = 0;
    for (const int length : lengths) room += 1 << (NetLength(false) - length);
    if (room >= std::max(kLeastNets, kRoomFactor * nets)) return lengths;
    const auto growable = std::ranges::upper_bound(lengths, shortest);
    if (growable != lengths.end()) {
      --*growable;
    } else if (count == 0 && lengths.size() < kMaxIpv4Prefixes) {
      lengths.push_back(draw());
    } else {
      return lengths;
    }
  }
}

// Finds a prefix in `space` that overlaps none of `taken`, and adds it to them.
Prefix Claim(const Prefix& space, int length, std::set<Prefix>& taken, Random& random) {
  while (true) {
    Prefix prefix = space;
    while (prefix.length < length) prefix = prefix.Half(random.Chance(0.5));
    const auto next = taken.lower_bound(prefix);
    if (next != taken.end() && next->Overlaps(prefix)) continue;
    if (next != taken.begin() && std::prev(next)->Overlaps(prefix)) continue;
    taken.insert(next, prefix);
    return prefix;
  }
}

}  // namespace

std::vector<Customer> DrawCustomers(uint64_t seed, const NetworkSettings& settings,
                                    uint32_t ipv4_nets) {
  const auto count = static_cast<uint32_t>(settings.customers);
  const auto nested = static_cast<uint32_t>(settings.nested_customers);
  Random random(Key(seed, Topic::kCustomers));
  const RankLaw shares(count, kShareOffset);
  const Prefix ipv6_space = *ParsePrefix("2600::/12");
  const std::vector<Prefix> unrouted = UnroutedPrefixes();
  std::set<Prefix> taken(unrouted.begin(), unrouted.end());
  const std::vector<size_t> prefixes = DealPrefixes(settings, random);
  const int shortest_drawn = ShortestDrawn(settings);
  std::vector<Customer> customers(count);
  for (uint32_t i = 0; i < count; ++i) {
    Customer& customer = customers[i];
    customer.share = kCustomerShare * shares.Share(i);
    customer.ipv6 = Claim(ipv6_space, 32, taken, random);
    const double nets = customer.share * ipv4_nets;
    if (i < count - nested) {
      std::vector<int> lengths =
          DrawLengths(nets, prefixes[i], shortest_drawn, kShortestPrefix, random);
      if (i < nested) lengths.front() = kShortestPrefix;
      for (const int length : lengths) {
        customer.ipv4.push_back(Claim(Prefix::All(false), length, taken, random));
      }
    } else {  // The smallest lie in the largest.
      customer.parent = count - 1 - i;
      const Prefix space = std::ranges::min(customers[*customer.parent].ipv4, {}, &Prefix::length);
      std::set<Prefix> own;
      for (const int length :
           DrawLengths(nets, prefixes[i], shortest_drawn, kShortestNestedPrefix, random)) {
        customer.ipv4.push_back(Claim(space, length, own, random));
      }
    }
    std::ranges::sort(customer.ipv4);
  }
  return customers;
}

}  // namespace needlepoint::traffic
