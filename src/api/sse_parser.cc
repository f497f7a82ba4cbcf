#include "api/sse_parser.h"

#include <absl/strings/str_split.h>

#include <utility>

namespace needlepoint::api {

std::vector<ServerEvent> SseParser::Feed(std::string_view bytes) {
  std::vector<ServerEvent> events;
  for (size_t end = 0; (end = bytes.find('\n')) != std::string_view::npos;
       bytes.remove_prefix(end + 1)) {
    const std::string line = std::exchange(line_, {}).append(bytes.substr(0, end));
    std::pair<std::string, std::string> field = absl::StrSplit(line, absl::MaxSplits(": ", 1));
    if (line.empty()) events.push_back(std::exchange(event_, {}));
    if (field.first == "id") event_.id = std::move(field.second);
    if (field.first == "event") event_.type = std::move(field.second);
    if (field.first == "data") event_.data = std::move(field.second);
  }
  line_ += bytes;
  return events;
}

}  // namespace needlepoint::api
