// The customers' address space.
#pragma once

#include <optional>
#include <vector>

#include "packet/prefix.h"
#include "traffic/settings.h"

namespace needlepoint::traffic {

inline constexpr double kCustomerShare = 0.5;  // Of all traffic.
inline constexpr double kIpv6Share = 0.15;
inline constexpr size_t kMaxIpv4Prefixes = 8;  // Of a customer.

// A "net" is a /24, or in IPv6 a /48.
constexpr int NetLength(bool v6) { return v6 ? 48 : 24; }

struct Customer {
  double share = 0;          // Of all traffic, without that of a customer inside it.
  std::vector<Prefix> ipv4;  // In order.
  Prefix ipv6;
  std::optional<uint32_t> parent;  // The customer in whose IPv4 space this one lies.
};

// Largest first. Each has room for its share of `ipv4_nets`, as far as its prefixes allow.
std::vector<Customer> DrawCustomers(uint64_t seed, const NetworkSettings& settings,
                                    uint32_t ipv4_nets);

}  // namespace needlepoint::traffic
