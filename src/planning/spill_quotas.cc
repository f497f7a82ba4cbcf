#include "planning/spill_quotas.h"

#include <algorithm>
#include <numeric>

namespace needlepoint::planning {

// Of what is left, the most that these take before the claims on standby have had their turn.
constexpr int64_t kRoutinePercent = 35;
constexpr int64_t kWholeOnlyPercent = 30;
constexpr int64_t kLargestBudget = int64_t{1} << 40;

std::vector<int64_t> DivideSpills(const std::vector<SpillClaim>& claims, int64_t budget) {
  std::vector<int64_t> quotas;
  for (const SpillClaim& claim : claims) {
    quotas.push_back(claim.need);
    budget -= claim.need;
  }
  if (budget <= 0) return quotas;
  budget = std::min(budget, kLargestBudget);
  const auto lack = [&](size_t i) { return std::max<int64_t>(0, claims[i].want - quotas[i]); };
  const auto give = [&](size_t i, int64_t amount) {
    quotas[i] += amount;
    budget -= amount;
  };
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, lack);
  const auto share_out = [&](SpillUse use, int64_t percent) {
    const int64_t keep = budget - budget * percent / 100;
    int64_t waiting = std::ranges::count(claims, use, &SpillClaim::use);
    for (const size_t i : order) {
      if (claims[i].use == use) give(i, std::min(lack(i), (budget - keep) / waiting--));
    }
  };

  share_out(SpillUse::kRoutine, kRoutinePercent);
  const int64_t keep = budget - budget * kWholeOnlyPercent / 100;
  for (const size_t i : order) {
    if (claims[i].use == SpillUse::kWholeOnly && lack(i) <= budget - keep) give(i, lack(i));
  }
  for (const SpillUse use : {SpillUse::kStandby, SpillUse::kRoutine, SpillUse::kWholeOnly}) {
    share_out(use, 100);
  }
  return quotas;
}

}  // namespace needlepoint::planning
