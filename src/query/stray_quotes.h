// Tells a cell with line breaks from rows that lie between two stray quotes, such as ditto marks.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace needlepoint::query {

// `cells` were read from `lines`, which are several.
bool HasSwallowedRows(std::span<const std::string> cells, std::string_view lines, char separator);

}  // namespace needlepoint::query
