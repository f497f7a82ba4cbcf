#include "query/table_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "packet/prefix.h"
#include "query/limits.h"
#include "query/result.h"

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

// Two headings such as `first` and `last` give a range for the key that the first is named for, or
// else for a sole key that no column is named for.
void FindRange(const std::vector<std::string>& keys, CsvHeader& header) {
  const auto gist = [&](size_t i) {
    return absl::StrReplaceAll(
        absl::AsciiStrToLower(header.names[i]),
        {{"_", ""}, {"ip", ""}, {"range", ""}, {"address", ""}, {"addr", ""}});
  };
  const bool lacks_key = keys.size() == 1 && std::ranges::count(header.names, keys[0]) == 0;
  for (size_t i = 0; i + 1 < header.names.size(); ++i) {
    const std::string ends = gist(i) + ' ' + gist(i + 1);
    if (ends != "first last" && ends != "start end") continue;
    if (!lacks_key && std::ranges::count(keys, header.names[i]) == 0) continue;
    if (std::ranges::count(keys, header.names[i + 1]) > 0) continue;  // A pair of addresses.
    header.range_start = i;
    if (lacks_key) {
      header.names[i] = keys[0];
      header.names[i + 1].clear();
    }
    return;
  }
}

// The first row from that line on. Its `line` is 0 if there is none.
absl::StatusOr<CsvHeader> HeaderFrom(const std::string& path, std::string_view text, char separator,
                                     uint32_t line, const std::vector<std::string>& keys) {
  CsvHeader header{{separator}};
  const absl::Status read =
      ForEachCsvRow(path, text, {separator}, line, [&](uint32_t at, auto cells) {
        header.line = header.last_line = at;
        for (const std::string& cell : cells) {
          header.last_line += std::ranges::count(cell, '\n');
          header.names.push_back(ColumnNameFor(cell, keys));
          header.headings.push_back(cell);
          if (!cell.empty()) header.headed = header.names.size();
        }
        return absl::CancelledError();
      });
  if (!absl::IsCancelled(read)) NP_RETURN_IF_ERROR(read);
  FindRange(keys, header);
  return header;
}

// Among the first rows from that line on.
absl::StatusOr<CsvHeader> SearchHeader(const std::string& path, std::string_view text,
                                       uint32_t line, const std::vector<std::string>& keys) {
  const auto merit = [&](const CsvHeader& header) {
    const auto named = [&](const auto& key) { return std::ranges::count(header.names, key) > 0; };
    return std::tuple(std::ranges::count_if(keys, named), -int64_t{header.line}, header.headed);
  };
  std::optional<CsvHeader> best;
  absl::Status unreadable;  // The first row that is faulty, and that no other separator divides.
  for (uint32_t rows = 0; rows <= kMostRowsAboveHeader; ++rows, ++line) {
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
  return *std::move(best);
}

// Different headings can have one name, as `VLAN` and `VLAN组` do. It goes to the one that is
// written so, and the others' columns are skipped.
absl::Status SettleNames(const std::string& path, const std::vector<std::string>& keys,
                         CsvHeader& header) {
  const std::vector<std::string> names = header.names;
  for (size_t i = 0; i < names.size(); ++i) {
    if (names[i].size() > kMaxNameBytes) {
      return BadInput("{}:{}: a name may have at most {} bytes", path, header.line, kMaxNameBytes);
    }
    for (size_t other = 0; other < i && !names[i].empty(); ++other) {
      if (names[other] != names[i]) continue;
      if (header.headings[other] == header.headings[i]) {
        return BadInput("{}:{}: two columns are named `{}`", path, header.line,
                        EscapeText(header.headings[i]));
      }
      for (const size_t one : {other, i}) {
        if (header.headings[one] != names[one]) header.names[one].clear();
      }
      header.notes[names[i]] =
          fmt::format("{}:{}: the headings `{}` and `{}` would both be the column `{}`; rename one",
                      path, header.line, EscapeText(header.headings[other]),
                      EscapeText(header.headings[i]), names[i]);
    }
  }
  for (const std::string& name : header.names) header.notes.erase(name);
  for (const std::string& key : keys) {
    if (header.notes.contains(key)) return BadInput("{}", header.notes[key]);
  }
  return absl::OkStatus();
}

bool IsAddress(std::string_view cell) {
  return ParsePrefix(cell.substr(0, cell.find_first_of("/- "))).has_value();
}

// A line that begins with `#` is a row only if it could be one.
CsvDialect::Comments CommentsBelow(const CsvHeader& header, std::string_view text,
                                   const std::vector<std::string>& keys) {
  if (std::ranges::count(keys, header.names[0]) == 0) return CsvDialect::Comments::kUndivided;
  const std::string_view row = FindFirstEntry(text, header.last_line + 1).text;
  const std::string_view cell = row.substr(0, row.find(header.dialect.separator));
  const bool has_addresses =
      IsAddress(cell.starts_with('"') ? cell.substr(1, cell.size() - 2) : cell);
  return has_addresses ? CsvDialect::Comments::kAll : CsvDialect::Comments::kNone;
}

}  // namespace

absl::StatusOr<CsvHeader> FindHeader(const std::string& path, std::string_view text,
                                     const std::vector<std::string>& keys) {
  const FirstEntry entry = FindFirstEntry(text, 1);
  absl::StatusOr<CsvHeader> header = SearchHeader(path, text, 1, keys);
  const bool may_be_list = keys.size() == 1 && IsAddress(entry.text) &&
                           entry.text.find_first_of(",;\t") == entry.text.npos;
  if (may_be_list && (!header.ok() || header->line < entry.line)) {
    constexpr char kUnitSeparator = '\x1f';  // No line has it.
    return CsvHeader{.dialect = {kUnitSeparator, false, CsvDialect::Comments::kAlsoAfterCells},
                     .names = keys,
                     .headed = 1};
  }
  // Any number of comments may come first, and the last of them may be the header.
  if (!header.ok() && entry.last_comment_line > kMostRowsAboveHeader) {
    header = SearchHeader(path, text, entry.last_comment_line, keys);
  }
  NP_RETURN_IF_ERROR(header.status());
  NP_RETURN_IF_ERROR(SettleNames(path, keys, *header));
  header->has_quotes = FindFirstEntry(text, header->line).text.starts_with('"');
  header->dialect.comments = CommentsBelow(*header, text, keys);
  return header;
}

}  // namespace needlepoint::query
