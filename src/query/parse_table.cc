#include "query/parse_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/csv_rows.h"
#include "query/limits.h"
#include "query/result.h"

namespace needlepoint::query {
namespace {

constexpr uint32_t kMostRowsAboveHeader = 10;
constexpr double kExactInDouble = 1e15;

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

struct CsvHeader {
  char separator = ',';
  uint32_t line = 0;
  std::vector<std::string> names;
};

// The first row that names all the keys, with whichever separator makes it do so.
absl::StatusOr<CsvHeader> FindHeader(const std::string& path, std::string_view text,
                                     const std::vector<std::string>& keys) {
  const auto merit = [&](const CsvHeader& header) {
    const auto named = [&](const auto& key) { return std::ranges::count(header.names, key) > 0; };
    return std::tuple(std::ranges::count_if(keys, named), -int64_t{header.line},
                      header.names.size());
  };
  std::optional<CsvHeader> best;
  absl::Status unreadable;
  for (const char separator : {',', ';', '\t'}) {
    uint32_t rows = 0;
    const absl::Status read = ForEachCsvRow(path, text, separator, [&](uint32_t line, auto cells) {
      CsvHeader header{separator, line};
      for (const std::string& cell : cells) header.names.push_back(ColumnNameFor(cell, keys));
      if (!best || merit(header) > merit(*best)) best = std::move(header);
      return ++rows > kMostRowsAboveHeader ? absl::CancelledError() : absl::OkStatus();
    });
    if (!absl::IsCancelled(read)) unreadable.Update(read);
  }
  if (!best) {
    return unreadable.ok() ? BadInput("{}: it is empty; its first row must name the columns", path)
                           : unreadable;
  }
  for (const std::string& key : keys) {
    if (std::ranges::count(best->names, key) > 0) continue;
    return BadInput("{}:{}: this row must name the columns, but has no `{}`: it has {}", path,
                    best->line, key, fmt::join(best->names, ", "));
  }
  for (const std::string& name : best->names) {
    if (name.size() > kMaxNameBytes) {
      return BadInput("{}:{}: a name may have at most {} bytes", path, best->line, kMaxNameBytes);
    }
    if (name.empty() || std::ranges::count(best->names, name) == 1) continue;
    return BadInput("{}:{}: two columns are named `{}`", path, best->line, name);
  }
  return *std::move(best);
}

// Also `12000.0` and `1.2E+04`, but not `12.000`, which some write for twelve thousand.
Value AsWholeNumber(const std::string& text) {
  if (int64_t number = 0; absl::SimpleAtoi(text, &number)) return number;
  const bool is_plain =
      text.ends_with(".0") || text.ends_with(".00") || text.find('+', 1) != std::string::npos;
  double real = 0;
  const bool is_whole = is_plain && absl::SimpleAtod(text, &real) &&
                        std::abs(real) < kExactInDouble && std::trunc(real) == real;
  return is_whole ? Value(static_cast<int64_t>(real)) : Value();
}

Value AsAddressOrPrefix(const std::string& text) {
  const std::optional<Prefix> prefix = ParsePrefix(text);
  return prefix ? Value(*prefix) : Value();
}

std::string WhyNoPrefix(const std::string& text) {
  const size_t slash = text.find('/');
  const std::optional<Prefix> address = ParsePrefix(text.substr(0, slash));
  int length = -1;
  if (address && absl::SimpleAtoi(text.substr(slash + 1), &length) && length >= 0 &&
      length < address->MaxLength()) {
    return fmt::format("has bits set past its length; did you mean `{}`?",
                       FormatPrefix(address->Truncated(length)));
  }
  return "is not an IP address or prefix, such as 192.0.2.1, 192.0.2.0/24 or 2001:db8::/32";
}

// Gathers a column's cells, and then finds its type.
class ColumnReader {
 public:
  ColumnReader(std::string name, size_t position) : position_(position) {
    column_.name = std::move(name);
  }

  const std::string& name() const { return column_.name; }

  // Returns whether the row has this cell.
  bool Add(uint32_t line, std::span<const std::string> cells) {
    if (position_ >= cells.size() || cells[position_].empty()) {
      column_.codes.push_back(0);
      return false;
    }
    const auto [known, is_new] = codes_.try_emplace(cells[position_], texts_.size());
    if (is_new) texts_.push_back({cells[position_], line});
    column_.codes.push_back(known->second);
    return true;
  }

  absl::StatusOr<TableColumn> Finish(const std::string& path, bool is_key, ParsedTable& parsed) && {
    codes_ = {};
    const size_t all = texts_.size() - 1;
    // A key with a mistyped address must not pass for text.
    if (is_key && (2 * Convert(AsAddressOrPrefix) > all || name() == "prefix")) {
      if (const Text* bad = FirstUnconverted()) {
        return BadInput("{}:{}: `{}` {}", path, bad->line, EscapeText(bad->text),
                        WhyNoPrefix(bad->text));
      }
      column_.type = std::ranges::any_of(values_, IsNetwork) ? Type::kPrefix : Type::kAddress;
    } else if (const size_t numbers = Convert(AsWholeNumber); numbers < all) {
      if (const Text* bad = FirstUnconverted(); numbers > 0 || absl::ascii_isdigit(bad->text[0])) {
        parsed.notes[name()] =
            fmt::format("{}:{}: `{}` is text, as `{}` is not a whole number in plain digits", path,
                        bad->line, name(), EscapeText(bad->text));
      }
      column_.type = Type::kText;
      Convert([](const std::string& text) { return Value(text); });
    }
    SortValues();
    return std::move(column_);
  }

 private:
  struct Text {
    std::string text;
    uint32_t line = 0;  // Its first.
  };

