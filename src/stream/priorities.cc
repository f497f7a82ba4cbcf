#include "stream/priorities.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::stream {
namespace {

constexpr Window kMemoryWindows = 100;
constexpr Window kContestWindows = 3;
constexpr int64_t kReach = 4;

}  // namespace

bool FallsBack(const plan::PlannedQuery& query) {
  return query.fallback && *query.fallback != plan::ThresholdsOf(query.split);
}

int64_t Priorities::WorthOf(const plan::PlannedQuery& query) const {
  const auto latest = latest_.find(query.name);
  if (latest != latest_.end()) return latest->second.has_rows ? plan::kWorthWithRows : 1;
  return std::clamp<int64_t>(std::llround(query.worth), 1, plan::kWorthWithRows);
}

protocol::Priority Priorities::Of(const plan::PlannedQuery& query, bool fallback) const {
  if (FallsBack(query) && !fallback) return {.worth = WorthOf(query), .all_or_nothing = true};
  return {.reserved = query.reservation, .worth = WorthOf(query), .fallback = fallback};
}

bool Priorities::IsWorthTrying(const Pending& pending, int64_t price) const {
  Contest lately;
  for (const auto& [window, contest] : contests_) {
    if (window < pending.window - kContestWindows) continue;
    lately.dearest_served = std::max(lately.dearest_served, contest.dearest_served);
    lately.all_served &= contest.all_served;
  }
  return lately.all_served || lately.dearest_served == 0 ||
         price / WorthOf(*pending.query) <= kReach * lately.dearest_served;
}

void Priorities::NoteRows(const plan::PlannedQuery& query, Window window, bool has_rows) {
  Latest& latest = latest_[query.name];
  if (latest.window <= window) latest = {window, has_rows};
}

void Priorities::Note(const Finished& finished, int64_t price, bool fallback) {
  const Window window = finished.pending.window;
  const plan::PlannedQuery* query = finished.pending.query;
  const int64_t worth = WorthOf(*query);
  const bool served = !fallback && !finished.usage.throttled;
  if (served || finished.rows > 0) latest_[query->name] = {window, finished.rows > 0};
  if (fallback || !FallsBack(*query)) return;
  if (!contests_.contains(window)) {
    std::erase_if(contests_, [&](const auto& one) { return one.first < window - kContestWindows; });
    std::erase_if(latest_,
                  [&](const auto& one) { return one.second.window < window - kMemoryWindows; });
  }
  Contest& contest = contests_[window];
  contest.all_served &= served;
  if (served) contest.dearest_served = std::max(contest.dearest_served, price / worth);
}

}  // namespace needlepoint::stream
