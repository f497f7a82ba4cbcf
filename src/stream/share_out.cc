#include "stream/share_out.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

// Raises each grant toward its ceiling by equal steps, leaving equal shares for `other_sharers`.
// Returns what it gave.
int64_t FillEvenly(std::vector<int64_t>& grants, const std::vector<int64_t>& ceilings,
                   int64_t amount, int64_t other_sharers) {
  std::vector<size_t> order;
  for (size_t i = 0; i < grants.size(); ++i) {
    if (ceilings[i] > grants[i]) order.push_back(i);
  }
  std::ranges::stable_sort(order, {}, [&](size_t i) { return ceilings[i] - grants[i]; });
  int64_t given = 0;
  int64_t sharers = std::ssize(order) + other_sharers;
  for (const size_t i : order) {
    const int64_t step =
        std::clamp<int64_t>((amount - given) / sharers--, 0, ceilings[i] - grants[i]);
    grants[i] += step;
    given += step;
  }
  return given;
}

}  // namespace

std::vector<int64_t> ShareOut(std::span<const Claim> claims, const Supply& supply) {
  int64_t left = supply.available;
  int64_t pool = supply.available - supply.reserved_elsewhere;
  for (const Claim& claim : claims) pool -= claim.reserved;

  std::vector<int64_t> grants(claims.size());
  std::vector<int64_t> ceilings(claims.size());
  for (size_t i = 0; i < claims.size(); ++i) {
    const Claim& claim = claims[i];
    // A grant is a limit that answers seldom reach, so any reservation entitles a run to a round.
    if (claim.least > (claim.reserved > 0 ? left : std::min(left, pool))) continue;
    grants[i] = claim.least;
    ceilings[i] = std::min(claim.wanted, claim.reserved);
    left -= claim.least;
    pool -= std::max<int64_t>(claim.least - claim.reserved, 0);
  }
  left -= FillEvenly(grants, ceilings, left, 0);

  for (size_t i = 0; i < claims.size(); ++i) ceilings[i] = grants[i] > 0 ? claims[i].wanted : 0;
  FillEvenly(grants, ceilings, std::min(left, pool), supply.rivals_elsewhere);
  return grants;
}

}  // namespace needlepoint::stream
