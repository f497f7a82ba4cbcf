#include "query/table_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

#include "query/csv_rows.h"
#include "query/limits.h"

namespace needlepoint::query {
namespace {

constexpr uint32_t kMostRowsAboveHeader = 10;

// A heading as a query can write it: `VLAN ID` is `VLAN_ID`. A key may be in any case.
std::string ColumnNameFor(std::string_view heading, const std::vector<std::string>& keys) {
  std::string name;
  bool gap = false;
  for (const char c : heading) {
    const bool fits = absl::ascii_isalnum(c) || c == '_' || c == '.';
    if (fits && (name.empty() ? !absl::ascii_isalpha(c) && c != '_' : gap)) name += '_';
    if (fits) name += c;
    gap = !fits;
  }
  const auto key = std::ranges::find_if(
      keys, [&](const auto& one) { return absl::EqualsIgnoreCase(one, name); });
  return key == keys.end() ? name : *key;
}

// The first row from that line on. Its `line` is 0 if there is none.
absl::StatusOr<CsvHeader> HeaderFrom(const std::string& path, std::string_view text, char separator,
                                     uint32_t line, const std::vector<std::string>& keys) {
  CsvHeader header{separator};
  const absl::Status read =
      ForEachCsvRow(path, text, separator, line, [&](uint32_t at, auto cells) {
        header.line = header.last_line = at;
        for (const std::string& cell : cells) {
          header.last_line += std::ranges::count(cell, '\n');
          header.names.push_back(ColumnNameFor(cell, keys));
          if (!cell.empty()) header.headed = header.names.size();
        }
        return absl::CancelledError();
      });
  if (!absl::IsCancelled(read)) NP_RETURN_IF_ERROR(read);
  return header;
}

}  // namespace

absl::StatusOr<CsvHeader> FindHeader(const std::string& path, std::string_view text,
                                     const std::vector<std::string>& keys) {
  const auto merit = [&](const CsvHeader& header) {
    const auto named = [&](const auto& key) { return std::ranges::count(header.names, key) > 0; };
    return std::tuple(std::ranges::count_if(keys, named), -int64_t{header.line}, header.headed);
  };
  std::optional<CsvHeader> best;
  absl::Status unreadable;  // The first row that is faulty, and that no other separator divides.
  for (uint32_t rows = 0, line = 1; rows <= kMostRowsAboveHeader; ++rows, ++line) {
    absl::Status fault;
    bool divided = false;
    for (const uint32_t from = line; const char separator : {',', ';', '\t'}) {
      absl::StatusOr<CsvHeader> header = HeaderFrom(path, text, separator, from, keys);
      fault.Update(header.status());
      if (!header.ok() || header->line == 0) continue;
      line = std::max(line, header->last_line);
      divided |= header->names.size() > 1;
      if (!best || merit(*header) > merit(*best)) best = *std::move(header);
    }
    if (!divided) unreadable.Update(fault);
  }
  for (const std::string& key : keys) {
    if (best && std::ranges::count(best->names, key) > 0) continue;
    NP_RETURN_IF_ERROR(unreadable);
    if (!best) break;
    return BadInput("{}:{}: this row must name the columns, but has no `{}`: it has {}", path,
                    best->line, key, fmt::join(best->names, ", "));
  }
  if (!best) return BadInput("{}: it is empty; its first row must name the columns", path);
  for (const std::string& name : best->names) {
    if (name.size() > kMaxNameBytes) {
      return BadInput("{}:{}: a name may have at most {} bytes", path, best->line, kMaxNameBytes);
    }
    if (name.empty() || std::ranges::count(best->names, name) == 1) continue;
    return BadInput("{}:{}: two columns are named `{}`", path, best->line, name);
  }
  return *std::move(best);
}

}  // namespace needlepoint::query
