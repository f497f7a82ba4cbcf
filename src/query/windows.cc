#include "query/windows.h"

#include "base/time_format.h"
#include "query/compile.h"

namespace needlepoint::query {

absl::Status CheckWindows(const Query& query, Nanos window_length) {
  if (query.every % window_length != 0) {
    return BadInput("`every {}` in {} is not a multiple of the cluster's window of {}",
                    FormatDuration(query.every), query.name, FormatDuration(window_length));
  }
  return absl::OkStatus();
}

Period PeriodOf(const Query& query, Nanos window_length) {
  return Period::Of(query.every, window_length);
}

int64_t WindowsReached(const Query& query, Nanos window_length) {
  return (Lookback(query) + 1) * PeriodOf(query, window_length).windows - 1;
}

Window FirstResult(const Query& query, Window from, Nanos window_length) {
  const Period period = PeriodOf(query, window_length);
  return period.LastOf(from - 1) + (Lookback(query) + 1) * period.windows;
}

}  // namespace needlepoint::query
