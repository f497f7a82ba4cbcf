// Reading TOML values, with errors that name their place in the file.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "config/toml.h"

namespace needlepoint {

absl::Status ErrorAt(const toml::source_region& where, std::string_view problem);

// `what` is the kind of name, such as "key".
absl::Status UnknownNameAt(const toml::source_region& where, std::string_view what,
                           std::string_view name, const std::vector<std::string>& known);

absl::StatusOr<const toml::table*> AsTable(const toml::node& node, std::string_view name);

// Where a number goes, and the closed range that it must lie in.
template <typename T>
struct Ranged {
  T* value;
  T low;
  T high;
};

template <typename T>
absl::Status ReadValue(const toml::node& node, std::string_view key, const Ranged<T>& number) {
  const std::optional<T> value = node.is_number() ? node.value<T>() : std::nullopt;
  if (!value || !(*value >= number.low && *value <= number.high)) {
    return ErrorAt(node.source(),
                   fmt::format("`{}` must be a {}number from {} to {}", key,
                               std::is_integral_v<T> ? "whole " : "", number.low, number.high));
  }
  *number.value = *value;
  return absl::OkStatus();
}

absl::Status ReadValue(const toml::node& node, std::string_view key, bool* flag);
absl::Status ReadValue(const toml::node& node, std::string_view key, std::string* text);

}  // namespace needlepoint
