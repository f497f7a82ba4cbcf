// Aligned columns for a terminal.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace needlepoint::cli {

// With control characters written as \xHH: packets and query files must not drive a terminal.
std::string Printable(std::string_view text, std::string_view spared = "");

// The first row is the heading. Each line starts with `indent`.
std::string FormatTable(std::vector<std::vector<std::string>> rows, std::string_view indent = "");

}  // namespace needlepoint::cli
