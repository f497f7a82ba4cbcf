// `query test`: in which past windows each query would have had a row.
#pragma once

#include <string>
#include <vector>

#include "api/protocol.h"
#include "cli/query_changes.h"

namespace needlepoint::cli {

// The reasons why a result without rows may yet have had one.
std::vector<std::string> DoubtsOfAlerting(const api::Json& result);

absl::Status TestQueries(const ChangeOptions& options);

}  // namespace needlepoint::cli
