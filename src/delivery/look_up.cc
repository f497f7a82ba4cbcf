#include "delivery/look_up.h"

#include "delivery/log.h"
#include "store/result_log.h"

namespace needlepoint::delivery {

void LookUpResult(store::Store& store, const std::string& query, std::optional<Window> window,
                  control::Callback<std::string> done) {
  store::ReadCursors(store, [=, &store](absl::StatusOr<store::Cursors> log) {
    if (!log.ok()) return done(log.status());
    if (window && *window < log->floor) return done(PastRetention(*window, log->floor));
    const auto cursor = log->by_query.find(query);
    if (cursor == log->by_query.end()) {
      return done(absl::NotFoundError(fmt::format("there are no results for `{}`", query)));
    }
    const Window last = cursor->second.last;
    if (window > last) {
      return done(absl::NotFoundError(
          fmt::format("the latest result for `{}` is of window {}", query, last)));
    }
    store::ReadResult(store, query, window.value_or(last),
                      [done](absl::StatusOr<store::StoredResult> result) {
                        result.ok() ? done(std::move(result->line)) : done(result.status());
                      });
  });
}

}  // namespace needlepoint::delivery
