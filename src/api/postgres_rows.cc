#include "api/postgres_rows.h"

#include <absl/strings/str_replace.h>

#include "delivery/result_view.h"

namespace needlepoint::api {

// It looks first, so that a role which may not create tables can use them.
const char* const kCreateTablesSql = R"(
DO $$ BEGIN
  IF to_regclass('needlepoint_results') IS NULL THEN
    CREATE TABLE needlepoint_results (
      query text NOT NULL, window_number bigint NOT NULL, start timestamptz NOT NULL,
      windows bigint NOT NULL, version bigint NOT NULL, labels jsonb NOT NULL,
      exact boolean NOT NULL, row_count integer NOT NULL, affected jsonb NOT NULL,
      revision bigint NOT NULL, PRIMARY KEY (window_number, query));
    CREATE INDEX ON needlepoint_results (query, start);
  END IF;
  IF to_regclass('needlepoint_values') IS NULL THEN
    CREATE TABLE needlepoint_values (
      query text NOT NULL, window_number bigint NOT NULL, start timestamptz NOT NULL,
      key jsonb NOT NULL, name text, low bigint, high bigint, exact boolean NOT NULL);
    CREATE INDEX ON needlepoint_values (query, start);
  END IF;
END $$)";

const char* const kDiscardSql = R"(
WITH discarded AS (
  DELETE FROM needlepoint_results WHERE window_number BETWEEN $1 AND $2 AND revision < $3
  RETURNING query, start, window_number)
DELETE FROM needlepoint_values WHERE (query, start, window_number) IN (TABLE discarded))";

const char* const kInsertSql = R"(
WITH added AS (
  INSERT INTO needlepoint_results
  SELECT * FROM json_populate_recordset(NULL::needlepoint_results, $1)
  ON CONFLICT DO NOTHING RETURNING query, window_number)
INSERT INTO needlepoint_values
SELECT * FROM json_populate_recordset(NULL::needlepoint_values, $2)
WHERE (query, window_number) IN (TABLE added))";

namespace {

using delivery::Json;

// `shared` has the members that tie them to their result.
void AddValueRows(const delivery::ResultView& result, const std::string& shared, std::string& out) {
  if (result.rows().empty()) return;
  const delivery::CoveredKeys covered(result);
  for (const Json& row : result.rows()) {
    const Json key = result.KeyOf(row);
    const std::optional<Json> doubt = covered.Covering(result, key);
    const std::string start =
        fmt::format(R"({{{},"key":{},"exact":{})", shared, key.dump(), !doubt);
    const Json values = result.ValuesOf(row);
    if (values.empty()) out += start + "},";
    for (const auto& [name, value] : values.items()) {
      Json high = doubt ? Json() : value;
      if (doubt && doubt->at("bounds").contains(name)) high = doubt->at("bounds")[name][1];
      out += fmt::format(R"({0},"name":{1},"low":{2},"high":{3}}},)", start, Json(name).dump(),
                         value.dump(), high.dump());
    }
  }
}

// PostgreSQL's text cannot hold a zero byte, so it is written as results write other odd bytes.
std::string ArrayOf(std::string rows) {
  if (!rows.empty()) rows.pop_back();
  return '[' + absl::StrReplaceAll(rows, {{R"(\\)", R"(\\)"}, {R"(\u0000)", R"(\\x00)"}}) + ']';
}

}  // namespace

absl::StatusOr<std::vector<std::string>> InsertParameters(
    std::span<const delivery::SharedRecord> results) {
  std::string result_rows;
  std::string value_rows;
  for (const delivery::SharedRecord& record : results) {
    NP_ASSIGN_OR_RETURN(const auto result, delivery::ResultView::Parse(record->lines[0]));
    const Json& json = result.json();
    const std::string shared =
        fmt::format(R"("query":{},"window_number":{},"start":{})", Json(record->query).dump(),
                    record->window, json.value("start", Json()).dump());
    const int64_t windows = record->repeats.lines.empty() ? record->repeats.count + 1 : 1;
    result_rows += fmt::format(
        R"({{{},"windows":{},"version":{},"labels":{},"exact":{},"row_count":{},"affected":{},)"
        R"("revision":{}}},)",
        shared, windows, json.value("version", Json()).dump(),
        json.value("labels", Json::object()).dump(), result.exact(), result.rows().size(),
        json["affected"].dump(), record->revision);
    AddValueRows(result, shared, value_rows);
  }
  return std::vector{ArrayOf(std::move(result_rows)), ArrayOf(std::move(value_rows))};
}

}  // namespace needlepoint::api
