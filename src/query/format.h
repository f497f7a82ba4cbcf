// Checked queries, written back in the language, for `explain`.
#pragma once

#include <string>

#include "query/query.h"

namespace needlepoint::query {

// Parses back to the same expression.
std::string FormatExpr(const Expr& expr);

// Such as "reduce syns = count() by ip.dst". Other steps are named by index: "join #3 on ip.dst".
std::string FormatStep(const Step& step);

}  // namespace needlepoint::query
