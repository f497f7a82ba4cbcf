// What two lists of ranges, or of prefixes, have in common.
#pragma once

#include <optional>
#include <vector>

namespace needlepoint::split {

// Each list is sorted, and its items are disjoint. `common` gives what two items share, if
// anything. A table can put a million items into each, so it is called at most once for each item.
template <typename Item>
std::vector<Item> Intersection(const std::vector<Item>& a, const std::vector<Item>& b,
                               const auto& common, const auto& ends_first) {
  std::vector<Item> both;
  for (auto x = a.begin(), y = b.begin(); x != a.end() && y != b.end();) {
    if (const std::optional<Item> shared = common(*x, *y)) both.push_back(*shared);
    ++(ends_first(*x, *y) ? x : y);
  }
  return both;
}

}  // namespace needlepoint::split
