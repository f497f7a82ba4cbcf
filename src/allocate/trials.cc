#include "allocate/trials.h"

#include <algorithm>

#include "allocate/budget.h"
#include "allocate/reservations.h"
#include "allocate/resizing.h"
#include "allocate/tuple_prices.h"

namespace needlepoint::allocate {
namespace {

bool IsDue(const AllocatedQuery& query, const History& history) {
  const auto tells = [](const Observation& seen) {
    return !seen.usage.lacked_switch || seen.usage.throttled || seen.usage.tuples > 0;
  };
  return query.on_trial && !query.coarse &&
         std::ranges::count_if(history.recent, tells) >= kWindowsToPrice;
}

bool IsMostlyServed(const History& history) {
  const auto served = [](const Observation& seen) { return !seen.usage.throttled; };
  return 2 * std::ranges::count_if(history.recent, served) >= std::ssize(history.recent);
}

}  // namespace

bool JudgeTrials(std::vector<AllocatedQuery>& queries, const std::vector<History>& histories,
                 const Network& network) {
  std::vector<size_t> due;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (IsDue(queries[i], histories[i])) due.push_back(i);
  }
  std::ranges::stable_sort(due, {}, [&](size_t i) {
    return std::pair(queries[i].Rank(), UsualTuples(queries[i], histories[i]));
  });
  Ledger ledger = Ledger::OfUsage(queries, network);
  bool changed = false;
  for (const size_t i : due) {
    AllocatedQuery& query = queries[i];
    const bool priced = IsMostlyServed(histories[i]);
    if (!priced && query.IsLate()) continue;
    changed = true;
    if (priced) query.on_trial.reset();
    query.live_tuples = UsualTuples(query, histories[i]);
    PriceTuples(query, network);
    if (query.IsLate() || (priced && CheckDivisible(query, network.config).ok() &&
                           ledger.Take(query.name, query.reservation).ok()))
      continue;
    query.SetLate(true);
    FallBack(query, network);
  }
  return changed;
}

}  // namespace needlepoint::allocate
