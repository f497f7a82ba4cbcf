// Every template takes `allow = ADDRESSES`, and then gives no row that has one of them.
#pragma once

#include "query/scope.h"

namespace needlepoint::query {

// Not if the template has a parameter of that name itself.
bool IsAllowList(const syntax::Argument& argument, const syntax::Template& pattern);

// Appends the filter.
absl::Status DropAllowed(const syntax::Term& list, Scope& scope, std::vector<Step>& steps);

}  // namespace needlepoint::query
