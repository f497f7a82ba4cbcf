#include "query/parse_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <ranges>

#include "base/parallel.h"
#include "query/bare_networks.h"
#include "query/csv_rows.h"
#include "query/limits.h"
#include "query/result.h"
#include "query/table_header.h"
#include "query/table_ranges.h"

namespace needlepoint::query {
namespace {

constexpr double kExactInDouble = 1e15;
constexpr size_t kRowsWorthAThread = 20'000;
constexpr size_t kMostColumnThreads = 4;

// Also `12000.0` and `1.2E+04`, but not `12.000`, which some write for twelve thousand. Nor
// `0420` or `+4930`, which are names: of accounts, say, or telephones.
Value AsWholeNumber(const std::string& text) {
  const size_t first = text.starts_with('-') ? 1 : 0;
  if (text[0] == '+' || (text[first] == '0' && absl::ascii_isdigit(text[first + 1]))) return {};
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

// What `::ffff:192.0.2.0/120` stands for. No packet has an address in that form.
std::optional<Prefix> MappedIpv4(const Prefix& prefix) {
  constexpr Prefix kMapped{true, 0, 0xffffULL << 32, 96};
  if (!kMapped.Contains(prefix) || prefix == kMapped) return std::nullopt;
  return Prefix::V4(prefix.low).Truncated(prefix.length - kMapped.length);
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

  // The line of one that ends in zeros, if most of the addresses without a length do.
  std::optional<uint32_t> FindBareNetwork() const {
    std::optional<uint32_t> line;
    int64_t surplus = 0;
    for (const Text& one : texts_) {
      const auto address = absl::StrContains(one.text, '/') ? std::nullopt : ParsePrefix(one.text);
      if (!address) continue;
      surplus += IsRound(*address) ? 1 : -1;
      if (!line && IsRound(*address)) line = one.line;
    }
    return surplus > 0 ? line : std::nullopt;
  }

  bool HasLengths() const {
    return std::ranges::any_of(texts_,
                               [](const Text& one) { return absl::StrContains(one.text, '/'); });
  }

  // Returns the bytes of the row's cell.
  size_t Add(uint32_t line, std::span<const std::string> cells) {
    if (position_ >= cells.size() || cells[position_].empty()) {
      column_.codes.push_back(0);
      return 0;
    }
    const std::string& text = cells[position_];
    const auto known = codes_.lazy_emplace(std::string_view(text), [&](const auto& make) {
      texts_.push_back({text, line});
      make(texts_.back().text, texts_.size() - 1);
    });
    column_.codes.push_back(known->second);
    return text.size();
  }

  // `note` gets what the user should know of the column's type, if anything.
  absl::StatusOr<TableColumn> Finish(const std::string& path, bool is_key, std::string& note) && {
    codes_ = {};
    const size_t all = texts_.size() - 1;
    // A key with a mistyped address must not pass for text.
    if (is_key && (2 * Convert(AsAddressOrPrefix) > all || name() == "prefix")) {
      if (const Text* bad = FirstUnconverted()) {
        return BadInput("{}:{}: `{}` {}", path, bad->line, EscapeText(bad->text),
                        WhyNoPrefix(bad->text));
      }
      for (size_t i = 1; i < values_.size(); ++i) {
        const std::optional<Prefix> meant = MappedIpv4(std::get<Prefix>(values_[i]));
        if (!meant) continue;
        return BadInput("{}:{}: `{}` matches no IPv4 packet; write `{}`", path, texts_[i].line,
                        texts_[i].text, FormatPrefix(*meant));
      }
      column_.type = std::ranges::any_of(values_, IsNetwork) ? Type::kPrefix : Type::kAddress;
    } else if (const size_t numbers = Convert(AsWholeNumber); numbers < all) {
      if (const Text* bad = FirstUnconverted(); numbers > 0 || absl::ascii_isdigit(bad->text[0])) {
        note = fmt::format("{}:{}: `{}` is text, as `{}` is not a whole number in plain digits",
                           path, bad->line, name(), EscapeText(bad->text));
      }
      column_.type = Type::kText;
      for (size_t i = 1; i < texts_.size(); ++i) values_[i] = std::move(texts_[i].text);
    }
    texts_ = {};
    if (column_.type == Type::kText) {
      SortValues<std::string, std::string_view>();
    } else {
      column_.type == Type::kNumber ? SortValues<int64_t>() : SortValues<Prefix>();
    }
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

  // All but the first are of that type.
  template <typename T, typename Key = T>
  void SortValues() {
    std::vector<std::pair<Key, uint32_t>> order;
    order.reserve(values_.size());
    for (uint32_t code = 1; code < values_.size(); ++code)
      order.emplace_back(std::get<T>(values_[code]), code);
    std::ranges::stable_sort(order, {}, &std::pair<Key, uint32_t>::first);
    std::vector<uint32_t> sorted_code(values_.size());
    column_.values.reserve(values_.size());
    column_.values.emplace_back();
    for (size_t i = 0; i < order.size(); ++i) {
      const auto& [key, code] = order[i];
      if (i == 0 || order[i - 1].first != key) column_.values.emplace_back(T(key));
      sorted_code[code] = column_.values.size() - 1;
    }
    for (uint32_t& code : column_.codes) code = sorted_code[code];
    values_ = {};
  }

  size_t position_;
  TableColumn column_;
  absl::flat_hash_map<std::string_view, uint32_t> codes_;  // Of `texts_`, which never move.
  std::deque<Text> texts_ = std::deque<Text>(1);  // By code, as they first came, like the next.
  std::vector<Value> values_;
};

// A stable counting sort.
void SortByCode(const TableColumn& column, std::vector<uint32_t>& rows) {
  std::vector<uint32_t> next(column.values.size());
  for (const uint32_t code : column.codes) ++next[code];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  for (const uint32_t row : std::vector(rows)) rows[next[column.codes[row]]++] = row;
}

// `lines` is by row. Of rows that are equal in every column, one is kept.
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
  for (const uint32_t key : keys | std::views::reverse) SortByCode(columns[key], rows);
  const auto is_repeat = [&](uint32_t a, uint32_t b) {
    return std::ranges::all_of(columns,
                               [&](const auto& one) { return one.codes[a] == one.codes[b]; });
  };
  rows.erase(std::unique(rows.begin(), rows.end(), is_repeat), rows.end());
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
    column.codes.resize(rows.size());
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

// A separator inside a cell moves all that follows it into the next columns.
absl::Status CheckAlignment(const std::string& path, uint32_t line,
                            std::span<const std::string> cells, const CsvHeader& header,
                            bool may_split_numbers) {
  const auto shifted = [&](const std::string& sign) {
    return BadInput("{}:{}: {}; if a cell holds a `{}`, put it in quotes", path, line, sign,
                    header.dialect.separator);
  };
  if (cells.size() > header.names.size()) {
    return shifted(fmt::format("this row has {} cells, and the header on line {} has {}",
                               cells.size(), header.line, header.names.size()));
  }
  for (size_t i = 1; i < cells.size(); ++i) {
    if (i >= header.headed && !cells[i].empty()) {
      return shifted(fmt::format("column {} has no heading on line {}", i + 1, header.line));
    }
    if (int thousands = 0; may_split_numbers && cells[i] == "000" &&
                           absl::SimpleAtoi(cells[i - 1], &thousands) && thousands < 1'000) {
      return BadInput("{0}:{1}: `{2},000` would be two cells; write one number as `{2}000`", path,
                      line, thousands);
    }
  }
  return absl::OkStatus();
}

// Gives each row's line.
absl::StatusOr<std::vector<uint32_t>> ReadRows(const std::string& path, std::string_view text,
                                               const CsvHeader& header,
                                               const std::vector<std::string>& keys,
                                               std::vector<ColumnReader>& readers) {
  std::vector<uint32_t> lines;
  uint32_t first_short = 0;
  const bool may_split_numbers = header.dialect.separator == ',' && text.find(",000") != text.npos;
  const auto add_row = [&](uint32_t line, std::span<const std::string> cells) {
    if (line == header.line) return absl::OkStatus();
    if (lines.size() == kMaxTableRows) {
      return BadInput("{}:{}: a table may have at most {} rows", path, line, kMaxTableRows);
    }
    lines.push_back(line);
    if (first_short == 0 && cells.size() < header.headed) first_short = line;
    for (size_t i = 0; i < readers.size(); ++i) {
      const size_t bytes = readers[i].Add(line, cells);
      if (bytes > kMaxTextBytes) {
        return BadInput("{}:{}: a cell may have at most {} bytes", path, line, kMaxTextBytes);
      }
      if (bytes > 0 || i >= keys.size()) continue;
      return BadInput("{}:{}: this row has no `{}`, which is its key", path, line,
                      readers[i].name());
    }
    return CheckAlignment(path, line, cells, header, may_split_numbers);
  };
  NP_RETURN_IF_ERROR(ForEachCsvRow(path, text, header.dialect, std::max(header.line, 1U),
                                   ExpandingRanges(path, header, keys, add_row)));
  if (lines.size() > 1 && first_short == lines.back() && !absl::ascii_iscntrl(text.back())) {
    return BadInput("{}:{}: the file ends in the middle of this row; if it is whole, end the line",
                    path, first_short);
  }
  return lines;
}

struct FinishedColumn {
  absl::StatusOr<TableColumn> column;
  std::string note;
  std::optional<uint32_t> bare_network;  // These two are only of a key.
  bool has_lengths = false;
};

std::vector<FinishedColumn> FinishColumns(const std::string& path, size_t key_count, size_t rows,
                                          std::vector<ColumnReader> readers) {
  std::vector<FinishedColumn> all(readers.size());
  const auto finish = [&](size_t i, size_t /*thread*/) {
    if (i < key_count) {
      all[i].bare_network = readers[i].FindBareNetwork();
      all[i].has_lengths = readers[i].HasLengths();
    }
    all[i].column = std::move(readers[i]).Finish(path, i < key_count, all[i].note);
    return absl::OkStatus();
  };
  const size_t threads = std::min(1 + rows / kRowsWorthAThread, kMostColumnThreads);
  ParallelFor(readers.size(), threads, finish).IgnoreError();
  return all;
}

}  // namespace

absl::StatusOr<ParsedTable> ParseTable(const std::string& path, std::string_view text,
                                       const std::vector<std::string>& keys) {
  NP_ASSIGN_OR_RETURN(CsvHeader header, FindHeader(path, text, keys));
  std::vector<ColumnReader> readers = ReadersFor(header.names, keys);
  auto read = ReadRows(path, text, header, keys, readers);
  // Spreadsheets quote cells between tabs too, but most other programs write them as they are.
  if (IsQuotingFault(read.status()) && header.dialect.separator == '\t' && !header.has_quotes) {
    header.dialect.has_quoting = false;
    readers = ReadersFor(header.names, keys);
    read = ReadRows(path, text, header, keys, readers);
  }
  NP_ASSIGN_OR_RETURN(const auto lines, std::move(read));

  ParsedTable parsed = {.notes = header.notes};
  std::vector<TableColumn> columns;
  std::vector<size_t> bare;  // Keys of addresses that have no lengths.
  const auto refuse_networks = [&](uint32_t line, const std::string& key) {
    return BadInput(
        "{}:{}: `{}` seems to hold networks without their lengths, and each would match a single "
        "host; write a network as 192.0.2.0/24, or such a host as 192.0.2.0/32",
        path, line, key);
  };
  for (auto& [column, note, network, has_lengths] :
       FinishColumns(path, keys.size(), lines.size(), std::move(readers))) {
    NP_ASSIGN_OR_RETURN(columns.emplace_back(), std::move(column));
    if (!note.empty()) parsed.notes[columns.back().name] = std::move(note);
    if (network && columns.back().type != Type::kText)
      return refuse_networks(*network, columns.back().name);
    if (columns.back().type == Type::kAddress && !has_lengths) bare.push_back(columns.size() - 1);
    if (std::ranges::count(columns, Type::kPrefix, &TableColumn::type) > 1) {
      return BadInput("{}:{}: only one key may hold prefixes, and `{}` is the second", path,
                      header.line, columns.back().name);
    }
  }
  for (const size_t key : bare) {
    if (BeginNetworks(columns[key], columns)) return refuse_networks(lines.front(), keys[key]);
  }
  NP_RETURN_IF_ERROR(SortRows(path, lines, keys.size(), columns));
  parsed.table = Table::Make(std::move(columns), keys.size());
  return parsed;
}

}  // namespace needlepoint::query
