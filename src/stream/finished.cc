#include "stream/finished.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr size_t kRowCutFactor = 4;

}  // namespace

Finished FinishResult(const dataflow::RunSetup& setup, std::span<const dataflow::Findings> parts,
                      const Pending& pending, Nanos window_length) {
  for (size_t max_rows = kMaxRows;; max_rows = std::max<size_t>(max_rows / kRowCutFactor, 1)) {
    dataflow::Outcome outcome = dataflow::Assemble(setup, parts, max_rows);
    query::Result& result = outcome.result;
    result.query = pending.query->name;
    result.version = pending.query->version;
    result.window = pending.window;
    result.start = pending.window * window_length;
    result.labels = pending.query->labels;
    absl::StatusOr<store::PackedLine> line = store::PackLine(query::FormatResult(result));
    if (!line.ok() && max_rows == 1) {
      // Even one row is too large: say only that nothing is known.
      result = {result.query, result.version, result.window, result.start};
      result.affected = {{.reason = query::Reason::kOverflow}};
      line = store::PackLine(query::FormatResult(result));
      NP_CHECK(line.ok());
    }
    if (!line.ok()) continue;
    return {pending, *std::move(line), std::move(outcome.usage), result.rows.size()};
  }
}

}  // namespace needlepoint::stream