  // Returns how many of the texts gave a value.
  size_t Convert(Value (*convert)(const std::string&)) {
    values_.resize(texts_.size());
    for (size_t i = 1; i < texts_.size(); ++i) values_[i] = convert(texts_[i].text);
    return values_.size() - std::ranges::count_if(values_, IsAbsent);
  }

  const Text* FirstUnconverted() const {
    const auto found = std::find_if(values_.begin() + 1, values_.end(), IsAbsent);
    return found == values_.end() ? nullptr : &texts_[found - values_.begin()];
  }

  void SortValues() {
    texts_ = {};
    std::vector<uint32_t> order(values_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](uint32_t code) -> Value& { return values_[code]; });
    std::vector<uint32_t> sorted_code(order.size());
    for (const uint32_t code : order) {
      if (column_.values.empty() || column_.values.back() != values_[code]) {
        column_.values.push_back(std::move(values_[code]));
      }
      sorted_code[code] = column_.values.size() - 1;
    }
    for (uint32_t& code : column_.codes) code = sorted_code[code];
    values_ = {};
  }

  size_t position_;
  TableColumn column_;
  absl::flat_hash_map<std::string, uint32_t> codes_;
  std::vector<Text> texts_ = {{}};  // By code, as they first came, like the next.
  std::vector<Value> values_;
};

// `lines` is by row.
absl::Status SortRows(const std::string& path, const std::vector<uint32_t>& lines,
                      uint32_t key_count, std::vector<TableColumn>& columns) {
  const std::vector<uint32_t> keys = SortOrder(columns, key_count);
  const auto before = [&](uint32_t a, uint32_t b) {
    for (const uint32_t key : keys) {
      const std::vector<uint32_t>& codes = columns[key].codes;
      if (codes[a] != codes[b]) return codes[a] < codes[b];
    }
    return false;
  };
  std::vector<uint32_t> rows(lines.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, before);
  if (const auto same = std::ranges::adjacent_find(rows, std::not_fn(before)); same != rows.end()) {
    std::vector<std::string> key;
    for (const TableColumn& column : std::span(columns).first(key_count)) {
      key.push_back(FormatValue(column.values[column.codes[*same]], column.type));
    }
    return BadInput("{}:{}: line {} has the same key, {}; remove one of the two", path,
                    lines[same[1]], lines[same[0]], fmt::join(key, ", "));
  }
  for (TableColumn& column : columns) {
    const std::vector<uint32_t> codes = column.codes;
    std::ranges::transform(rows, column.codes.begin(), [&](uint32_t row) { return codes[row]; });
  }
  return absl::OkStatus();
}

// The keys, and then the other columns that have a name.
std::vector<ColumnReader> ReadersFor(const std::vector<std::string>& names,
                                     const std::vector<std::string>& keys) {
  std::vector<ColumnReader> readers;
  readers.reserve(names.size());
  for (const std::string& key : keys) {
    readers.emplace_back(key, std::ranges::find(names, key) - names.begin());
  }
  for (size_t i = 0; i < names.size(); ++i) {
    if (!names[i].empty() && std::ranges::count(keys, names[i]) == 0) {
      readers.emplace_back(names[i], i);
    }
  }
  return readers;
}

absl::Status CheckCells(const std::string& path, uint32_t line, std::span<const std::string> cells,
                        const CsvHeader& header) {
  for (size_t i = 0; i < cells.size(); ++i) {
    if (cells[i].size() > kMaxTextBytes) {
      return BadInput("{}:{}: a cell may have at most {} bytes", path, line, kMaxTextBytes);
    }
    if (cells[i].empty() || (i < header.names.size() && !header.names[i].empty())) continue;
    return BadInput(
        "{}:{}: `{}` is in column {}, which has no name of letters or digits on line {}; if a cell "
        "holds a `{}`, put it in quotes",
        path, line, EscapeText(cells[i]), i + 1, header.line, header.separator);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ParsedTable> ParseTable(const std::string& path, std::string_view text,
                                       const std::vector<std::string>& keys) {
  NP_ASSIGN_OR_RETURN(const CsvHeader header, FindHeader(path, text, keys));
  std::vector<ColumnReader> readers = ReadersFor(header.names, keys);
  std::vector<uint32_t> lines;
  const auto add_row = [&](uint32_t line, std::span<const std::string> cells) {
    if (line <= header.line) return absl::OkStatus();
    if (lines.size() == kMaxTableRows) {
      return BadInput("{}:{}: a table may have at most {} rows", path, line, kMaxTableRows);
    }
    lines.push_back(line);
    for (size_t i = 0; i < readers.size(); ++i) {
      if (readers[i].Add(line, cells) || i >= keys.size()) continue;
      return BadInput("{}:{}: this row has no `{}`, which is its key", path, line, keys[i]);
    }
    return CheckCells(path, line, cells, header);
  };
  NP_RETURN_IF_ERROR(ForEachCsvRow(path, text, header.separator, add_row));

  ParsedTable parsed;
  std::vector<TableColumn> columns;
  for (ColumnReader& reader : readers) {
    const bool is_key = columns.size() < keys.size();
    NP_ASSIGN_OR_RETURN(columns.emplace_back(), std::move(reader).Finish(path, is_key, parsed));
    if (std::ranges::count(columns, Type::kPrefix, &TableColumn::type) > 1) {
      return BadInput("{}:{}: only one key may hold prefixes, and `{}` is the second", path,
                      header.line, columns.back().name);
    }
  }
  NP_RETURN_IF_ERROR(SortRows(path, lines, keys.size(), columns));
  parsed.table = Table::Make(std::move(columns), keys.size());
  return parsed;
}

}  // namespace needlepoint::query
