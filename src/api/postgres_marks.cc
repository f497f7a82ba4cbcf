#include "api/postgres_marks.h"

#include "net/trace_clock.h"

namespace needlepoint::api {
namespace {

// It gives nothing to a role that may only add rows.
constexpr const char* kServerSql =
    "SELECT pg_postmaster_start_time() WHERE has_table_privilege($1::text, 'SELECT')";

}  // namespace

absl::Status PostgresMarks::Check(PostgresConnection& connection, bool is_new) {
  if (is_new) checked_server_.reset();
  NP_ASSIGN_OR_RETURN(const std::optional<std::string> server,
                      connection.Ask(kServerSql, {table_}));
  if (!server || server == checked_server_) return absl::OkStatus();
  const auto has_row = [&](const WriteMarks::RowKey& key) -> absl::StatusOr<bool> {
    NP_ASSIGN_OR_RETURN(const std::optional<std::string> found, connection.Ask(find_sql_, key));
    return found.has_value();
  };
  NP_RETURN_IF_ERROR(marks_.Check(has_row, net::WallNow()));
  checked_server_ = server;
  return absl::OkStatus();
}

void PostgresMarks::Recall(const std::string& memory) {
  marks_ = WriteMarks::Parse(memory);
  checked_server_.reset();
}

}  // namespace needlepoint::api
