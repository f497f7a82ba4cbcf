// Gathers the taps of all queries into as few tables as can be, and cuts those into regions.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "allocate/sizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// A future region: addresses that the same taps read.
struct Atom {
  struct Reader {
    uint32_t tap = 0;        // In its table.
    double share = 1;        // Of that tap's needs. A tap's shares add up to 1 or more.
    double spare_share = 1;  // Of its wants: larger where training has proved wrong.
  };
  std::vector<Prefix> routes;
  std::vector<Reader> readers;
  double net_share = 0;               // Of all the live networks in training.
  std::optional<uint32_t> close_for;  // If it is one of that tap's close hosts.
};

struct SharedTable {
  std::vector<const Tap*> taps;  // They all have the table's shape and scope field.
  std::vector<Atom> atoms;
  const program::Program* fixed = nullptr;  // In place of atoms, for a long table that is running.

  bool IsLong() const { return taps.front()->source.shape.period.IsLong(); }
  bool IsOfInspection() const { return Inspects(*taps.front()); }
  bool IsLate() const { return std::ranges::all_of(taps, &Tap::late); }
};

// The tables point into `queries`. Their order does not depend on that of the queries, and those of
// inspections come first.
std::vector<SharedTable> Share(const std::vector<AllocatedQuery>& queries, const Training& training,
                               const Network& network);

// Taps with equal keys may share a table.
std::string SharingKey(const Tap& tap, const Network& network);

}  // namespace needlepoint::allocate
