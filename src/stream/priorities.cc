#include "stream/priorities.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::stream {
namespace {

constexpr Window kMemoryWindows = 100;
constexpr Window kContestWindows = 3;
constexpr int64_t kReach = 4;
// A fallback that takes this many times its reservation has outgrown it.
constexpr int64_t kOutgrowth = 2;

}  // namespace

bool FallsBack(const plan::PlannedQuery& query) {
  return query.fallback && *query.fallback != plan::ThresholdsOf(query.split);
}

int64_t Priorities::HandicapOf(const plan::PlannedQuery& query) const {
  const auto latest = latest_.find(query.name);
  const double worth = latest == latest_.end()   ? query.worth
                       : latest->second.has_rows ? plan::kWorthWithRows
                                                 : 1;
  return std::min<int64_t>(std::llround(plan::kWorthWithRows / worth), plan::kWorthWithRows) *
         (query.coarse ? plan::kWorthWithRows : 1);
}

protocol::Priority Priorities::Of(const plan::PlannedQuery& query, bool fallback,
                                  int64_t price) const {
  if (FallsBack(query) && !fallback) return {.handicap = HandicapOf(query), .all_or_nothing = true};
  const bool outgrown = query.fallback && (!fallback || price > kOutgrowth * query.reservation);
  const int64_t least_handicap = query.late ? 1 : 0;  // So that it never counts as light.
  return {.reserved = query.reservation,
          .handicap = outgrown ? HandicapOf(query) : least_handicap,
          .fallback = fallback};
}

bool Priorities::IsWorthTrying(const Pending& pending, int64_t price) const {
  Contest lately;
  for (const auto& [window, contest] : contests_) {
    if (window < pending.window - kContestWindows) continue;
    lately.dearest_served = std::max(lately.dearest_served, contest.dearest_served);
    lately.all_served &= contest.all_served;
  }
  return lately.all_served || lately.dearest_served == 0 ||
         price * HandicapOf(*pending.query) <= kReach * lately.dearest_served;
}

void Priorities::Note(const Finished& finished, int64_t price, bool fallback) {
  const Window window = finished.pending.window;
  const plan::PlannedQuery* query = finished.pending.query;
  const int64_t handicap = Of(*query, false, price).handicap;
  if (handicap == 0) return;
  const bool served = !fallback && !finished.usage.throttled;
  if (served || finished.rows > 0) latest_[query->name] = {window, finished.rows > 0};
  if (fallback) return;
  if (!contests_.contains(window)) {
    std::erase_if(contests_, [&](const auto& one) { return one.first < window - kContestWindows; });
    std::erase_if(latest_,
                  [&](const auto& one) { return one.second.window < window - kMemoryWindows; });
  }
  Contest& contest = contests_[window];
  contest.all_served &= served;
  if (served) contest.dearest_served = std::max(contest.dearest_served, price * handicap);
}

}  // namespace needlepoint::stream
