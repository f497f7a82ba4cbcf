#include "traffic/conflicts.h"

#include <fmt/format.h>

#include <cmath>

#include "traffic/attack_packets.h"
#include "traffic/customers.h"

namespace needlepoint::traffic {
namespace {

constexpr int64_t kMaxRepeatedVictims =
    10'000'000;  // Each time that a surge comes has its own list.

std::string InNetwork(const Settings& settings) {
  const NetworkSettings& network = settings.network;
  if (2 * network.nested_customers > network.customers) {
    return "`nested_customers` may be at most half of `customers`";
  }
  if (const int64_t most = 1 + kMaxIpv4Prefixes;
      network.customer_prefixes > most * network.customers ||
      (network.customer_prefixes > 0 && network.customer_prefixes < 2 * network.customers)) {
    return fmt::format("`customer_prefixes` must be from 2 to {} times `customers`", most);
  }
  if (4 * network.rare_packets_per_second > network.packets_per_second) {
    return "`rare_packets_per_second` may be at most a quarter of `packets_per_second`";
  }
  for (const ListedQuery& query : settings.listed_queries) {
    if (query.scope.customer >= network.customers) {
      return fmt::format("query `{}` is for a customer past `customers`", query.name);
    }
  }
  if (!settings.listed_limits.empty() && network.customers == 0) {
    return "a [[limit]] needs `customers`";
  }
  for (const ListedLimit& limit : settings.listed_limits) {
    if (!LookupQueryOf(limit.kind).empty()) continue;
    return "a [[limit]] is for new_tcp_connections, udp_amplification or many_source_ddos";
  }
  return "";
}

std::string InAttacks(const Settings& settings) {
  const AttackSettings& attacks = settings.attacks;
  if (attacks.min_multiple > attacks.max_multiple) return "`min_multiple` exceeds `max_multiple`";
  if (settings.queries.count == 0 && (settings.queries.changes_per_minute > 0 ||
                                      (attacks.per_minute > 0 && settings.listed_limits.empty()))) {
    return "drawn attacks and changes need drawn queries: set `count` under [queries]";
  }
  if (const double most = (kPulseOneIn - 1.0) / kPulseOneIn;
      attacks.long_share + attacks.ramp_share > most) {
    return fmt::format("`long_share` and `ramp_share` may add up to {}, as the rest are pulses",
                       most);
  }
  if (attacks.per_minute / 60 * (settings.LongestAttackSeconds() + 3 * settings.WindowSeconds()) >=
      kMaxAttacksAtOnce) {
    return fmt::format("more than {} attacks would overlap: lower `per_minute` or `seconds`",
                       kMaxAttacksAtOnce);
  }
  return "";
}

std::string InSurge(const Settings& settings) {
  const SurgeSettings& surge = settings.surge;
  const double window = settings.WindowSeconds();
  if (!CanSurge(surge.kind)) return "a surge's `kind` must be syn_flood or udp_amplification";
  if (surge.replace_seconds > 0 &&
      (surge.prefixes < 2 || surge.replace_seconds < window ||
       surge.times * surge.windows * window > kMaxSurgeReplacements * surge.replace_seconds)) {
    return fmt::format(
        "`replace_seconds` needs two `prefixes` or more, and must be at least a window "
        "and 1/{} of the surge",
        kMaxSurgeReplacements);
  }
  if (const int64_t ipv6 = std::llround(surge.ipv6_share * surge.prefixes);
      (surge.ipv6_share > 0 && ipv6 == 0) || (surge.ipv6_share < 1 && ipv6 == surge.prefixes)) {
    return "`ipv6_share` leaves one IP version without a net: raise `prefixes`";
  }
  if (surge.times * surge.prefixes * surge.hosts > kMaxRepeatedVictims) {
    return fmt::format("`times` × `prefixes` × `hosts` may be at most {}", kMaxRepeatedVictims);
  }
  if (surge.min_gap_seconds > surge.max_gap_seconds) {
    return "`min_gap_seconds` exceeds `max_gap_seconds`";
  }
  if (surge.burst_seconds > 0 && surge.burst_seconds * kMaxBurstsPerWindow < window) {
    return fmt::format("`burst_seconds` must be at least 1/{} of a window", kMaxBurstsPerWindow);
  }
  if (surge.training_share > 0 && settings.training_windows == 0) {
    return "`training_share` needs `training_windows`";
  }
  return "";
}

std::string InRotation(const Settings& settings, const RotationSettings& rotation,
                       const std::string& table) {
  const int64_t switches = settings.SwitchesIn(rotation);
  if (2 * switches > settings.network.switches) {
    return table + " may take at most half of the switches: lower `share`";
  }
  if (switches > 0 && rotation.seconds < settings.WindowSeconds()) {
    return table + " must last a window or more: raise `seconds`";
  }
  return "";
}

std::string InOutages(const Settings& settings) {
  return InRotation(settings, settings.outages, "[outages]");
}

std::string InSlowSwitches(const Settings& settings) {
  if (settings.SwitchesIn(settings.slow) > 0 &&
      settings.slow_delay_seconds > settings.WindowSeconds()) {
    return "[slow_switches] may be at most a window late: lower `delay_seconds`";
  }
  return InRotation(settings, settings.slow, "[slow_switches]");
}

}  // namespace

std::string FindConflict(const Settings& settings) {
  for (const auto find : {InNetwork, InAttacks, InSurge, InOutages, InSlowSwitches}) {
    if (std::string conflict = find(settings); !conflict.empty()) return conflict;
  }
  return "";
}

}  // namespace needlepoint::traffic
