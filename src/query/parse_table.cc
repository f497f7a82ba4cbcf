#include "query/parse_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <boost/sort/block_indirect_sort/block_indirect_sort.hpp>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/parallel.h"
#include "query/bare_networks.h"
#include "query/column_texts.h"
#include "query/csv_rows.h"
#include "query/limits.h"
#include "query/result.h"
#include "query/table_header.h"
#include "query/table_ranges.h"
#include "query/table_room.h"
#include "query/unmarked_ranges.h"

namespace needlepoint::query {
namespace {

constexpr double kExactInDouble = 1e15;
constexpr size_t kRowsWorthAThread = 20'000;
constexpr size_t kMostColumnThreads = 4;
constexpr size_t kRowsEncodedAtOnce = 1 << 16;
constexpr size_t kBytesWorthATrim = 256 << 20;
constexpr size_t kLongestPrefixText = 49;
constexpr size_t kCellsEncodedAtOnce = 1 << 19;

size_t ThreadsForRows(size_t rows) {
  return std::min(1 + rows / kRowsWorthAThread, kMostColumnThreads);
}

// Also `12000.0` and `1.2E+04`, but not `12.000`, which some write for twelve thousand. Nor
// `0420` or `+4930`, which are names: of accounts, say, or telephones.
Value AsWholeNumber(std::string_view text) {
  const absl::string_view number_text(text.data(), text.size());
  const std::string_view digits = text.substr(text.starts_with('-') ? 1 : 0);
  if (text[0] == '+' || (digits.size() > 1 && digits[0] == '0' && absl::ascii_isdigit(digits[1])))
    return {};
  if (int64_t number = 0; absl::SimpleAtoi(number_text, &number)) return number;
  const bool is_plain =
      text.ends_with(".0") || text.ends_with(".00") || text.find('+', 1) != std::string::npos;
  double real = 0;
  const bool is_whole = is_plain && absl::SimpleAtod(number_text, &real) &&
                        std::abs(real) < kExactInDouble && std::trunc(real) == real;
  return is_whole ? Value(static_cast<int64_t>(real)) : Value();
}

Value AsAddressOrPrefix(std::string_view text) {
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
    return fmt::format("has bits set past its length; did you mean `{}`? For the host, write `{}`",
                       FormatPrefix(address->Truncated(length)), FormatPrefix(*address));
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
    for (uint32_t code = 1; code < texts_.size(); ++code) {
      const std::string_view text = texts_[code];
      const auto address = text.find('/') != text.npos ? std::nullopt : ParsePrefix(text);
      if (!address) continue;
      surplus += IsRound(*address) ? 1 : -1;
      if (!line && IsRound(*address)) line = texts_.FirstLineOf(code);
    }
    return surplus > 0 ? line : std::nullopt;
  }

  bool HasLengths() const { return texts_.AnyHas('/'); }

  std::string_view CellIn(std::span<const std::string> cells) const {
    return position_ < cells.size() ? cells[position_] : std::string_view();
  }

  void Add(uint32_t line, std::string_view cell) { texts_.Add(line, cell); }
  void AddAgain() { texts_.AddAgain(); }
  void Reserve(size_t rows) { column_.codes.reserve(rows); }
  void Encode() { texts_.Encode(column_.codes); }
  void EndEncoding() { texts_.EndEncoding(); }

  // Of what is encoded, and without texts.
  size_t BytesOfValues() const { return texts_.size() * sizeof(Value); }

  // `note` gets what the user should know of the column's type, if anything.
  absl::StatusOr<TableColumn> Finish(const std::string& path, bool is_key, std::string& note) && {
    const size_t all = texts_.size() - 1;
    // A key with a mistyped address must not pass for text.
    if (is_key && (2 * Convert(AsAddressOrPrefix) > all || name() == "prefix" || HasAddresses())) {
      if (const uint32_t bad = FirstUnconverted(); bad <= all) {
        return BadInput("{}:{}: `{}` {}", path, texts_.FirstLineOf(bad), EscapeText(texts_[bad]),
                        WhyNoPrefix(std::string(texts_[bad])));
      }
      for (uint32_t i = 1; i < values_.size(); ++i) {
        const std::optional<Prefix> meant = MappedIpv4(std::get<Prefix>(values_[i]));
        if (!meant) continue;
        return BadInput("{}:{}: `{}` matches no IPv4 packet; write `{}`", path,
                        texts_.FirstLineOf(i), texts_[i], FormatPrefix(*meant));
      }
      column_.type = std::ranges::any_of(values_, IsNetwork) ? Type::kPrefix : Type::kAddress;
    } else if (const size_t numbers = Convert(AsWholeNumber); numbers < all) {
      if (const uint32_t bad = FirstUnconverted();
          numbers > 0 || absl::ascii_isdigit(texts_[bad][0])) {
        note = fmt::format("{}:{}: `{}` is text, as `{}` is not a whole number in plain digits",
                           path, texts_.FirstLineOf(bad), name(), EscapeText(texts_[bad]));
      }
      column_.type = Type::kText;
    }
    if (column_.type == Type::kText) {
      SortValues<std::string>([this](uint32_t code) { return texts_[code]; });
    } else if (column_.type == Type::kNumber) {
      SortValues<int64_t>([this](uint32_t code) { return std::get<int64_t>(values_[code]); });
    } else {
      SortValues<Prefix>([this](uint32_t code) { return std::get<Prefix>(values_[code]); });
    }
    texts_ = {};
    return std::move(column_);
  }

