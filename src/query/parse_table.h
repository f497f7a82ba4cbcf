// From the text of a CSV file to a table. Errors name the line.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "query/table.h"

namespace needlepoint::query {

struct ParsedTable {
  TableRef table;
  // By column: why it is text though it holds numbers, or why the table lacks it.
  std::map<std::string, std::string> notes;
};

// `text` is UTF-8, and `keys` are different names of its columns.
// `bytes_of_others` is the memory of the tables that come with it.
absl::StatusOr<ParsedTable> ParseTable(const std::string& path, std::string_view text,
                                       const std::vector<std::string>& keys,
                                       size_t bytes_of_others = 0);

}  // namespace needlepoint::query
