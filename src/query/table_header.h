// Finds the row of a CSV file that names its columns, and the separator.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace needlepoint::query {

struct CsvHeader {
  char separator = ',';
  uint32_t line = 0;
  uint32_t last_line = 0;          // A quoted cell may have several.
  std::vector<std::string> names;  // For each cell. Empty if no query could name its column.
  size_t headed = 0;               // The cells up to the last one that is not empty.
};

// The first row that names all the keys, with whichever separator makes it do so.
absl::StatusOr<CsvHeader> FindHeader(const std::string& path, std::string_view text,
                                     const std::vector<std::string>& keys);

}  // namespace needlepoint::query