 private:
  // Whether most texts begin with one, whatever length follows.
  bool HasAddresses() const {
    if (!HasLengths()) return false;
    size_t addresses = 0;
    for (uint32_t code = 1; code < texts_.size(); ++code) {
      const std::string_view text = texts_[code];
      const size_t slash = text.find('/');
      uint32_t length = 0;
      const bool ends_well =
          slash == text.npos || absl::SimpleAtoi(std::string(text.substr(slash + 1)), &length);
      addresses += ends_well && ParsePrefix(text.substr(0, slash)) ? 1 : 0;
    }
    return 2 * addresses > texts_.size() - 1;
  }

  // Returns how many of the texts gave a value.
  size_t Convert(Value (*convert)(std::string_view)) {
    values_.resize(texts_.size());
    const auto convert_some = [&](size_t piece, size_t /*thread*/) {
      const size_t end = std::min(values_.size(), (piece + 1) * kRowsWorthAThread);
      for (size_t i = std::max<size_t>(piece * kRowsWorthAThread, 1); i < end; ++i)
        values_[i] = convert(texts_[i]);
      return absl::OkStatus();
    };
    ParallelFor(1 + values_.size() / kRowsWorthAThread, kMostColumnThreads, convert_some)
        .IgnoreError();
    return values_.size() - std::ranges::count_if(values_, IsAbsent);
  }

  // One past the last code if there is none.
  uint32_t FirstUnconverted() const {
    return std::find_if(values_.begin() + 1, values_.end(), IsAbsent) - values_.begin();
  }

  // All but the first are of that type.
  template <typename T>
  void SortValues(const auto& key_of) {
    std::vector<std::pair<decltype(key_of(1)), uint32_t>> order;
    order.reserve(texts_.size());
    for (uint32_t code = 1; code < texts_.size(); ++code) order.emplace_back(key_of(code), code);
    boost::sort::block_indirect_sort(
        order.begin(), order.end(), [](const auto& a, const auto& b) { return a.first < b.first; },
        ThreadsForRows(order.size()));
    std::vector<uint32_t> sorted_code(texts_.size());
    column_.values = std::move(values_);  // For its memory.
    column_.values.resize(1);
    for (size_t i = 0; i < order.size(); ++i) {
      const auto& [key, code] = order[i];
      if (i == 0 || order[i - 1].first != key) column_.values.emplace_back(T(key));
      sorted_code[code] = column_.values.size() - 1;
    }
    for (uint32_t& code : column_.codes) code = sorted_code[code];
  }

