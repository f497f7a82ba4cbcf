#include "config/toml_values.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <sstream>

#include "base/suggest.h"
#include "packet/packet.h"

namespace needlepoint {
namespace {

std::string TextOfNode(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

std::string TextOfKey(const std::string& key) {
  const auto is_bare = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-'; };
  return !key.empty() && std::ranges::all_of(key, is_bare) ? key : TextOfNode(toml::value(key));
}

// `path` is empty for the root.
std::string TextOfTable(const toml::table& table, const std::string& path) {
  std::string values;
  std::string tables;
  for (const auto& [key, node] : table) {
    const std::string name = TextOfKey(std::string(key.str()));
    if (node.is_table()) {
      tables +=
          TextOfTable(*node.as_table(), path.empty() ? name : fmt::format("{}.{}", path, name));
    } else {
      values += fmt::format("{} = {}\n", name, TextOfNode(node));
    }
  }
  const bool needs_header = !path.empty() && (!values.empty() || tables.empty());
  return (needs_header ? fmt::format("\n[{}]\n", path) : "") + values + tables;
}

}  // namespace

std::string FormatTable(const toml::table& root) { return TextOfTable(root, ""); }

absl::Status ErrorAt(const toml::source_region& where, std::string_view problem) {
  return BadInput("{}:{}:{}: {}", where.path ? *where.path : "", where.begin.line,
                  where.begin.column, problem);
}

absl::Status UnknownNameAt(const toml::source_region& where, std::string_view what,
                           std::string_view name, const std::vector<std::string>& known) {
  return ErrorAt(where, DescribeUnknown(what, name, known));
}

absl::StatusOr<const toml::table*> AsTable(const toml::node& node, std::string_view name) {
  if (node.is_table()) return node.as_table();
  return ErrorAt(node.source(), fmt::format("`{0}` must be a table: write [{0}]", name));
}

absl::Status ReadValue(const toml::node& node, std::string_view key, bool* flag) {
  if (!node.is_boolean()) {
    return ErrorAt(node.source(), fmt::format("`{}` must be true or false", key));
  }
  *flag = node.value_or(false);
  return absl::OkStatus();
}

absl::Status ReadValue(const toml::node& node, std::string_view key, std::string* text) {
  if (!node.is_string()) return ErrorAt(node.source(), fmt::format("`{}` must be text", key));
  *text = node.value_or("");
  return absl::OkStatus();
}

absl::StatusOr<std::vector<uint32_t>> ReadPorts(const toml::node& node, std::string_view key) {
  NP_ASSIGN_OR_RETURN(
      const auto ports,
      ReadList<int64_t>(node, key, fmt::format("port numbers from 0 to {}", kHighestPort),
                        [](const int64_t& port) { return 0 <= port && port <= kHighestPort; }));
  return std::vector<uint32_t>(ports.begin(), ports.end());
}

}  // namespace needlepoint
