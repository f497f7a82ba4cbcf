#include "api/http.h"

#include <absl/strings/numbers.h>

namespace needlepoint::api {

std::string Call::Header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

std::string Call::Parameter(const std::string& name) const {
  const auto [first, end] = parameters.equal_range(name);
  return first == end ? "" : std::prev(end)->second;
}

std::set<std::string> Call::Parameters(const std::string& name) const {
  std::set<std::string> values;
  for (auto [at, end] = parameters.equal_range(name); at != end; ++at) values.insert(at->second);
  return values;
}

absl::StatusOr<std::optional<Window>> Call::WindowParameter(const std::string& name) const {
  if (!parameters.contains(name)) return std::nullopt;
  Window window = 0;
  if (!absl::SimpleAtoi(Parameter(name), &window) || window < 0) {
    return BadInput("`{}` must be a window number", name);
  }
  return window;
}

}  // namespace needlepoint::api
