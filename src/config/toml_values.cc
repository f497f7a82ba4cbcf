#include "config/toml_values.h"

#include "base/suggest.h"
#include "packet/packet.h"

namespace needlepoint {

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
