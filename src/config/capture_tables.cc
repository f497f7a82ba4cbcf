#include "config/capture_tables.h"

namespace needlepoint {
namespace {

absl::Status ReadCaptureSetting(const toml::key& key, const toml::node& node,
                                CaptureSettings& settings) {
  const std::string_view word = node.value_or("");
  if (key == "mtu") {
    return ReadValue(node, key, Ranged<int64_t>{&settings.mtu.emplace(), kLeastMtu, kMostMtu});
  }
  if (key == "repeats") {
    settings.counts_repeats = word == "count";
    if (word == "count" || word == "check") return absl::OkStatus();
    return ErrorAt(node.source(), R"(`repeats` must be "check" or "count")");
  }
  if (key == "tunnel") {
    settings.tunnel = FindMirrorTunnel(word);
    if (settings.tunnel) return absl::OkStatus();
    return ErrorAt(node.source(), fmt::format("`tunnel` must be {}", kMirrorTunnelChoices));
  }
  if (key != "ports")
    return UnknownNameAt(key.source(), "key", key, {"ports", "mtu", "repeats", "tunnel"});
  settings.ports.emplace();
  if (word == "all") return absl::OkStatus();
  if (!node.is_array() || node.as_array()->empty()) {
    return ErrorAt(node.source(), R"(`ports` must be "all", or a list such as [2, 3])");
  }
  NP_ASSIGN_OR_RETURN(settings.ports, ReadPorts(node, key));
  return absl::OkStatus();
}

toml::table FormatCaptureSettings(const CaptureSettings& settings) {
  toml::table table;
  if (settings.ports && settings.ports->empty()) table.insert("ports", "all");
  if (settings.ports && !settings.ports->empty()) table.insert("ports", ToToml(*settings.ports));
  if (settings.mtu) table.insert("mtu", *settings.mtu);
  if (settings.counts_repeats) {
    table.insert("repeats", *settings.counts_repeats ? "count" : "check");
  }
  if (settings.tunnel) table.insert("tunnel", NameOf(*settings.tunnel));
  return table;
}

}  // namespace

absl::Status ReadCaptureTables(const toml::table& captures, CaptureTables& tables) {
  for (const auto& [name, node] : captures) {
    if (!node.is_table()) {
      NP_RETURN_IF_ERROR(ReadCaptureSetting(name, node, tables[kEveryCapture]));
      continue;
    }
    for (const auto& [key, value] : *node.as_table()) {
      NP_RETURN_IF_ERROR(ReadCaptureSetting(key, value, tables[std::string(name.str())]));
    }
  }
  return absl::OkStatus();
}

// Those of every capture stand in [captures] itself, unless a switch is named like one of them.
toml::table FormatCaptureTables(const CaptureTables& tables) {
  toml::table captures;
  for (const auto& [name, settings] : tables)
    captures.insert(name, FormatCaptureSettings(settings));
  if (!tables.contains(kEveryCapture)) return captures;
  const toml::table common = FormatCaptureSettings(tables.at(kEveryCapture));
  for (const auto& [key, value] : common) {
    if (captures.contains(key)) return captures;
  }
  captures.erase(kEveryCapture);
  captures.insert(common.begin(), common.end());
  return captures;
}

}  // namespace needlepoint