  size_t position_;
  TableColumn column_;
  ColumnTexts texts_;
  std::vector<Value> values_;  // By the code of their text.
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
  const auto reorder = [&](size_t i, size_t /*thread*/) {
    // In place, or the whole table would move into the memory of these threads.
    const std::vector<uint32_t> codes = columns[i].codes;
    columns[i].codes.resize(rows.size());
    std::ranges::transform(rows, columns[i].codes.begin(),
                           [&](uint32_t row) { return codes[row]; });
    if (columns[i].codes.capacity() > rows.size() * 9 / 8) columns[i].codes.shrink_to_fit();
    return absl::OkStatus();
  };
  return ParallelFor(columns.size(), ThreadsForRows(rows.size()), reorder);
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

// Takes the room for a table with so many rows, before their memory is used.
absl::Status TakeRoom(const std::string& path, const std::vector<ColumnReader>& readers,
                      size_t rows, size_t bytes_of_others, TableRoom& room) {
  size_t bytes = 0;
  for (const ColumnReader& reader : readers)
    bytes += rows * sizeof(uint32_t) + reader.BytesOfValues();
  NP_RETURN_IF_ERROR(CheckTableMemory(path, bytes_of_others + bytes));
  if (room.Take(bytes)) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{}: other requests' tables take the memory for this one; try again", path));
}

// Gives each row's line.
absl::StatusOr<std::vector<uint32_t>> ReadRows(
    const std::string& path, std::string_view text, const CsvHeader& header,
    const std::vector<std::string>& keys, std::vector<ColumnReader>& readers,
    const std::function<absl::Status(size_t)>& take_room) {
  std::vector<uint32_t> lines;
  const size_t likely_rows = std::min<size_t>(std::ranges::count(text, '\n') + 1, kMaxTableRows);
  if (take_room(likely_rows).ok()) {
    for (ColumnReader& reader : readers) reader.Reserve(likely_rows);
  }
  const size_t rows_at_once = std::min(kRowsEncodedAtOnce, kCellsEncodedAtOnce / readers.size());
  uint32_t first_short = 0;
  const bool may_split_numbers = header.dialect.separator == ',' && text.find(",000") != text.npos;
  const auto encode_all = [&] {
    const auto encode = [&](size_t i, size_t /*thread*/) {
      readers[i].Encode();
      return absl::OkStatus();
    };
    NP_RETURN_IF_ERROR(ParallelFor(readers.size(), ThreadsForRows(lines.size()), encode));
    return take_room(lines.size());
  };
  const auto add_row = [&](uint32_t line, std::span<const std::string> cells) {
    if (line == header.line) return absl::OkStatus();
    if (lines.size() % rows_at_once == 0) NP_RETURN_IF_ERROR(encode_all());
    if (lines.size() == kMaxTableRows) {
      return BadInput("{}:{}: a table may have at most {} rows", path, line, kMaxTableRows);
    }
    const bool is_of_same_range = !lines.empty() && lines.back() == line;
    lines.push_back(line);
    if (first_short == 0 && cells.size() < header.headed) first_short = line;
    for (size_t i = 0; i < readers.size(); ++i) {
      const std::string_view cell = readers[i].CellIn(cells);
      const size_t bytes = cell.size();
      const bool is_repeat = is_of_same_range && (i >= keys.size() || bytes > kLongestPrefixText);
      is_repeat ? readers[i].AddAgain() : readers[i].Add(line, cell);
      if (bytes > kMaxTextBytes) {
        return BadInput("{}:{}: a cell may have at most {} bytes", path, line, kMaxTextBytes);
      }
      if (bytes > 0 || i >= keys.size()) continue;
      return BadInput("{}:{}: this row has no `{}`, which is its key", path, line,
                      readers[i].name());
    }
    return CheckAlignment(path, line, cells, header, may_split_numbers);
  };
  UnmarkedRanges unmarked(header, keys);
  const auto read_all = [&](const TakeCsvRow& each) {
    return ForEachCsvRow(path, text, header.dialect, std::max(header.line, 1U), each);
  };
  const TakeCsvRow expand = ExpandingRanges(path, header, keys, read_all, add_row);
  const auto take = [&](uint32_t line, std::span<const std::string> cells) {
    unmarked.See(line, cells);
    return expand(line, cells);
  };
  NP_RETURN_IF_ERROR(read_all(take));
  if (lines.size() > 1 && first_short == lines.back() && !absl::ascii_iscntrl(text.back())) {
    return BadInput("{}:{}: the file ends in the middle of this row; if it is whole, end the line",
                    path, first_short);
  }
  NP_RETURN_IF_ERROR(std::move(unmarked).Check(path));
  NP_RETURN_IF_ERROR(encode_all());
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
  size_t bytes = 0;
  for (ColumnReader& reader : readers) {
    bytes += reader.BytesOfValues();
    reader.EndEncoding();
  }
  // The allocator would keep that memory, as the values come in larger pieces.
  if (bytes > kBytesWorthATrim) malloc_trim(0);
  std::vector<FinishedColumn> all(readers.size());
  const auto finish = [&](size_t i, size_t /*thread*/) {
    if (i < key_count) {
      all[i].bare_network = readers[i].FindBareNetwork();
      all[i].has_lengths = readers[i].HasLengths();
    }
    all[i].column = std::move(readers[i]).Finish(path, i < key_count, all[i].note);
    return absl::OkStatus();
  };
  ParallelFor(readers.size(), ThreadsForRows(rows), finish).IgnoreError();
  return all;
}

}  // namespace

absl::StatusOr<ParsedTable> ParseTable(const std::string& path, std::string_view text,
                                       const std::vector<std::string>& keys,
                                       size_t bytes_of_others) {
  NP_ASSIGN_OR_RETURN(CsvHeader header, FindHeader(path, text, keys));
  std::vector<ColumnReader> readers = ReadersFor(header.names, keys);
  TableRoom room;
  const auto take_room = [&](size_t rows) {
    return TakeRoom(path, readers, rows, bytes_of_others, room);
  };
  auto read = ReadRows(path, text, header, keys, readers, take_room);
  // Spreadsheets quote cells between tabs too, but most other programs write them as they are.
  if (IsQuotingFault(read.status()) && header.dialect.separator == '\t' && !header.has_quotes) {
    header.dialect.has_quoting = false;
    readers = ReadersFor(header.names, keys);
    read = ReadRows(path, text, header, keys, readers, take_room);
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
  NP_RETURN_IF_ERROR(CheckTableMemory(path, bytes_of_others + parsed.table->BytesInMemory()));
  return parsed;
}

}  // namespace needlepoint::query
