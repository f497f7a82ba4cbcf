#include "stream/finished.h"

#include <algorithm>
#include <set>

#include "bounds/render.h"
#include "stream/alerted_keys.h"

namespace needlepoint::stream {
namespace {

constexpr size_t kRowCutFactor = 4;
static_assert(bounds::kMaxRenderedTextBytes >= store::kMaxResultLineBytes);

size_t NextCut(size_t max_rows) { return std::max<size_t>(max_rows / kRowCutFactor, 1); }

size_t TextBytes(std::span<const query::Row> rows) {
  size_t bytes = 0;
  for (const query::Row& row : rows) {
    for (const Value& value : row) {
      if (const auto* text = std::get_if<std::string>(&value)) bytes += text->size();
    }
  }
  return bytes;
}

// The smallest cut that is seen to leave too much text. Cuts are tried from the smallest up, so
// this formats only a few times what can be stored.
std::optional<size_t> FindCutTooLarge(const query::Result& result, FormatFunction format) {
  const bool suspects_lead = result.suspects && result.suspects->size() > result.rows.size();
  const std::span<const query::Row> rows = suspects_lead ? *result.suspects : result.rows;
  std::vector<size_t> cuts;
  for (size_t cut = kMaxRows; cut > 1; cut = NextCut(cut)) cuts.insert(cuts.begin(), cut);
  for (const size_t cut : cuts) {
    if (cut >= rows.size()) break;
    const std::span<const query::Row> first = rows.first(cut);
    if (TextBytes(first) <= store::kMaxResultBytes) continue;
    const query::Result trial{.columns = result.columns, .rows = {first.begin(), first.end()}};
    if (!store::PackLine(format(trial)).ok()) return cut;
  }
  return std::nullopt;
}

query::Row KeyOf(query::Row row, const std::vector<query::Column>& columns) {
  for (size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].is_value) row[i] = Absent{};
  }
  return row;
}

// Adds those of `more` whose keys `rows` lacks. False if there are none.
bool AddOtherKeys(std::vector<query::Row>& rows, const std::vector<query::Row>& more,
                  const std::vector<query::Column>& columns) {
  const size_t before = rows.size();
  std::set<query::Row> named;
  for (const query::Row& row : rows) named.insert(KeyOf(row, columns));
  for (const query::Row& row : more) {
    if (!named.contains(KeyOf(row, columns))) rows.push_back(row);
  }
  if (rows.size() == before) return false;
  std::ranges::sort(rows);
  return true;
}

}  // namespace

store::PackedLine CutToFit(absl::FunctionRef<query::Result&(size_t max_rows)> make,
                           FormatFunction format) {
  for (size_t max_rows = kMaxRows;; max_rows = NextCut(max_rows)) {
    query::Result& result = make(max_rows);
    if (const std::optional<size_t> cut = FindCutTooLarge(result, format)) {
      max_rows = *cut;
      continue;
    }
    absl::StatusOr<store::PackedLine> line = store::PackLine(format(result));
    if (!line.ok() && max_rows == 1) {
      // Even one row is too large: say only that nothing is known.
      result = {.query = result.query,
                .version = result.version,
                .window = result.window,
                .start = result.start,
                .length = result.length};
      result.affected = {{.reason = query::Reason::kOverflow}};
      line = store::PackLine(format(result));
      NP_CHECK(line.ok());
    }
    if (line.ok()) return *std::move(line);
    // A cut that removes nothing would fail in the same way.
    const size_t longest = std::max(
        {result.rows.size(), result.affected.size(), result.suspects ? result.suspects->size() : 0,
         result.sampled ? result.sampled->estimate.size() : 0, size_t{2}});
    while (NextCut(max_rows) >= longest) max_rows = NextCut(max_rows);
  }
}

void NameResult(const Pending& pending, Nanos window_length, query::Result& result) {
  result.query = pending.query->name;
  result.version = pending.query->version;
  result.window = pending.window;
  result.start = pending.query->split.period.FirstOf(pending.window) * window_length;
  result.length = pending.query->split.every;
  result.labels = pending.query->labels;
}

Finished FinishResult(const fetch::RunSetup& setup, std::span<const fetch::Findings> parts,
                      const Pending& pending, Nanos window_length) {
  fetch::Outcome outcome;
  query::Result& result = outcome.result;
  const auto make = [&](size_t max_rows) -> query::Result& {
    result = {};  // So that two are never held at once.
    outcome = fetch::Assemble(setup, parts, max_rows);
    NameResult(pending, window_length, result);
    return result;
  };
  store::PackedLine line = CutToFit(make, query::FormatResult);
  const size_t rows = result.rows.size();
  const bool exact = result.IsExact();
  const auto lacks_switch = [&](const query::Affected& entry) {
    return entry.switches.size() > result.missing_earlier.size();
  };
  if (pending.plan->members.level >= fetch::kLackedSwitchLevel &&
      std::ranges::any_of(result.affected, lacks_switch))
    outcome.usage.lacked_switch = true;
  std::vector<uint64_t> keys = HashKeys(result);
  std::vector<uint32_t> missing = exact ? std::vector<uint32_t>() : outcome.kept.missing;
  auto kept =
      pending.query->fallback ? std::make_shared<query::Result>(std::move(result)) : nullptr;
  return {.pending = pending,
          .line = std::move(line),
          .usage = std::move(outcome.usage),
          .rows = rows,
          .result = std::move(kept),
          .kept = std::move(outcome.kept),
          .exact = exact,
          .keys = std::move(keys),
          .missing = std::move(missing)};
}

Finished MergeResults(Finished whole, Finished fallback) {
  const bool whole_leads = whole.result->rows.size() > fallback.result->rows.size();
  Finished& base = whole_leads ? whole : fallback;
  query::Result merged = *base.result;
  const query::Result& other = *(whole_leads ? fallback : whole).result;
  bool grew = AddOtherKeys(merged.rows, other.rows, merged.columns);
  if (merged.suspects && other.suspects_over_threshold) {
    merged.suspects_over_threshold = true;
    grew |= AddOtherKeys(*merged.suspects, *other.suspects, merged.columns);
  }
  if (!grew) return std::move(base);
  absl::StatusOr<store::PackedLine> line = store::PackLine(query::FormatResult(merged));
  // The fallback has the keys that the query's admission promised.
  if (!line.ok() || merged.rows.size() > kMaxRows) return fallback;
  base.rows = merged.rows.size();
  base.line = *std::move(line);
  return std::move(base);
}

}  // namespace needlepoint::stream
