// Finds out whether one of PostgreSQL's tables has lost rows that it had committed.
#pragma once

#include "api/postgres_connection.h"
#include "api/write_marks.h"

namespace needlepoint::api {

// Its sink's thread may use it during a call of the sink, and the loop between two.
class PostgresMarks {
 public:
  // `find_sql` gives a row if the table has the one whose key is in the parameters.
  PostgresMarks(const char* table, const char* find_sql) : table_(table), find_sql_(find_sql) {}

  // Due before each write. It looks for the rows only on a new connection or at another server,
  // as a pooler may hide a failover. So rows that an operator deletes are not at once put back.
  absl::Status Check(PostgresConnection& connection, bool is_new);

  void Recall(const std::string& memory);
  WriteMarks& marks() { return marks_; }
  const WriteMarks& marks() const { return marks_; }

 private:
  const char* const table_;
  const char* const find_sql_;
  WriteMarks marks_;
  std::optional<std::string> checked_server_;  // When it started.
};

}  // namespace needlepoint::api
