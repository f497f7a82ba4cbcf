// The prefixes in which a group's alert has had victims, so that one mitigation can cover them all.
#pragma once

#include "delivery/result_view.h"
#include "packet/prefix.h"

namespace needlepoint::delivery {

inline constexpr size_t kMaxPrefixBytes = 100'000;  // In all of a query's alerts, as JSON.

constexpr int NetLength(bool v6) { return v6 ? 48 : 24; }

// The fewest that cover these, and no /24 or /48 that lacks one. Each is as long as it can be.
std::vector<Prefix> FewestPrefixes(std::vector<Prefix> victims);

struct Victims {
  std::string column;
  std::vector<Prefix> prefixes;  // As FewestPrefixes gives them.
};

struct PrefixList {
  std::string text;  // A JSON object with one column's list, or empty.
  size_t left_out = 0;
};

// Adds the victims to an earlier list's text, as far as that grows by at most `room` bytes.
PrefixList ExtendPrefixes(const std::string& earlier, const Victims& victims, size_t room);

}  // namespace needlepoint::delivery
