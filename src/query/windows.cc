#include "query/windows.h"

#include "base/time_format.h"
#include "query/compile.h"
#include "query/limits.h"
#include "query/rates.h"

namespace needlepoint::query {

absl::Status CheckWindows(const Query& query, Nanos window_length) {
  if (query.every % window_length != 0) {
    return BadInput("`every {}` in {} is not a multiple of the cluster's window of {}",
                    FormatDuration(query.every), query.name, FormatDuration(window_length));
  }
  if (!UsesEarlier(query.steps)) return absl::OkStatus();
  for (const Query timed = ForWindow(query, window_length); const Step& step : timed.steps) {
    if (step.reach.nearest > step.reach.furthest)
      return BadInput("no window begins between the two times of an `earlier` in {}", query.name);
    if (step.reach.furthest > kMaxEarlierWindows)
      return BadInput("`earlier` in {} reaches over {} windows back", query.name,
                      kMaxEarlierWindows);
  }
  return absl::OkStatus();
}

Period PeriodOf(const Query& query, Nanos window_length) {
  return Period::Of(query.every, window_length);
}

int64_t WindowsReached(const Query& query, Nanos window_length) {
  Nanos earlier = 0;
  for (const Step& step : query.steps) earlier += step.reach.furthest;
  return (Lookback(query) + 1) * PeriodOf(query, window_length).windows - 1 +
         earlier / window_length;
}

Window FirstResult(const Query& query, Window from, Nanos window_length) {
  const Period period = PeriodOf(query, window_length);
  return period.LastOf(from - 1) + (Lookback(query) + 1) * period.windows;
}

}  // namespace needlepoint::query
