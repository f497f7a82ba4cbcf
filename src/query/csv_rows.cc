#include "query/csv_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/cord.h>
#include <csv.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>

#include "base/byte_order_mark.h"
#include "query/limits.h"
#include "query/stray_quotes.h"

namespace needlepoint::query {
namespace {

std::string_view Trimmed(std::string_view cell) {
  if (cell.empty() || (absl::ascii_isgraph(cell.front()) && absl::ascii_isgraph(cell.back())))
    return cell;
  for (size_t before = 0; std::exchange(before, cell.size()) != cell.size();) {
    for (const std::string_view space : {" ", "\t", "\r", "\n", "\u00a0"}) {
      if (cell.starts_with(space)) cell.remove_prefix(space.size());
      if (cell.ends_with(space)) cell.remove_suffix(space.size());
    }
  }
  return cell;
}

// Takes the first line off the text, with its ending.
std::string_view TakeLine(std::string_view& text) {
  constexpr size_t kStride = 256;  // A file may have only one of the two endings.
  size_t length = 0;
  for (size_t more = kStride; more == kStride; length += more) {
    const std::string_view ahead = text.substr(length, kStride);
    const std::string_view to_newline = ahead.substr(0, ahead.find('\n'));
    more = std::min(to_newline.size(), to_newline.find('\r'));
  }
  const std::string_view line =
      text.substr(0, length + (text.substr(length).starts_with("\r\n") ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

bool BeginsComment(char c) { return c == '#' || c == ';'; }

std::string_view BeforeComment(std::string_view line) {
  size_t end = 0;
  while (end < line.size() && line[end] != '#' &&
         (line[end] != ';' || (end > 0 && !absl::ascii_isblank(line[end - 1])))) {
    ++end;
  }
  return Trimmed(line.substr(0, end));
}

// A spreadsheet's `#N/A` or `#REF!`, in any language.
bool IsErrorValue(std::string_view cell) {
  return cell.size() > 1 && cell[0] == '#' && cell.find(' ') == cell.npos &&
         (absl::ascii_isupper(cell[1]) || !absl::ascii_isascii(cell[1]));
}

bool IsComment(std::string_view line, const CsvDialect& dialect) {
  using Comments = CsvDialect::Comments;
  if (dialect.comments == Comments::kNone || !BeginsComment(line[0])) return false;
  if (IsErrorValue(line.substr(0, line.find(dialect.separator)))) return false;
  return line[0] != dialect.separator &&
         (dialect.comments != Comments::kUndivided || line.find(dialect.separator) == line.npos);
}

constexpr absl::string_view kQuotingFault = "needlepoint/quoting";

absl::Status QuotingFault(const std::string& path, uint32_t line, std::string_view problem) {
  absl::Status fault = BadInput("{}:{}: {}", path, line, problem);
  fault.SetPayload(kQuotingFault, absl::Cord());
  return fault;
}

// Is fed a line at a time, so that it has at most one row to give.
class CsvParser {
 public:
  explicit CsvParser(const CsvDialect& dialect) : separator_(dialect.separator) {
    NP_CHECK(csv_init(&parser_, kStrict) == 0);
    csv_set_delim(&parser_, dialect.separator);
    if (!dialect.has_quoting) csv_set_quote(&parser_, 0);  // No line has that byte.
    csv_set_blk_size(&parser_, kBlockBytes);
  }
  ~CsvParser() { csv_free(&parser_); }
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;

  // False if a quote is out of place. In a cell that does not begin with one, it is text.
  bool Feed(std::string_view line, bool begins_row, bool is_last) {
    if (std::exchange(has_row_, false)) count_ = 0;
    if (begins_row && line.find('"') == line.npos) {
      Split(line);
      return true;
    }
    for (Parse(line, line.size(), kStrict); !line.empty(); Parse(line, line.size(), kStrict)) {
      if (parser_.quoted != 0) return false;
      Parse(line, 1, 0);
    }
    return !is_last || csv_fini(&parser_, OnCell, OnRow, this) == 0;
  }

  bool has_row() const { return has_row_; }
  std::span<const std::string> cells() const { return std::span(cells_).first(count_); }

 private:
  static constexpr size_t kBlockBytes = 64 << 10;
  static constexpr uint8_t kStrict = CSV_STRICT | CSV_STRICT_FINI;

  // Takes what it has parsed off the text.
  void Parse(std::string_view& text, size_t bytes, uint8_t options) {
    csv_set_opts(&parser_, options);
    text.remove_prefix(csv_parse(&parser_, text.data(), bytes, OnCell, OnRow, this));
  }

  // Most lines have no quotes, and libcsv takes three times as long over them.
  void Split(std::string_view line) {
    while (!line.empty() && (line.back() == '\n' || line.back() == '\r')) line.remove_suffix(1);
    for (size_t end = 0; (end = line.find(separator_)) != line.npos; line.remove_prefix(end + 1))
      AddCell(line.substr(0, end));
    AddCell(line);
    has_row_ = true;
  }

  // Of too many cells it keeps only enough to show that.
  void AddCell(std::string_view cell) {
    cell = Trimmed(cell);
    const bool fits = count_ < cells_.size();
    if (fits) ++count_;
    if (fits || !cell.empty()) cells_[count_ - 1] = cell;
  }

  static void OnCell(void* bytes, size_t size, void* self) {
    static_cast<CsvParser*>(self)->AddCell({static_cast<const char*>(bytes), size});
  }

  static void OnRow(int /*ending*/, void* self) { static_cast<CsvParser*>(self)->has_row_ = true; }

  const char separator_;
  csv_parser parser_{};
  std::array<std::string, kMaxListItems + 1> cells_;
  size_t count_ = 0;  // Of those.
  bool has_row_ = false;
};

}  // namespace

bool IsUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  uint8_t bits = 0;  // The top one stays clear for bytes from 1 to 127.
  for (const char c : text) bits |= static_cast<uint8_t>(c | (c - 1));
  if (bits < 0x80) return true;
  for (const auto* at = text.begin(); at != text.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.end());
    if (point == 0 || point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

absl::StatusOr<std::string> AsUtf8(const std::string& path, std::string_view bytes) {
  const bool little = bytes.starts_with("\xff\xfe");
  if (!little && !bytes.starts_with("\xfe\xff")) return std::string(WithoutByteOrderMark(bytes));
  absl::Status damaged = BadInput("{}: this is not UTF-16, as its first bytes say", path);
  if (bytes.size() % 2 != 0) return damaged;
  std::u16string units;
  for (size_t i = 2; i < bytes.size(); i += 2) {
    const auto first = static_cast<uint8_t>(bytes[i]);
    const auto second = static_cast<uint8_t>(bytes[i + 1]);
    units.push_back(little ? second << 8 | first : first << 8 | second);
  }
  try {
    return boost::locale::conv::utf_to_utf<char>(units, boost::locale::conv::stop);
  } catch (const boost::locale::conv::conversion_error&) {
    return damaged;
  }
}

FirstEntry FindFirstEntry(std::string_view text, uint32_t from_line) {
  FirstEntry first;
  text = WithoutByteOrderMark(text);
  for (uint32_t number = 1; !text.empty(); ++number) {
    const std::string_view line = TakeLine(text);
    if (number < from_line) continue;
    if (const auto entry = BeforeComment(line); !entry.empty())
      return {number, entry, first.last_comment_line};
    if (!Trimmed(line).empty()) first.last_comment_line = number;
  }
  return first;
}

bool IsQuotingFault(const absl::Status& status) {
  return status.GetPayload(kQuotingFault).has_value();
}

absl::Status ForEachCsvRow(const std::string& path, std::string_view text, CsvDialect dialect,
                           uint32_t from_line, const TakeCsvRow& take) {
  CsvParser parser(dialect);
  text = WithoutByteOrderMark(text);
  const auto* row_start = text.begin();
  for (uint32_t number = 1, first = from_line; !text.empty(); ++number) {
    std::string_view line = TakeLine(text);
    if (number < from_line) continue;
    if (number == first) row_start = line.begin();
    const bool is_list = dialect.comments == CsvDialect::Comments::kAlsoAfterCells;
    if (is_list) line = BeforeComment(line);
    if (number == first && (line.empty() || IsComment(line, dialect))) {
      ++first;
      continue;
    }
    if (!IsUtf8(line)) {
      return BadInput("{}:{}: this is not UTF-8; save the file as \"CSV UTF-8\"", path, number);
    }
    if (!parser.Feed(line, number == first, is_list || text.empty())) {
      return QuotingFault(
          path, first,
          "a quote is out of place, or never closed; put the whole cell in quotes, and "
          "double those inside it");
    }
    const std::span<const std::string> cells = parser.cells();
    if (parser.has_row() && cells.size() > kMaxListItems && !cells.back().empty()) {
      return BadInput("{}:{}: a table may have at most {} columns", path, first, kMaxListItems);
    }
    if (parser.has_row() && first < number &&
        HasSwallowedRows(cells, {row_start, text.begin()}, dialect.separator)) {
      return QuotingFault(
          path, first,
          "a lone `\"` begins a cell that takes in the next rows; write the value out");
    }
    if (parser.has_row() && !std::ranges::all_of(cells, &std::string::empty))
      NP_RETURN_IF_ERROR(take(first, cells));
    if (parser.has_row() || (first == number && Trimmed(line).empty())) first = number + 1;
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::query
