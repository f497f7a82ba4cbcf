#include "query/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <vector>

#include "base/byte_order_mark.h"
#include "query/limits.h"

namespace needlepoint::query {
namespace {

std::string_view Trimmed(std::string_view cell) {
  for (size_t before = 0; std::exchange(before, cell.size()) != cell.size();) {
    for (const std::string_view space : {" ", "\t", "\r", "\n", "\u00a0"}) {
      if (cell.starts_with(space)) cell.remove_prefix(space.size());
      if (cell.ends_with(space)) cell.remove_suffix(space.size());
    }
  }
  return cell;
}

bool IsUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* at = text.begin(); at != text.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.end());
    if (point == 0 || point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

// Takes the first line off the text, with its ending.
std::string_view TakeLine(std::string_view& text) {
  size_t length = 0;
  while (length < text.size() && text[length] != '\n' && text[length] != '\r') ++length;
  const std::string_view line =
      text.substr(0, length + (text.substr(length).starts_with("\r\n") ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

// What lies between two ditto marks of a column is read as one cell in quotes.
bool LiesBetweenDittos(std::span<const std::string> cells, size_t at, char separator) {
  const std::string& cell = cells[at];
  return cells.size() > 1 && (at + 1 == cells.size() || cell.starts_with(separator)) &&
         (at == 0 || cell.ends_with(separator)) &&
         std::ranges::count(cell, separator) % (std::ssize(cells) - 1) == 0;
}

// Is fed a line at a time, so that it has at most one row to give.
class CsvParser {
 public:
  explicit CsvParser(char separator) {
    NP_CHECK(csv_init(&parser_, kStrict) == 0);
    csv_set_delim(&parser_, separator);
    csv_set_blk_size(&parser_, kBlockBytes);
  }
  ~CsvParser() { csv_free(&parser_); }
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;

  // False if a quote is out of place. In a cell that does not begin with one, it is text.
  bool Feed(std::string_view line, bool is_last) {
    if (std::exchange(has_row_, false)) cells_.clear();
    for (Parse(line, line.size(), kStrict); !line.empty(); Parse(line, line.size(), kStrict)) {
      if (parser_.quoted != 0) return false;
      Parse(line, 1, 0);
    }
    return !is_last || csv_fini(&parser_, OnCell, OnRow, this) == 0;
  }

  bool has_row() const { return has_row_; }
  const std::vector<std::string>& cells() const { return cells_; }

 private:
  static constexpr size_t kBlockBytes = 64 << 10;
  static constexpr uint8_t kStrict = CSV_STRICT | CSV_STRICT_FINI;

  // Takes what it has parsed off the text.
  void Parse(std::string_view& text, size_t bytes, uint8_t options) {
    csv_set_opts(&parser_, options);
    text.remove_prefix(csv_parse(&parser_, text.data(), bytes, OnCell, OnRow, this));
  }

  // Of too many cells it keeps only enough to show that.
  static void OnCell(void* bytes, size_t size, void* self) {
    std::vector<std::string>& cells = static_cast<CsvParser*>(self)->cells_;
    const std::string_view cell = Trimmed({static_cast<const char*>(bytes), size});
    if (cells.size() <= kMaxListItems) cells.emplace_back();
    if (!cell.empty()) cells.back() = cell;
  }

  static void OnRow(int /*ending*/, void* self) { static_cast<CsvParser*>(self)->has_row_ = true; }

  csv_parser parser_{};
  std::vector<std::string> cells_;
  bool has_row_ = false;
};

}  // namespace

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

absl::Status ForEachCsvRow(const std::string& path, std::string_view text, char separator,
                           uint32_t from_line, const TakeCsvRow& take) {
  CsvParser parser(separator);
  text = WithoutByteOrderMark(text);
  for (uint32_t number = 1, first = from_line; !text.empty(); ++number) {
    const std::string_view line = TakeLine(text);
    if (number < from_line) continue;
    if (!IsUtf8(line)) {
      return BadInput("{}:{}: this is not UTF-8; save the file as \"CSV UTF-8\"", path, number);
    }
    if (!parser.Feed(line, text.empty())) {
      return BadInput(
          "{}:{}: a quote is out of place, or never closed; put the whole cell in quotes, and "
          "double those inside it",
          path, first);
    }
    const std::vector<std::string>& cells = parser.cells();
    if (parser.has_row() && cells.size() > kMaxListItems && !cells.back().empty()) {
      return BadInput("{}:{}: a table may have at most {} columns", path, first, kMaxListItems);
    }
    for (size_t i = 0; parser.has_row() && first < number && i < cells.size(); ++i) {
      if (!LiesBetweenDittos(cells, i, separator)) continue;
      return BadInput(
          "{}:{}: a lone `\"` begins a cell that takes in the next rows; write the value out", path,
          first);
    }
    if (parser.has_row() && !std::ranges::all_of(cells, &std::string::empty))
      NP_RETURN_IF_ERROR(take(first, cells));
    if (parser.has_row() || (first == number && Trimmed(line).empty())) first = number + 1;
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::query
