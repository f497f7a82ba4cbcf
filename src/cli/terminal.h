// Standard output, and progress for a person at a terminal.
#pragma once

#include <cstdint>
#include <cstdio>
#include <string>

#include "base/status.h"

namespace needlepoint::cli {

bool IsTerminal(FILE* stream);

// Writes to standard output at once, so that a reader at the end of a pipe is not kept waiting.
absl::Status Print(std::string_view text);

// 1234567 is "1,234,567".
std::string GroupDigits(int64_t number);

// One line on standard error that is rewritten in place; nothing if that is not a terminal.
class ProgressLine {
 public:
  ~ProgressLine() { Clear(); }

  void Show(const std::string& text);
  void Clear();

 private:
  bool shown_ = false;
};

}  // namespace needlepoint::cli
