#include "api/postgres_rows.h"

#include <absl/strings/str_replace.h>

#include "api/access_control.h"
#include "delivery/result_view.h"

namespace needlepoint::api {

// It looks first, so that a role which may not create tables can use them. One that may takes
// none from a later schema of its path, as those may be another cluster's.
const char* const kCreateTablesSql = R"(
DO $$ DECLARE
  own text := CASE WHEN has_schema_privilege(current_schema(), 'CREATE')
              THEN quote_ident(current_schema()) || '.' ELSE '' END;
BEGIN
  IF to_regclass(own || 'needlepoint_results') IS NULL THEN
    CREATE TABLE needlepoint_results (
      query text NOT NULL, window_number bigint NOT NULL, start timestamptz NOT NULL,
      windows bigint NOT NULL, version bigint NOT NULL, labels jsonb NOT NULL,
      exact boolean NOT NULL, row_count integer NOT NULL, affected jsonb NOT NULL,
      revision bigint NOT NULL, PRIMARY KEY (window_number, query));
    CREATE INDEX ON needlepoint_results (query, start);
  END IF;
  IF to_regclass(own || 'needlepoint_values') IS NULL THEN
    CREATE TABLE needlepoint_values (
      query text NOT NULL, window_number bigint NOT NULL, start timestamptz NOT NULL,
      key jsonb NOT NULL, name text, low bigint, high bigint, exact boolean NOT NULL);
    CREATE INDEX ON needlepoint_values (query, start);
    ALTER TABLE needlepoint_values REPLICA IDENTITY FULL;  -- Or a publication forbids deleting.
  END IF;
  IF (SELECT count(*) FROM pg_attribute WHERE attname = 'drained' AND attrelid IN (
        to_regclass('needlepoint_results'), to_regclass('needlepoint_values'))) < 2 THEN
    BEGIN
      ALTER TABLE needlepoint_results ADD IF NOT EXISTS drained jsonb,
        ADD IF NOT EXISTS suspects jsonb, ADD IF NOT EXISTS seconds numeric;
      ALTER TABLE needlepoint_values ADD IF NOT EXISTS drained boolean;
    EXCEPTION WHEN insufficient_privilege THEN
      RAISE 'its tables lack columns that only their owner can add; see Outputs in the manual';
    END;
  END IF;
END $$)";

// A stretch that began before the first of those windows is cut there. $4 is the cluster's window
// in seconds. With a window in $5, it acts only if a row lies that far ahead, and in the future by
// the database's own clock. It then begins later by as much as that clock is past $5.
const char* const kDiscardSql = R"(
WITH bound AS (
  SELECT $1::bigint + greatest(0, present - ahead) AS first
  FROM (SELECT nullif($5::text, '')::bigint AS ahead,
               ceil(extract(epoch FROM now())::numeric / $4::numeric)::bigint AS present) clocks
  WHERE ahead IS NULL
     OR (SELECT max(window_number) FROM needlepoint_results) >= greatest(ahead, present)),
discarded AS (
  DELETE FROM needlepoint_results WHERE window_number BETWEEN (TABLE bound) AND $2 AND revision < $3
  RETURNING *, window_number + 1 - round(extract(epoch FROM start)::numeric / $4::numeric) AS step),
emptied AS (
  DELETE FROM needlepoint_values
  WHERE (query, start, window_number) IN (SELECT query, start, window_number FROM discarded))
INSERT INTO needlepoint_results (query, window_number, start, windows, version, labels, exact,
  row_count, affected, revision, drained, suspects, seconds)
SELECT query, window_number - cut * step, start - (cut * step * $4::numeric)::float8 * interval '1 s',
  windows - cut, version, labels, exact, 0, affected, revision, drained, suspects, seconds
FROM discarded, LATERAL (SELECT ceil((window_number + 1 - (TABLE bound)) / greatest(step, 1)) AS cut) c
WHERE windows > cut ON CONFLICT DO NOTHING)";

// A row stands for `windows` of its query's, and its start tells how long each is. A query's rows
// come in window order, so after a restore only those beside a new one can overlap it.
// $3 is the cluster's window in seconds. $4 is the window of a result that an earlier statement of
// this transaction may have added.
const char* const kInsertSql = R"(
WITH added AS (
  INSERT INTO needlepoint_results (query, window_number, start, windows, version, labels, exact,
    row_count, affected, revision, drained, suspects, seconds)
  SELECT r.query, r.window_number, r.start,
    CASE WHEN r.windows = 1 THEN 1 ELSE greatest(1, least(r.windows, (
      SELECT div(r.window_number - p.window_number,
                 r.window_number + 1 - round(extract(epoch FROM r.start)::numeric / $3::numeric))
      FROM needlepoint_results p WHERE p.query = r.query AND p.start < r.start
      ORDER BY p.start DESC LIMIT 1))) END,
    r.version, r.labels, r.exact, r.row_count, r.affected, r.revision, r.drained, r.suspects,
    coalesce(r.seconds, $3::numeric::float8::numeric)
  FROM json_populate_recordset(NULL::needlepoint_results, $1) r
  WHERE (
    SELECT n.window_number - r.window_number < n.windows *
           (n.window_number + 1 - round(extract(epoch FROM n.start)::numeric / $3::numeric))
    FROM needlepoint_results n WHERE n.query = r.query AND n.start > r.start
      AND n.window_number > r.window_number
    ORDER BY n.start LIMIT 1) IS NOT TRUE
  ON CONFLICT DO NOTHING RETURNING query, window_number)
