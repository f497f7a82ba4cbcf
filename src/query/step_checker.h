// From a query's body to its steps.
#pragma once

#include "query/scope.h"

namespace needlepoint::query {

// Every `let` is checked, but only the steps that lead to the output are returned.
absl::StatusOr<std::vector<Step>> CheckBody(const syntax::Body& body, Scope& scope);

}  // namespace needlepoint::query
