#include "program/direct_routes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>

namespace needlepoint::program {
namespace {

// Up to this part of a stage's ternary entries, a list is not worth the tables of another lookup.
constexpr int64_t kShortListDivisor = 6;
// The lookup leaves this part of a stage's tables, and of its ternary entries, to fields' lookups.
constexpr int64_t kTablesLeftDivisor = 3;
constexpr int64_t kTernaryLeftDivisor = 2;

using RouteLength = std::pair<bool, uint8_t>;  // With the IP version.
using Prefixes = absl::flat_hash_set<Prefix>;

RouteLength RouteLengthOf(const Prefix& prefix) { return {prefix.v6, prefix.length}; }

// The commonest lengths with their prefixes' number, the longest first, and as few as will do.
std::map<RouteLength, int64_t, std::greater<>> ExactLengths(const Prefixes& prefixes,
                                                            const SwitchLimits& limits) {
  std::map<RouteLength, int64_t> counts;
  for (const Prefix& prefix : prefixes) ++counts[RouteLengthOf(prefix)];
  std::vector<std::pair<RouteLength, int64_t>> by_count(counts.begin(), counts.end());
  std::ranges::stable_sort(by_count, std::greater(), &std::pair<RouteLength, int64_t>::second);
  const int64_t most = limits.tables_per_stage - limits.tables_per_stage / kTablesLeftDivisor - 1;
  std::map<RouteLength, int64_t, std::greater<>> exact;
  int64_t rest = std::ssize(prefixes);
  for (const auto& [length, count] : by_count) {
    if (rest <= limits.ternary_entries_per_stage / kTernaryLeftDivisor || std::ssize(exact) >= most)
      break;
    exact.emplace(length, count);
    rest -= count;
  }
  return exact;
}

std::vector<Lookup> LookupsFor(const Prefixes& prefixes, const SwitchLimits& limits) {
  auto exact = ExactLengths(prefixes, limits);
  // The ternary lookup comes last, so a prefix that holds one of its entries must be in it too.
  Prefixes ternary;
  for (const Prefix& prefix : prefixes) {
    if (exact.contains(RouteLengthOf(prefix))) continue;
    ternary.insert(prefix);
    for (auto& [length, count] : exact) {
      const Prefix around = prefix.Truncated(length.second);
      if (RouteLengthOf(around) == length && prefixes.contains(around) &&
          ternary.insert(around).second)
        --count;
    }
  }
  std::vector<Lookup> lookups;
  for (const auto& [length, count] : exact) {
    if (count > 0) lookups.push_back({.exact_entries = count});
  }
  if (!ternary.empty()) lookups.push_back({.ternary_entries = std::ssize(ternary)});
  return lookups;
}

// Of the widest entry. A table takes bits only in the entries of the IP versions that it routes.
int64_t ActionBits(const Program& program) {
  std::map<std::pair<Word, uint32_t>, int64_t> bits;
  int64_t most = 0;
  for (const Table& table : program.tables) {
    if (!HasDirectRoutes(table)) continue;
    for (const uint32_t version : {kHasIpv4, kHasIpv6}) {
      if ((Info(*table.route_field).present & version) == 0) continue;
      // One more value says that it has no region.
      const auto own = static_cast<int64_t>(std::bit_width(table.regions.size()));
      most = std::max(most, bits[{AddressOfRoutes(table), version}] += own);
    }
  }
  return most;
}

}  // namespace

std::map<Word, std::vector<Lookup>> DirectRouteLookups(const Program& program,
                                                       const SwitchLimits& limits) {
  std::map<Word, Prefixes> by_address;
  for (const Table& table : program.tables) {
    if (!HasDirectRoutes(table)) continue;
    Prefixes& prefixes = by_address[AddressOfRoutes(table)];
    prefixes.reserve(table.routes.size());
    for (const Route& route : table.routes) prefixes.insert(route.prefix);
  }
  std::map<Word, std::vector<Lookup>> lookups;
  for (const auto& [address, prefixes] : by_address)
    lookups[address] = LookupsFor(prefixes, limits);
  return lookups;
}

absl::Status CheckRouteActions(const Program& program) {
  const int64_t bits = ActionBits(program);
  if (bits <= kRouteActionBits) return absl::OkStatus();
  return OverLimit("the program needs {} bits of action data for a route, and an entry holds {}",
                   bits, kRouteActionBits);
}

void OfferDirectRoutes(size_t table, const SwitchLimits& limits, Program& program) {
  Table& own = program.tables[table];
  if (std::ssize(own.routes) <= limits.ternary_entries_per_stage / kShortListDivisor) return;
  own.direct_routes = true;
  if (ActionBits(program) > kRouteActionBits) own.direct_routes.reset();
}

}  // namespace needlepoint::program
