// `query test`: in which past windows each query would have had a row.
#pragma once

#include "cli/query_changes.h"

namespace needlepoint::cli {

absl::Status TestQueries(const ChangeOptions& options);

}  // namespace needlepoint::cli
