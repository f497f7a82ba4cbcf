// A connection to PostgreSQL, for a thread that may block.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"

struct pg_conn;

namespace needlepoint::api {

class PostgresConnection {
 public:
  // A stop ends a statement's wait at once.
  PostgresConnection(std::string url, std::stop_token stop);

  std::string role() const;  // Empty if the URL names none.
  bool is_open() const { return connection_ != nullptr; }
  absl::Status Open();

  // One transaction, which may have several statements if it has no parameters. After a failure it
  // may have been committed, and the connection is closed.
  absl::Status Run(const char* sql, const std::vector<std::string>& parameters = {});
  // Likewise, for a query of one column. It gives the first row's value, if there is a row.
  absl::StatusOr<std::optional<std::string>> Ask(const char* sql,
                                                 const std::vector<std::string>& parameters);

 private:
  bool Send(const char* sql, const std::vector<std::string>& parameters);
  absl::Status AwaitResults();
  absl::Status Failure() const;

  const std::string url_;
  const std::stop_token stop_;
  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::optional<std::string> answer_;  // Of the last statement that has ended.
};

}  // namespace needlepoint::api
