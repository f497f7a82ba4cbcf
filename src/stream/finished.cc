#include "stream/finished.h"

#include <algorithm>
#include <set>

namespace needlepoint::stream {
namespace {

constexpr size_t kRowCutFactor = 4;

query::Row KeyOf(query::Row row, const std::vector<query::Column>& columns) {
  for (size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].is_value) row[i] = Absent{};
  }
  return row;
}

}  // namespace

store::PackedLine CutToFit(absl::FunctionRef<query::Result&(size_t max_rows)> make,
                           FormatFunction format) {
  for (size_t max_rows = kMaxRows;; max_rows = std::max<size_t>(max_rows / kRowCutFactor, 1)) {
    query::Result& result = make(max_rows);
    absl::StatusOr<store::PackedLine> line = store::PackLine(format(result));
    if (!line.ok() && max_rows == 1) {
      // Even one row is too large: say only that nothing is known.
      result = {result.query, result.version, result.window, result.start};
      result.affected = {{.reason = query::Reason::kOverflow}};
      line = store::PackLine(format(result));
      NP_CHECK(line.ok());
    }
    if (line.ok()) return *std::move(line);
  }
}

Finished FinishResult(const dataflow::RunSetup& setup, std::span<const dataflow::Findings> parts,
                      const Pending& pending, Nanos window_length) {
  dataflow::Outcome outcome;
  query::Result& result = outcome.result;
  const auto make = [&](size_t max_rows) -> query::Result& {
    result = {};  // So that two are never held at once.
    outcome = dataflow::Assemble(setup, parts, max_rows);
    result.query = pending.query->name;
    result.version = pending.query->version;
    result.window = pending.window;
    result.start = pending.window * window_length;
    result.labels = pending.query->labels;
    return result;
  };
  store::PackedLine line = CutToFit(make, query::FormatResult);
  const size_t rows = result.rows.size();
  auto kept =
      pending.query->fallback ? std::make_shared<query::Result>(std::move(result)) : nullptr;
  return {pending, std::move(line), std::move(outcome.usage), rows, std::move(kept)};
}

Finished MergeResults(Finished whole, Finished fallback) {
  const bool whole_leads = whole.result->rows.size() > fallback.result->rows.size();
  Finished& base = whole_leads ? whole : fallback;
  query::Result merged = *base.result;
  std::set<query::Row> named;
  for (const query::Row& row : merged.rows) named.insert(KeyOf(row, merged.columns));
  for (const query::Row& row : (whole_leads ? fallback : whole).result->rows) {
    if (!named.contains(KeyOf(row, merged.columns))) merged.rows.push_back(row);
  }
  if (merged.rows.size() == base.result->rows.size()) return std::move(base);
  std::ranges::sort(merged.rows);
  absl::StatusOr<store::PackedLine> line = store::PackLine(query::FormatResult(merged));
  // The fallback has the keys that the query's admission promised.
  if (!line.ok() || merged.rows.size() > kMaxRows) return fallback;
  base.rows = merged.rows.size();
  base.line = *std::move(line);
  return std::move(base);
}

}  // namespace needlepoint::stream
