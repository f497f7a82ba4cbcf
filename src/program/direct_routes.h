// Long lists of routes, such as those of ten thousand customers.
//
// Short lists share a ternary lookup that gives an address a class, and each table then has an
// entry for each class. Long lists would fill several stages that way, before any table could
// count, and would add their classes to every other table. So they have a lookup of their own for
// each address, mostly of exact entries. Each entry's action data names the region in all of their
// tables.
#pragma once

#include <map>
#include <vector>

#include "program/resources.h"

namespace needlepoint::program {

inline constexpr uint32_t kDirectRoutesLevel = 3;  // Of the protocol.
inline constexpr int64_t kRouteActionBits = 64;    // In one entry.

inline bool HasDirectRoutes(const Table& table) { return table.direct_routes.value_or(false); }

// Needs a route field. Fields of one IP version and of both have the same.
inline Word AddressOfRoutes(const Table& table) {
  return static_cast<Word>(Info(*table.route_field).word);
}

// By address: an exact lookup for each common length of prefix, the longest first, and then a
// ternary one for the rest. A hit in one disables those after it.
std::map<Word, std::vector<Lookup>> DirectRouteLookups(const Program& program,
                                                       const SwitchLimits& limits);

// kResourceExhausted if an entry would need more than kRouteActionBits.
absl::Status CheckRouteActions(const Program& program);

// Gives the table direct routes if it has many, and if the entries have room for its regions.
void OfferDirectRoutes(size_t table, const SwitchLimits& limits, Program& program);

}  // namespace needlepoint::program
