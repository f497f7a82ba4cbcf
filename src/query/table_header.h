// Finds the row of a CSV file that names its columns, and the separator.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "query/csv_rows.h"

namespace needlepoint::query {

struct CsvHeader {
  CsvDialect dialect;
  uint32_t line = 0;                  // 0 in a list of addresses, which has no header.
  uint32_t last_line = 0;             // A quoted cell may have several.
  std::vector<std::string> names;     // For each cell. Empty if no query could name its column.
  std::vector<std::string> headings;  // As the file has them.
  std::map<std::string, std::string> notes;  // By name, for those that several headings would have.
  std::optional<size_t> range_start;         // A key's column, if the next may end its range.
  bool has_quotes = false;
  size_t headed = 0;  // The cells up to the last one that is not empty.
};

// The first row that names all the keys, with whichever separator makes it do so. A list of
// addresses is given one, which names its only key.
absl::StatusOr<CsvHeader> FindHeader(const std::string& path, std::string_view text,
                                     const std::vector<std::string>& keys);

}  // namespace needlepoint::query
