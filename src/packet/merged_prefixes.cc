#include "packet/merged_prefixes.h"

#include <algorithm>

namespace needlepoint {

std::vector<Prefix> Merged(std::vector<Prefix> prefixes) {
  std::ranges::sort(prefixes);
  std::vector<Prefix> merged;
  for (Prefix prefix : prefixes) {
    if (!merged.empty() && merged.back().Contains(prefix)) continue;
    while (!merged.empty() && prefix.length > 0 &&
           merged.back() == prefix.Truncated(prefix.length - 1).Half(false)) {
      prefix = prefix.Truncated(prefix.length - 1);
      merged.pop_back();
    }
    merged.push_back(prefix);
  }
  return merged;
}

// Only the last that is not after a prefix can hold it.
bool Holds(const std::vector<Prefix>& merged, const Prefix& prefix) {
  const auto after = std::ranges::upper_bound(merged, prefix);
  return after != merged.begin() && std::prev(after)->Contains(prefix);
}

}  // namespace needlepoint
