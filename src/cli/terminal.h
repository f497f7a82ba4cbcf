// Output for a person at a terminal.
#pragma once

#include <cstdint>
#include <cstdio>
#include <string>

namespace needlepoint::cli {

bool IsTerminal(FILE* stream);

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
