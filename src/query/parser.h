// From text to syntax.
#pragma once

#include "query/syntax.h"

namespace needlepoint::query {

// The result points into `file`.
absl::StatusOr<syntax::File> Parse(const SourceFile& file);

}  // namespace needlepoint::query
