#include "program/direct_routes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <iterator>
#include <ranges>

#include "program/sorted_routes.h"

namespace needlepoint::program {
namespace {

// Up to this part of a stage's ternary entries, a list is not worth the tables of another lookup.
constexpr int64_t kShortListDivisor = 6;
// The lookup leaves this part of a stage's tables, and of its ternary entries, to fields' lookups.
constexpr int64_t kTablesLeftDivisor = 3;
constexpr int64_t kTernaryLeftDivisor = 2;

using Prefixes = std::shared_ptr<const std::vector<Prefix>>;  // In order.

// By PlaceOfLength.
constexpr size_t kLengthsOfIpVersion = 256;
using ByLength = std::array<int64_t, 2 * kLengthsOfIpVersion>;

size_t PlaceOfLength(const Prefix& prefix) {
  return (prefix.v6 ? kLengthsOfIpVersion : 0) + prefix.length;
}

// The number of prefixes of each of the commonest lengths, which are as few as will do.
ByLength ExactLengths(const std::vector<Prefix>& prefixes, const SwitchLimits& limits) {
  ByLength counts{};
  for (const Prefix& prefix : prefixes) ++counts[PlaceOfLength(prefix)];
  const int64_t most = limits.tables_per_stage - limits.tables_per_stage / kTablesLeftDivisor - 1;
  const int64_t most_ternary = limits.ternary_entries_per_stage / kTernaryLeftDivisor;
  ByLength exact{};
  int64_t rest = std::ssize(prefixes);
  for (int64_t tables = 0; tables < most && rest > most_ternary; ++tables) {
    const size_t length = std::ranges::max_element(counts) - counts.begin();
    rest -= exact[length] = std::exchange(counts[length], 0);
  }
  return exact;
}

std::vector<Lookup> LookupsFor(const std::vector<Prefix>& prefixes, const SwitchLimits& limits) {
  const ByLength common = ExactLengths(prefixes, limits);
  ByLength exact = common;
  int64_t ternary = 0;
  // The ternary lookup comes last, so a prefix that holds one of its entries must be in it too.
  std::vector<const Prefix*> around;  // Those that are not yet.
  for (const Prefix& prefix : prefixes) {
    while (!around.empty() && !around.back()->Contains(prefix)) around.pop_back();
    if (common[PlaceOfLength(prefix)] > 0) {
      around.push_back(&prefix);
      continue;
    }
    for (const Prefix* outer : around) --exact[PlaceOfLength(*outer)];
    ternary += 1 + std::ssize(around);
    around.clear();
  }
  std::vector<Lookup> lookups;
  for (const int64_t count : exact | std::views::reverse) {
    if (count > 0) lookups.push_back({.exact_entries = count});
  }
  if (ternary > 0) lookups.push_back({.ternary_entries = ternary});
  return lookups;
}

Prefixes UnionOfRoutes(const Prefixes& some, const Prefixes& more) {
  if (!some || *some == *more) return more;
  std::vector<Prefix> all;
  all.reserve(std::max(some->size(), more->size()));
  std::ranges::set_union(*some, *more, std::back_inserter(all));
  return std::make_shared<const std::vector<Prefix>>(std::move(all));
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
    prefixes = UnionOfRoutes(prefixes, SortedRoutes(table));
  }
  std::map<Word, std::vector<Lookup>> lookups;
  for (const auto& [address, prefixes] : by_address)
    lookups[address] = LookupsFor(*prefixes, limits);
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
