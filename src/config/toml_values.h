// Reading TOML values, with errors that name their place in the file.
#pragma once

#include <cmath>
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
  // toml++ casts a float to an integer before it looks at its size, which is undefined if it is
  // huge.
  const bool is_castable =
      node.is_number() && std::abs(node.value_exact<double>().value_or(0)) < 0x1p63;
  const std::optional<T> value = is_castable ? node.value<T>() : std::nullopt;
  if (!value || !(*value >= number.low && *value <= number.high)) {
    return ErrorAt(node.source(),
                   fmt::format("`{}` must be a {}number from {} to {}", key,
                               std::is_integral_v<T> ? "whole " : "", number.low, number.high));
  }
  *number.value = *value;
  return absl::OkStatus();
}

template <typename T>
absl::StatusOr<std::vector<T>> ReadList(const toml::node& node, std::string_view key,
                                        std::string_view of, bool (*is_valid)(const T&)) {
  const std::string problem = fmt::format("`{}` must be a list of {}", key, of);
  if (!node.is_array()) return ErrorAt(node.source(), problem);
  std::vector<T> list;
  for (const toml::node& element : *node.as_array()) {
    const std::optional<T> value = element.value_exact<T>();
    if (!value || !is_valid(*value)) return ErrorAt(element.source(), problem);
    list.push_back(*value);
  }
  return list;
}

absl::StatusOr<std::vector<uint32_t>> ReadPorts(const toml::node& node, std::string_view key);

template <typename T>
toml::array ToToml(const std::vector<T>& list) {
  toml::array array;
  array.insert(array.end(), list.begin(), list.end());
  return array;
}

// As a file. Unlike toml++ 3.3, it quotes a key that has a `'`, a tab or a line break.
std::string FormatTable(const toml::table& root);

absl::Status ReadValue(const toml::node& node, std::string_view key, bool* flag);
absl::Status ReadValue(const toml::node& node, std::string_view key, std::string* text);

}  // namespace needlepoint
