#include "stream/finished.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr size_t kRowCutFactor = 4;

}  // namespace

Finished FinishRun(dataflow::QueryRun& run, const Debt& debt, Nanos window_length,
                   std::optional<query::Reason> stopped) {
  for (size_t max_rows = kMaxRows;; max_rows = std::max<size_t>(max_rows / kRowCutFactor, 1)) {
    dataflow::Outcome outcome = run.Finish(stopped, max_rows);
    query::Result& result = outcome.result;
    result.query = debt.query->name;
    result.version = debt.query->version;
    result.window = debt.window;
    result.start = debt.window * window_length;
    result.labels = debt.query->labels;
    absl::StatusOr<store::PackedLine> line = store::PackLine(query::FormatResult(result));
    if (!line.ok() && max_rows == 1) {
      // Even one row is too large: say only that nothing is known.
      result = {result.query, result.version, result.window, result.start};
      result.affected = {{.reason = query::Reason::kOverflow}};
      line = store::PackLine(query::FormatResult(result));
      NP_CHECK(line.ok());
    }
    if (!line.ok()) continue;
    return {debt, *std::move(line), std::move(outcome.focus), std::move(outcome.usage),
            std::move(outcome.hints)};
  }
}

}  // namespace needlepoint::stream
