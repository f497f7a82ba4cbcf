// The rows of a CSV file, as spreadsheets and address managers save them.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace needlepoint::query {

bool IsUtf8(std::string_view text);  // And has no zero byte.

// A file's text without its byte order mark. One that is marked as UTF-16 is converted.
absl::StatusOr<std::string> AsUtf8(const std::string& path, std::string_view bytes);

struct CsvDialect {
  // A comment is a line that begins with `#`, or with a `;` that is not the separator.
  enum class Comments : uint8_t {
    kNone,
    kUndivided,  // Only those with no separator, as a first cell may begin with `#` too.
    kAll,
    kAlsoAfterCells,  // In a list, whose lines are one cell each.
  };

  char separator = ',';
  bool has_quoting = true;
  Comments comments = Comments::kNone;
};

// The first line that is neither empty nor a comment, from that one on, and without its own
// comment.
struct FirstEntry {
  uint32_t line = 0;  // 0 if there is none.
  std::string_view text;
  uint32_t last_comment_line = 0;  // Before it.
};
FirstEntry FindFirstEntry(std::string_view text, uint32_t from_line);

// Whether ForEachCsvRow failed for the quotes in the file.
bool IsQuotingFault(const absl::Status& status);

// `line` is where the row starts. Cells have no space around them.
using TakeCsvRow = std::function<absl::Status(uint32_t line, std::span<const std::string> cells)>;

// Begins at `from_line`, leaves out rows whose cells are all empty, and stops at the first error.
absl::Status ForEachCsvRow(const std::string& path, std::string_view text, CsvDialect dialect,
                           uint32_t from_line, const TakeCsvRow& take);

}  // namespace needlepoint::query
