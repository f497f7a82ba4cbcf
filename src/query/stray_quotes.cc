#include "query/stray_quotes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

#include "packet/prefix.h"
#include "query/limits.h"

namespace needlepoint::query {
namespace {

using Pieces = std::vector<std::string>;

// What lies between two ditto marks of a column is read as one cell in quotes.
bool LiesBetweenDittos(std::span<const std::string> cells, size_t at, char separator) {
  const std::string& cell = cells[at];
  return cells.size() > 1 && (at + 1 == cells.size() || cell.starts_with(separator)) &&
         (at == 0 || cell.ends_with(separator)) &&
         std::ranges::count(cell, separator) % (std::ssize(cells) - 1) == 0;
}

// Both have an address, or both a number, in some column.
bool AreLikeRows(const Pieces& one, const Pieces& other) {
  for (size_t i = 0; i < one.size(); ++i) {
    const std::string a(absl::StripAsciiWhitespace(one[i]));
    const std::string b(absl::StripAsciiWhitespace(other[i]));
    int64_t number = 0;
    if (ParsePrefix(a) && ParsePrefix(b)) return true;
    if (absl::SimpleAtoi(a, &number) && absl::SimpleAtoi(b, &number)) return true;
  }
  return false;
}

// Taken without quotes, its lines are of one width. Two lines of a postal address can be that too.
bool LinesAreRows(std::string_view lines, char separator) {
  Pieces first;
  size_t count = 0;
  bool is_alike = false;
  const absl::string_view text(lines.data(), lines.size());
  for (const auto line : absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    const Pieces pieces = absl::StrSplit(line, absl::MaxSplits(separator, kMaxListItems));
    if (count++ == 0) first = pieces;
    if (pieces.size() != first.size() || pieces.size() == 1) return false;
    is_alike = is_alike || (count > 1 && AreLikeRows(first, pieces));
  }
  return is_alike || count > 2;
}

}  // namespace

bool HasSwallowedRows(std::span<const std::string> cells, std::string_view lines, char separator) {
  for (size_t i = 0; i < cells.size(); ++i) {
    if (LiesBetweenDittos(cells, i, separator)) return true;
    // Notes have commas, but seldom tabs.
    const bool has_lines = cells[i].find_first_of("\r\n") != std::string::npos;
    if (has_lines && separator == '\t' && cells[i].find('\t') != std::string::npos) return true;
  }
  return LinesAreRows(lines, separator);
}

}  // namespace needlepoint::query
