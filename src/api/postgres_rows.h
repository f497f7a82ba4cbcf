// Results as rows of PostgreSQL's tables, which docs/operations/outputs.md describes.
#pragma once

#include <span>

#include "delivery/log.h"

namespace needlepoint::api {

extern const char* const kCreateTablesSql;

// Takes the first and the last window of a discard, its revision, and the two that it explains.
extern const char* const kDiscardSql;

// Adds each result with its values, but for the windows that have one already.
extern const char* const kInsertSql;

// A JSON array of the values, each of which has a comma after it.
std::string ArrayForPostgres(std::string rows);

// Gives `insert` the parameters of that statement, several times if the values are many. Those
// statements must then share a transaction.
using InsertOnce = std::function<absl::Status(const std::vector<std::string>&, bool is_last)>;
absl::Status InsertResults(std::span<const delivery::SharedRecord> results, Nanos window_length,
                           const InsertOnce& insert);

}  // namespace needlepoint::api
