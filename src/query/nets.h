// What a query's steps prove about the addresses in its rows.
#pragma once

#include <vector>

#include "packet/prefix.h"
#include "query/query.h"

namespace needlepoint::query {

// Whether each packet that passes has its source or destination in the nets, which are merged.
bool KeepsToNets(const Expr& condition, const std::vector<Prefix>& nets);

// The longest prefixes to which addresses are cut.
struct Cut {
  int v4 = 32;
  int v6 = 128;
  auto operator<=>(const Cut&) const = default;
};

// Whether a column of the output holds only what lies in the nets, also once it is cut so.
bool ColumnKeepsToNets(const Query& query, const std::string& column, Cut cut,
                       const std::vector<Prefix>& nets);

}  // namespace needlepoint::query
