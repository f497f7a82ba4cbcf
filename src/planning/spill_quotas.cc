#include "planning/spill_quotas.h"

#include <algorithm>
#include <numeric>

namespace needlepoint::planning {

// Kept for the all-or-nothing claims, if they can use it.
constexpr int64_t kWholeClaimsPercent = 20;

std::vector<int64_t> DivideSpills(const std::vector<SpillClaim>& claims, int64_t budget) {
  std::vector<int64_t> quotas;
  for (const SpillClaim& claim : claims) {
    quotas.push_back(claim.need);
    budget -= claim.need;
  }
  if (budget <= 0) return quotas;
  const auto lack = [&](size_t i) { return std::max<int64_t>(0, claims[i].want - quotas[i]); };
  const auto give = [&](size_t i, int64_t amount) {
    quotas[i] += amount;
    budget -= amount;
  };
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, lack);
  const auto fill_whole_claims = [&](int64_t keep) {
    for (const size_t i : order) {
      if (claims[i].all_or_nothing && lack(i) <= budget - keep) give(i, lack(i));
    }
  };

  fill_whole_claims(budget - budget / 100 * kWholeClaimsPercent);
  int64_t waiting = std::ranges::count(claims, false, &SpillClaim::all_or_nothing);
  for (const size_t i : order) {
    if (!claims[i].all_or_nothing) give(i, std::min(lack(i), budget / waiting--));
  }
  fill_whole_claims(0);
  return quotas;
}

}  // namespace needlepoint::planning