INSERT INTO needlepoint_values (query, window_number, start, key, name, low, high, exact, drained)
SELECT query, window_number, start, key, name, low, high, exact, drained
FROM json_populate_recordset(NULL::needlepoint_values, $2)
WHERE (query, window_number) IN (
  TABLE added UNION ALL SELECT query, window_number FROM needlepoint_results
  WHERE window_number = $4 AND xmin::text = (txid_current() % 4294967296)::text))";

namespace {

using delivery::Json;

// A key is repeated for each of its values, so a result's rows can be far larger than its line.
constexpr size_t kStatementValueBytes = 4 << 20;

// `shared` has the members that tie them to their result. `flush` empties `out`.
absl::Status AddValueRows(const delivery::ResultView& result, const std::string& shared,
                          std::string& out, const std::function<absl::Status()>& flush) {
  if (result.rows().empty()) return absl::OkStatus();
  const delivery::CoveredKeys covered(result);
  const bool is_sampled = result.json().contains("sampled");
  for (const Json& row : result.rows()) {
    if (out.size() >= kStatementValueBytes) NP_RETURN_IF_ERROR(flush());
    const Json key = result.KeyOf(row);
    const std::optional<Json> doubt = covered.Covering(result, key);
    const std::string start =
        fmt::format(R"({{{},"key":{},"exact":{},"drained":{})", shared, key.dump(),
                    !doubt && !is_sampled, !result.Drained().empty());
    const Json values = result.ValuesOf(row);
    if (values.empty()) out += start + "},";
    for (const auto& [name, value] : values.items()) {
      Json high = doubt ? Json() : value;
      if (doubt && doubt->at("bounds").contains(name)) high = doubt->at("bounds")[name][1];
      out += fmt::format(R"({0},"name":{1},"low":{2},"high":{3}}},)", start, Json(name).dump(),
                         value.dump(), high.dump());
    }
  }
  return absl::OkStatus();
}

// The tables have no column for `sampled`, and only their owner could add one.
std::string AffectedOf(const Json& result) {
  if (!result.contains("sampled")) return result["affected"].dump();
  Json affected = result["affected"];
  affected.push_back({{"keys", Json::object()},
                      {"reason", "sampled"},
                      {"bounds", Json::object()},
                      {"sampled", result["sampled"]}});
  return affected.dump();
}

}  // namespace

// PostgreSQL's text cannot hold a zero byte, so it is written as results write other odd bytes.
std::string ArrayForPostgres(std::string rows) {
  if (!rows.empty()) rows.pop_back();
  return '[' + absl::StrReplaceAll(rows, {{R"(\\)", R"(\\)"}, {R"(\u0000)", R"(\\x00)"}}) + ']';
}

absl::Status InsertResults(std::span<const delivery::SharedRecord> results, Nanos window_length,
                           const InsertOnce& insert) {
  std::string result_rows;
  std::string value_rows;
  Window unfinished = -1;
  const auto flush = [&](std::optional<Window> within) {
    return insert(
        {ArrayForPostgres(std::exchange(result_rows, {})),
         ArrayForPostgres(std::exchange(value_rows, {})), fmt::format("{}e-9", window_length),
         std::to_string(std::exchange(unfinished, within.value_or(-1)))},
        !within);
  };
  for (const delivery::SharedRecord& record : results) {
    if (IsInspectionsResult(record->lines[0])) continue;
    const auto parsed = delivery::ResultView::Parse(record->lines[0]);
    if (!parsed.ok()) continue;  // The alerter reports it.
    const delivery::ResultView& result = *parsed;
    const Json& json = result.json();
    const std::string shared =
        fmt::format(R"("query":{},"window_number":{},"start":{})", Json(record->query).dump(),
                    record->window, json.value("start", Json()).dump());
    const int64_t windows = record->repeats.lines.empty() ? record->repeats.count + 1 : 1;
    result_rows += fmt::format(
        R"({{{},"windows":{},"version":{},"labels":{},"exact":{},"row_count":{},"affected":{},)"
        R"("revision":{},"drained":{},"suspects":{},"seconds":{}}},)",
        shared, windows, json.value("version", Json()).dump(),
        json.value("labels", Json::object()).dump(), result.exact(), result.rows().size(),
        AffectedOf(json), record->revision, Json(result.Drained()).dump(), result.Suspects().dump(),
        json.value("seconds", Json()).dump());
    NP_RETURN_IF_ERROR(
        AddValueRows(result, shared, value_rows, [&] { return flush(record->window); }));
  }
  return flush(std::nullopt);
}

}  // namespace needlepoint::api
