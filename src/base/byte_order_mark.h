// The mark with which some editors begin a file of UTF-8.
#pragma once

#include <string_view>

namespace needlepoint {

inline std::string_view WithoutByteOrderMark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

}  // namespace needlepoint
