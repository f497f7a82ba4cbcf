#include "cli/terminal.h"

#include <fmt/core.h>
#include <unistd.h>

#include <utility>

#include "base/file.h"

namespace needlepoint::cli {
namespace {

constexpr char kEraseLine[] = "\r\033[K";

}  // namespace

bool IsTerminal(FILE* stream) { return isatty(fileno(stream)) != 0; }

absl::Status Print(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    if (errno == EPIPE) return absl::CancelledError("the output was closed");
    return SystemError("cannot write the output");
  }
  return absl::OkStatus();
}

std::string GroupDigits(int64_t number) {
  std::string text = std::to_string(number);
  for (auto at = std::ssize(text) - 3; at > (number < 0 ? 1 : 0); at -= 3) text.insert(at, 1, ',');
  return text;
}

void ProgressLine::Show(const std::string& text) {
  shown_ = IsTerminal(stderr);
  if (shown_) fmt::print(stderr, "{}{}", kEraseLine, text);
}

void ProgressLine::Clear() {
  if (std::exchange(shown_, false)) fmt::print(stderr, kEraseLine);
}

}  // namespace needlepoint::cli
