#include "config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <variant>

#include "base/suggest.h"
#include "base/time_format.h"
#include "config/capture_tables.h"
#include "config/toml_values.h"
#include "config/webhook_url.h"

namespace needlepoint {
namespace {

// In the order of Strategy.
constexpr std::array<std::string_view, 7> kStrategyNames = {
    "needlepoint",      "all-stream", "filter-only", "no-refinement",
    "fixed-refinement", "sonata",     "sampling"};

constexpr int64_t kBillion = 1'000'000'000;
constexpr Nanos kHour = 3'600 * kSecond;

using Count = Ranged<int64_t>;
struct Duration : Count {};
using needlepoint::ReadValue;
using Urls = std::vector<std::string>;
struct DatabaseUrl {
  std::string* text;
};

struct Setting {
  std::string_view table;  // Empty at the top level.
  std::string_view key;
  std::variant<Count, Duration, bool*, Strategy*, Urls*, DatabaseUrl> target;
};

// Every setting with a fixed name, for both reading and writing.
std::vector<Setting> Settings(Config& c) {
  SwitchLimits& s = c.limits;
  return {
      {"", "window", Duration{{&c.window_length, 10 * kMillisecond, 24 * kHour}}},
      {"", "strategy", &c.strategy},
      {"switch", "stages", Count{&s.stages, 1, 64}},
      {"switch", "stateful_per_stage", Count{&s.stateful_per_stage, 0, 256}},
      {"switch", "register_bits_per_stage", Count{&s.register_bits_per_stage, 0, 4 * kBillion}},
      {"switch", "cell_bits", Count{&s.cell_bits, 32, 1'024}},
      {"switch", "metadata_bits", Count{&s.metadata_bits, 0, 65'536}},
      {"switch", "parsed_field_bits", Count{&s.parsed_field_bits, 0, 65'536}},
      {"switch", "tables_per_stage", Count{&s.tables_per_stage, 1, 1'024}},
      {"switch", "ternary_entries_per_stage", Count{&s.ternary_entries_per_stage, 0, 1 << 24}},
      {"switch", "exact_entries_per_stage", Count{&s.exact_entries_per_stage, 0, 1 << 24}},
      {"switch", "entry_writes_per_second", Count{&s.entry_writes_per_second, 1, kBillion}},
      {"switch", "register_read_bytes_per_second",
       Count{&s.register_read_bytes_per_second, 1, 1'000 * kBillion}},
      {"switch", "mirrors_per_second", Count{&s.mirrors_per_second, 0, 10 * kBillion}},
      {"switch", "agent_memory_bytes", Count{&s.agent_memory_bytes, 1, 1'000 * kBillion}},
      {"switch", "cell_has_halves", &s.cell_has_halves},
      {"switch", "meter_takes_unit", &s.meter_takes_unit},
      {"stream", "nodes", Count{&c.stream_nodes, 1, 1'024}},
      {"stream", "budget", Count{&c.budget, 1, 1'000 * kBillion}},
      {"stream", "spare_zone", &c.spare_zone},
      {"stream", "switch_wait", Duration{{&c.switch_wait, 0, 24 * kHour}}},
      {"planner", "nodes", Count{&c.planner_nodes, 1, 9}},
      {"store", "nodes", Count{&c.store_nodes, 0, 7}},
      {"store", "retention", Duration{{&c.retention, kSecond, kHour * 24 * 365}}},
      {"store", "result_microseconds", Count{&c.result_microseconds, 0, kBillion}},
      {"history", "keep", Duration{{&c.history_keep, 0, kHour * 24 * 3'650}}},
      {"history", "postgresql", DatabaseUrl{&c.postgresql}},
      {"recording", "bytes", Count{&c.recording_bytes, 0, 100'000 * kBillion}},
      {"levers", "share", &c.levers.share},
      {"levers", "local_bounds", &c.levers.local_bounds},
      {"levers", "standing_bounds", &c.levers.standing_bounds},
      {"levers", "pins", &c.levers.pins},
      {"levers", "slots", &c.levers.slots},
      {"levers", "prefix_rows", &c.levers.prefix_rows},
      {"levers", "host_rows", &c.levers.host_rows},
      {"levers", "look_ahead", &c.levers.look_ahead},
      {"levers", "sampled_distinct", &c.levers.sampled_distinct},
      {"levers", "solver", &c.levers.solver},
      {"levers", "replan", &c.levers.replan},
      {"alerts", "webhooks", &c.webhooks},
      {"alerts", "batch_webhooks", &c.batch_webhooks},
      {"alerts", "alertmanagers", &c.alertmanagers},
      {"alerts", "start_hold", Duration{{&c.alert_start_hold, 0, 24 * kHour}}},
      {"alerts", "end_hold", Duration{{&c.alert_end_hold, 0, 24 * kHour}}},
      {"alerts", "suspected", &c.suspected_alerts},
      {"drain", "after", Duration{{&c.drain_after, 0, kHour * 24 * 365}}},
      {"drain", "most_percent", Count{&c.drain_most_percent, 1, 50}},
  };
}

const std::map<std::string_view, SwitchLimits>& Profiles() {
  static const std::map<std::string_view, SwitchLimits> profiles = {
      {"default", {}},
      {"tofino1",
       {.stages = 12,
        .stateful_per_stage = 4,
        .register_bits_per_stage = 6'291'456,
        .cell_bits = 64,
        .cell_has_halves = true,
        .meter_takes_unit = true}},
      {"tofino2",
       {.stages = 20,
        .stateful_per_stage = 4,
        .register_bits_per_stage = 6'291'456,
        .metadata_bits = 5'120,
        .cell_has_halves = true,
        .meter_takes_unit = true}}};
  return profiles;
}

absl::Status ReadValue(const toml::node& node, std::string_view key, const Duration& duration) {
  const std::optional<Nanos> parsed = ParseDuration(node.value_or(""));
  if (!parsed || *parsed < duration.low || *parsed > duration.high) {
    return ErrorAt(node.source(),
                   fmt::format(R"(`{}` must be a duration such as "3s" or "500ms", from {} to {})",
                               key, FormatDuration(duration.low), FormatDuration(duration.high)));
  }
  *duration.value = *parsed;
  return absl::OkStatus();
}

absl::Status ReadValue(const toml::node& node, std::string_view /*key*/, Strategy* strategy) {
  const absl::StatusOr<Strategy> parsed = ParseStrategy(node.value_or(""));
  if (!parsed.ok()) return ErrorAt(node.source(), std::string(parsed.status().message()));
  *strategy = *parsed;
  return absl::OkStatus();
}

absl::Status ReadValue(const toml::node& node, std::string_view key, Urls* urls) {
  const auto is_valid = [](const std::string& url) { return ParseWebhookUrl(url).has_value(); };
  NP_ASSIGN_OR_RETURN(
      *urls, ReadList<std::string>(
                 node, key,
                 "http:// or https:// URLs. Percent-encode a space, `#`, `/`, `?`, `%` or `@` in a "
                 "password, as in %40",
                 is_valid));
  return absl::OkStatus();
}

// A password with a bare `/` or `@` would be taken for a host in part, and shown in messages.
absl::Status ReadValue(const toml::node& node, std::string_view key, const DatabaseUrl& url) {
  const std::string& text = *url.text = node.value_or("?");
  const bool has_scheme = text.starts_with("postgresql://") || text.starts_with("postgres://");
  const size_t login_end = text.find_first_of("/@", text.find("//") + 2);
  const size_t last_at = text.rfind('@');
  if (text.empty() || (has_scheme && (last_at == std::string::npos || last_at == login_end))) {
    return absl::OkStatus();
  }
  return ErrorAt(
      node.source(),
      fmt::format(R"(`{}` must be a URL such as "postgresql://user:password@host/database". )"
                  "Percent-encode a `/`, `%` or `@` in a password, as in %40",
                  key));
}

absl::Status ReadSites(const toml::table& table, Config& config) {
  config.sites.clear();
  std::set<std::string> placed;
  for (const auto& [site, node] : table) {
    NP_ASSIGN_OR_RETURN(auto switches, ReadList<std::string>(
                                           node, site, "switch names",
                                           [](const std::string& name) { return !name.empty(); }));
    for (const std::string& name : switches) {
      if (!placed.insert(name).second) {
        return ErrorAt(node.source(), fmt::format("switch `{}` is listed twice in [sites]", name));
      }
    }
    config.sites.emplace(site.str(), std::move(switches));
  }
  return absl::OkStatus();
}

absl::Status ReadPortsBySwitch(const toml::table& table,
                               std::map<std::string, std::vector<uint32_t>>& ports) {
  for (const auto& [name, node] : table) {
    NP_ASSIGN_OR_RETURN(ports[std::string(name.str())], ReadPorts(node, name));
  }
  return absl::OkStatus();
}

absl::Status ReadSampling(const toml::table& table, Config& config) {
  for (const auto& [key, node] : table) {
    if (key == "chance") {
      NP_RETURN_IF_ERROR(ReadValue(node, key, Ranged<double>{&config.sampling_chance, 1e-30, 0.5}));
      continue;
    }
    if (key == "unsampled_ports") {
      NP_ASSIGN_OR_RETURN(const toml::table* ports, AsTable(node, "sampling.unsampled_ports"));
      NP_RETURN_IF_ERROR(ReadPortsBySwitch(*ports, config.unsampled_ports));
      continue;
    }
    if (key != "one_in")
      return UnknownNameAt(key.source(), "key", key, {"chance", "one_in", "unsampled_ports"});
    NP_ASSIGN_OR_RETURN(const toml::table* rates, AsTable(node, "sampling.one_in"));
    for (const auto& [name, rate] : *rates) {
      int64_t& one_in = config.sampled_one_in[std::string(name.str())];
      NP_RETURN_IF_ERROR(ReadValue(rate, name, Count{&one_in, 2, kSparsestSampling}));
    }
  }
  return absl::OkStatus();
}

absl::Status ReadProfile(const toml::node& node, SwitchLimits& limits) {
  const std::string_view name = node.value_or("");
  if (const auto profile = Profiles().find(name); profile != Profiles().end()) {
    limits = profile->second;
    return absl::OkStatus();
  }
  std::vector<std::string> known;
  for (const auto& profile : Profiles()) known.emplace_back(profile.first);
  return UnknownNameAt(node.source(), "profile", name, known);
}

// `known` holds the keys of this table that are not settings.
absl::Status ReadSetting(std::string_view table, const toml::key& key, const toml::node& node,
                         std::vector<std::string> known, Config& config) {
  std::string_view home;
  for (const Setting& setting : Settings(config)) {
    if (setting.table == table && setting.key == key.str()) {
      return std::visit([&](const auto& target) { return ReadValue(node, key, target); },
                        setting.target);
    }
    if (setting.table == table) known.emplace_back(setting.key);
    if (setting.key == key.str() && home.empty())
      home = setting.table.empty() ? "." : setting.table;
  }
  if (home.empty()) return UnknownNameAt(key.source(), "key", key, known);
  const std::string hint = home == "." ? "put it at the top, before any [table]"
                                       : fmt::format("put it under [{}]", home);
  return ErrorAt(key.source(), fmt::format("unknown key `{}`; {}", key.str(), hint));
}

absl::Status ReadTable(std::string_view name, const toml::node& node, Config& config) {
  NP_ASSIGN_OR_RETURN(const toml::table* table, AsTable(node, name));
  if (name == "sites") return ReadSites(*table, config);
  if (name == "core_ports") return ReadPortsBySwitch(*table, config.core_ports);
  if (name == "sampling") return ReadSampling(*table, config);
  if (name == "captures") return ReadCaptureTables(*table, config.captures);
  std::vector<std::string> special;
  if (name == "switch") {
    special = {"profile"};
    if (const toml::node* profile = table->get("profile")) {
      NP_RETURN_IF_ERROR(ReadProfile(*profile, config.limits));
    }
  }
  for (const auto& [key, value] : *table) {
    if (std::ranges::count(special, key.str()) > 0) continue;
    NP_RETURN_IF_ERROR(ReadSetting(name, key, value, special, config));
  }
  return absl::OkStatus();
}

using needlepoint::ToToml;
toml::array ToToml(const Urls* urls) { return ToToml(*urls); }
int64_t ToToml(const Count& count) { return *count.value; }
std::string ToToml(const Duration& duration) { return FormatDuration(*duration.value); }
std::string ToToml(const DatabaseUrl& url) { return *url.text; }
bool ToToml(const bool* flag) { return *flag; }
std::string_view ToToml(const Strategy* strategy) { return StrategyName(*strategy); }

}  // namespace

absl::StatusOr<Config> ParseConfig(std::string_view text, const std::string& path, Config base,
                                   const std::vector<std::string>& foreign) {
  if (text.size() > kMaxConfigBytes) {
    return BadInput("{}: a config file may have at most {} bytes", path, kMaxConfigBytes);
  }
  toml::table root;
  try {
    root = toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    return ErrorAt(error.source(), error.description());
  }
  std::set<std::string> tables = {"sites", "core_ports", "captures", "sampling"};
  for (const Setting& setting : Settings(base)) {
    if (!setting.table.empty()) tables.emplace(setting.table);
  }
  std::vector<std::string> known = foreign;
  known.insert(known.end(), tables.begin(), tables.end());
  for (const auto& [key, node] : root) {
    if (std::ranges::count(foreign, key.str()) > 0) continue;
    NP_RETURN_IF_ERROR(tables.contains(std::string(key.str()))
                           ? ReadTable(key, node, base)
                           : ReadSetting("", key, node, known, base));
  }
  return base;
}

std::string FormatConfig(const Config& config) {
  toml::table root;
  const auto table = [&](std::string_view name) -> toml::table& {
    return name.empty() ? root : *root.emplace<toml::table>(name).first->second.as_table();
  };
  Config copy = config;
  for (const Setting& setting : Settings(copy)) {
    std::visit(
        [&](const auto& target) { table(setting.table).insert(setting.key, ToToml(target)); },
        setting.target);
  }
  // Nodes of an earlier release refuse a file with a key that they do not know.
  if (config.switch_wait == 0) table("stream").erase("switch_wait");
  if (config.result_microseconds == Config().result_microseconds)
    table("store").erase("result_microseconds");
  if (config.recording_bytes == Config().recording_bytes) root.erase("recording");
  for (const auto& [site, switches] : config.sites) table("sites").insert(site, ToToml(switches));
  for (const auto& [name, ports] : config.core_ports) {
    table("core_ports").insert(name, ToToml(ports));
  }
  if (config.sampling_chance != kSamplingChance)
    table("sampling").insert("chance", config.sampling_chance);
  for (const auto& [name, one_in] : config.sampled_one_in)
    table("sampling").emplace<toml::table>("one_in").first->second.as_table()->insert(name, one_in);
  for (const auto& [name, ports] : config.unsampled_ports) {
    toml::node& by_switch = table("sampling").emplace<toml::table>("unsampled_ports").first->second;
    by_switch.as_table()->insert(name, ToToml(ports));
  }
  if (!config.captures.empty()) table("captures") = FormatCaptureTables(config.captures);
  return FormatTable(root);
}

absl::StatusOr<Strategy> ParseStrategy(std::string_view name) {
  const auto* found = std::ranges::find(kStrategyNames, name);
  if (found != kStrategyNames.end()) return static_cast<Strategy>(found - kStrategyNames.begin());
  return absl::InvalidArgumentError(
      DescribeUnknown("strategy", name, {kStrategyNames.begin(), kStrategyNames.end()}));
}

std::string_view StrategyName(Strategy strategy) {
  return kStrategyNames[static_cast<size_t>(strategy)];
}

Topology MakeTopology(const Config& config, const std::vector<std::string>& switch_names) {
  std::map<std::string_view, std::string_view> site_of;
  for (const auto& [site, switches] : config.sites) {
    for (const std::string& name : switches) site_of[name] = site;
  }
  Topology topology;
  std::map<std::string_view, uint32_t> site_index;
  for (const std::string& name : switch_names) {
    const std::string_view site = site_of.emplace(name, name).first->second;
    const auto [index, is_new] = site_index.emplace(site, topology.sites.size());
    if (is_new) topology.sites.emplace_back(site);
    topology.switches.push_back({name, index->second});
    if (const auto ports = config.core_ports.find(name); ports != config.core_ports.end()) {
      topology.switches.back().core_ports = ports->second;
    }
  }
  return topology;
}

}  // namespace needlepoint
