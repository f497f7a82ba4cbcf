// Finds numbers that the grammar would read in another way than their writer may have meant.
#pragma once

#include "query/diagnostic.h"

namespace needlepoint::query {

// Refuses a number that begins with a zero, and a comma that may separate thousands, as in `1,500`.
// Such a comma passes only in a set that has no space after any comma, as in `{80,443}`.
absl::Status CheckTypedNumbers(const SourceFile& file);

}  // namespace needlepoint::query
