#include "net/response_head.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>
#include <vector>

namespace needlepoint::net {
namespace {

// 0 unless it is a status line.
int StatusOf(const std::string& line) {
  const std::vector<std::string> words =
      absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  int status = 0;
  const bool is_valid = words.size() >= 2 && absl::StartsWithIgnoreCase(words[0], "HTTP/") &&
                        words[1].size() == 3 && absl::SimpleAtoi(words[1], &status) &&
                        status >= 100;
  return is_valid ? status : 0;
}

}  // namespace

ResponseHead::State ResponseHead::Read(std::string_view bytes, bool is_all) {
  for (size_t end = 0; (end = bytes.find('\n', searched_)) != bytes.npos;) {
    searched_ = end + 1;
    std::string line(bytes.substr(line_start_, end - line_start_));
    line_start_ = searched_;
    absl::StripAsciiWhitespace(&line);
    if (line.empty()) {
      if (status_ != 0) return State::kWhole;
    } else if (status_ == 0) {
      status_ = StatusOf(line);
      if (status_ == 0) return State::kNotHttp;
    } else {
      std::pair<std::string, std::string> field = absl::StrSplit(line, absl::MaxSplits(':', 1));
      absl::StripAsciiWhitespace(&field.first);
      absl::StripAsciiWhitespace(&field.second);
      fields_[absl::AsciiStrToLower(field.first)] = std::move(field.second);
    }
  }
  searched_ = bytes.size();
  return is_all && status_ != 0 && line_start_ == bytes.size() ? State::kWhole : State::kUnfinished;
}

}  // namespace needlepoint::net
