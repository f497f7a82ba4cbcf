// Reads a table's ranges of addresses as the prefixes that make them up.
#pragma once

#include <string>
#include <vector>

#include "packet/prefix.h"
#include "query/csv_rows.h"
#include "query/table_header.h"

namespace needlepoint::query {

Prefix LastAddressOf(Prefix prefix);

// Reads the file from its first row on.
using ReadAllRows = std::function<absl::Status(const TakeCsvRow&)>;

// Gives `take` a row for each prefix of a key's range, and any other row as it is. A range is
// `FIRST-LAST` in one cell, or the header's two columns for it. The arguments outlive the function.
TakeCsvRow ExpandingRanges(const std::string& path, const CsvHeader& header,
                           const std::vector<std::string>& keys, ReadAllRows read_all,
                           TakeCsvRow take);

}  // namespace needlepoint::query
