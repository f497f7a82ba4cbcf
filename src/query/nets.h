#pragma once

#include <vector>

#include "packet/prefix.h"
#include "query/query.h"

namespace needlepoint::query {

// Whether each packet that passes has an address in the nets, which are merged.
bool KeepsToNets(const Expr& condition, const std::vector<Prefix>& nets);

}  // namespace needlepoint::query
