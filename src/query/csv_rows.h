// The rows of a CSV file, as spreadsheets and address managers save them.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint::query {

// A file's text without its byte order mark. One that is marked as UTF-16 is converted.
absl::StatusOr<std::string> AsUtf8(const std::string& path, std::string_view bytes);

// `line` is where the row starts. Cells have no space around them.
using TakeCsvRow = std::function<absl::Status(uint32_t line, std::span<const std::string> cells)>;

// Begins at `from_line`, leaves out rows whose cells are all empty, and stops at the first error.
absl::Status ForEachCsvRow(const std::string& path, std::string_view text, char separator,
                           uint32_t from_line, const TakeCsvRow& take);

}  // namespace needlepoint::query
