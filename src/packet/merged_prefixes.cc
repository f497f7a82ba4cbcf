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

}  // namespace needlepoint
