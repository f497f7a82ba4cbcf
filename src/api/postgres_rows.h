// Results as rows of PostgreSQL's tables, which docs/operations/outputs.md describes.
#pragma once

#include <span>

#include "delivery/log.h"

namespace needlepoint::api {

extern const char* const kCreateTablesSql;

// Takes the first and the last window of a discard, and its revision.
extern const char* const kDiscardSql;

// Adds each result with its values, unless it is there already.
extern const char* const kInsertSql;
absl::StatusOr<std::vector<std::string>> InsertParameters(
    std::span<const delivery::SharedRecord> results);

}  // namespace needlepoint::api
