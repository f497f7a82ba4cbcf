#include "api/postgres_event_sink.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <nlohmann/json.hpp>

#include "api/postgres_rows.h"
#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

// It finds the table as kCreateTablesSql finds the others.
constexpr const char* kCreateEventsSql = R"(
DO $$ BEGIN
  IF to_regclass(CASE WHEN has_schema_privilege(current_schema(), 'CREATE')
                 THEN quote_ident(current_schema()) || '.' ELSE '' END || 'needlepoint_events') IS NULL THEN
    CREATE TABLE needlepoint_events (
      id text NOT NULL, window_number bigint NOT NULL, event text NOT NULL, query text NOT NULL,
      start timestamptz, key jsonb, certainty text NOT NULL, early boolean NOT NULL,
      body jsonb NOT NULL, PRIMARY KEY (id, window_number, event));
    CREATE INDEX ON needlepoint_events (query, start);
  END IF;
END $$)";

constexpr const char* kInsertEventsSql = R"(
INSERT INTO needlepoint_events (id, window_number, event, query, start, key, certainty, early, body)
SELECT e ->> 'id', (e ->> 'window')::bigint, e ->> 'event', e ->> 'query',
  (e ->> 'start')::timestamptz, nullif(e -> 'key', 'null'), coalesce(e ->> 'certainty', 'certain'),
  e -> 'early' IS NOT NULL, e
FROM jsonb_array_elements($1::jsonb) e ON CONFLICT DO NOTHING)";

WriteMarks::RowKey RowKeyOf(const std::string& line) {
  const auto event = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!event.is_object()) return {"", "0", ""};
  return {event.value("id", ""), std::to_string(event.value("window", Window{0})),
          event.value("event", "")};
}

}  // namespace

// The marks, and on the next line the role that was allowed to write.
std::string PostgresEventSink::Memory() const {
  return was_allowed_ ? written_.marks().ToString() + '\n' + role_ : "";
}

void PostgresEventSink::Recall(const std::string& memory) {
  const size_t end = memory.find('\n');
  was_allowed_ |= end != std::string::npos && memory.substr(end + 1) == role_;
  written_.Recall(memory.substr(0, end));
}

void PostgresEventSink::Send(const Lines& lines, std::function<void(Outcome)> done) {
  std::string events;
  size_t count = 0;
  while (count < std::min(lines.size(), kMaxBatchEvents) && events.size() < kMaxBatchBytes)
    events += lines[count++].line() + ',';
  Write(std::move(events),
        [this, count, done = std::move(done), first = lines[0].after,
         last_row = RowKeyOf(lines[count - 1].line())](const absl::Status& failure) {
          if (!failure.ok() || written_.marks().IsRewindDue()) return done({.failure = failure});
          if (was_allowed_) written_.marks().Note(first, last_row, net::WallNow());
          done({.finished = count});
        });
}

// This creates the table. While no event waits, the output of results reports a database that is
// away.
void PostgresEventSink::Refresh(bool /*is_first*/, std::function<void(absl::Status)> done) {
  Write("", [done = std::move(done)](const auto& /*failure*/) { done(absl::OkStatus()); });
}

// A role that was set up for results alone goes on with those, and is no failure. If it has lost
// its rights, the events wait for them.
void PostgresEventSink::Write(std::string events, std::function<void(absl::Status)> done) {
  net::asio::post(thread_, [this, events = std::move(events), done = std::move(done)]() mutable {
    net::asio::post(io_, [this, status = Insert(std::move(events)), done = std::move(done)] {
      was_allowed_ |= status.ok();
      const bool denied = absl::IsPermissionDenied(status) && !was_allowed_;
      if (!std::exchange(was_denied_, denied) && denied)
        spdlog::warn("PostgreSQL gets no alert events: {}", std::string(status.message()));
      done(denied ? absl::OkStatus() : status);
    });
  });
}

absl::Status PostgresEventSink::Insert(std::string events) {
  const bool is_new = !connection_.is_open();
  if (is_new) {
    NP_RETURN_IF_ERROR(connection_.Open());
    NP_RETURN_IF_ERROR(connection_.Run(kCreateEventsSql));
  }
  NP_RETURN_IF_ERROR(written_.Check(connection_, is_new));
  if (written_.marks().IsRewindDue()) return absl::OkStatus();
  return connection_.Run(kInsertEventsSql, {ArrayForPostgres(std::move(events))});
}

}  // namespace needlepoint::api
