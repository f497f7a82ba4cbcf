#include "traffic/settings.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <limits>
#include <variant>

#include "base/file.h"
#include "config/toml_values.h"
#include "query/limits.h"
#include "traffic/conflicts.h"

namespace needlepoint::traffic {
namespace {

constexpr int kMaxBaseDepth = 8;
constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();
constexpr int64_t kMaxQueries = query::kMaxQueries;
constexpr int64_t kMaxCustomers = 20'000;
constexpr int64_t kMaxNestedCustomers = 100;  // Each takes a whole /12 for its host.
constexpr int64_t kMaxWindows = 100'000;      // Before or in a surge, or in training.
constexpr double kMaxSeconds = 1e7;
constexpr double kMaxMultiple = 1'000;
constexpr double kMaxProbeShare = 0.2;  // Only about a quarter of all SYNs are single packets.

using Whole = Ranged<int64_t>;
using Real = Ranged<double>;

struct Entry {
  std::string_view key;
  std::variant<Whole, Real, bool*, std::string*, Kind*> target;
};
using Entries = std::vector<Entry>;

absl::Status ReadEntry(const toml::node& node, std::string_view key, const auto& target) {
  return ReadValue(node, key, target);
}

absl::Status ReadEntry(const toml::node& node, std::string_view key, Kind* kind) {
  std::string name;
  NP_RETURN_IF_ERROR(ReadValue(node, key, &name));
  std::vector<std::string> names;
  for (uint32_t i = 0; i < kKinds; ++i) names.emplace_back(Describe(static_cast<Kind>(i)).name);
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) return UnknownNameAt(node.source(), "kind", name, names);
  *kind = static_cast<Kind>(found - names.begin());
  return absl::OkStatus();
}

absl::Status ReadKnown(const toml::table& table, const Entries& entries) {
  for (const Entry& entry : entries) {
    const toml::node* node = table.get(entry.key);
    if (node == nullptr) continue;
    NP_RETURN_IF_ERROR(std::visit(
        [&](const auto& target) { return ReadEntry(*node, entry.key, target); }, entry.target));
  }
  return absl::OkStatus();
}

std::vector<std::string> Keys(const Entries& entries) {
  std::vector<std::string> keys;
  for (const Entry& entry : entries) keys.emplace_back(entry.key);
  return keys;
}

absl::Status ReadTable(const toml::node& node, std::string_view name, const Entries& entries) {
  NP_ASSIGN_OR_RETURN(const toml::table* table, AsTable(node, name));
  for (const auto& [key, value] : *table) {
    if (std::ranges::count(entries, key.str(), &Entry::key) == 0) {
      return UnknownNameAt(key.source(), "key", key, Keys(entries));
    }
  }
  return ReadKnown(*table, entries);
}

std::vector<std::pair<std::string, Entries>> Tables(Settings& settings, std::string& query_file) {
  NetworkSettings& n = settings.network;
  QuerySettings& q = settings.queries;
  AttackSettings& a = settings.attacks;
  SurgeSettings& s = settings.surge;
  return {
      {"network",
       {{"switches", Whole{&n.switches, 1, 10'000}},
        {"sites", Whole{&n.sites, 1, 10'000}},
        {"packets_per_second", Real{&n.packets_per_second, 1, 1e11}},
        {"rare_packets_per_second", Real{&n.rare_packets_per_second, 0, 1e7}},
        {"destinations", Whole{&n.destinations, 1'000, 100'000'000}},
        {"sources", Whole{&n.sources, 1'000, 1'000'000'000}},
        {"rank_offset", Real{&n.rank_offset, 1, 1e12}},
        {"drift", Real{&n.drift, 0, 1}},
        {"customers", Whole{&n.customers, 0, kMaxCustomers}},
        {"nested_customers", Whole{&n.nested_customers, 0, kMaxNestedCustomers}},
        {"customer_prefixes", Whole{&n.customer_prefixes, 0, kMaxInteger}},
        {"interleaved_flows", Whole{&n.interleaved_flows, 1, 10'000'000}},
        {"probe_share", Real{&n.probe_share, 0, kMaxProbeShare}}}},
      {"queries",
       {{"count", Whole{&q.count, 0, kMaxQueries}},
        {"network_wide", Whole{&q.network_wide, 0, kMaxQueries}},
        {"report_share", Real{&q.report_share, 0, 0.5}},
        {"threshold_scale", Real{&q.threshold_scale, 1e-6, 1e3}},
        {"changes_per_minute", Real{&q.changes_per_minute, 0, 10'000}},
        {"text", &q.text},
        {"file", &query_file}}},
      {"attacks",
       {{"per_minute", Real{&a.per_minute, 0, 1'000}},
        {"seconds", Real{&a.seconds, 0.01, kMaxSeconds}},
        {"min_multiple", Real{&a.min_multiple, 0.01, kMaxMultiple}},
        {"max_multiple", Real{&a.max_multiple, 0.01, kMaxMultiple}},
        {"long_share", Real{&a.long_share, 0, 1}},
        {"long_seconds", Real{&a.long_seconds, 0.01, kMaxSeconds}},
        {"ramp_share", Real{&a.ramp_share, 0, 1}},
        {"ramp_seconds", Real{&a.ramp_seconds, 0.01, kMaxSeconds}}}},
      {"surge",
       {{"kind", &s.kind},
        {"start_window", Whole{&s.start_window, 0, kMaxWindows}},
        {"windows", Whole{&s.windows, 0, kMaxWindows}},
        {"factor", Real{&s.factor, 1, kMaxMultiple}},
        {"prefixes", Whole{&s.prefixes, 1, 10'000}},
        {"hosts", Whole{&s.hosts, 1, 256}},
        {"sites", Whole{&s.sites, 1, 10'000}},
        {"delay_seconds", Real{&s.delay_seconds, 0, kMaxSeconds}},
        {"rate_spread", Real{&s.rate_spread, 1, kMaxMultiple}},
        {"replace_seconds", Real{&s.replace_seconds, 0, kMaxSeconds}},
        {"ipv6_share", Real{&s.ipv6_share, 0, 1}},
        {"site_share", Real{&s.site_share, 0.01, 1}},
        {"burst_seconds", Real{&s.burst_seconds, 0, kMaxSeconds}},
        {"min_gap_seconds", Real{&s.min_gap_seconds, 0.001, kMaxSeconds}},
        {"max_gap_seconds", Real{&s.max_gap_seconds, 0.001, kMaxSeconds}},
        {"times", Whole{&s.times, 1, kMaxSurgeTimes}},
        {"pause_windows", Whole{&s.pause_windows, 1, kMaxWindows}},
        {"training_share", Real{&s.training_share, 0, 1}}}},
      {"outages",
       {{"share", Real{&settings.outages.share, 0, 0.5}},
        {"seconds", Real{&settings.outages.seconds, 0.01, kMaxSeconds}},
        {"start_window", Whole{&settings.outages.start_window, 0, kMaxWindows}}}},
      {"slow_switches",
       {{"share", Real{&settings.slow.share, 0, 0.5}},
        {"seconds", Real{&settings.slow.seconds, 0.01, kMaxSeconds}},
        {"start_window", Whole{&settings.slow.start_window, 0, kMaxWindows}},
        {"delay_seconds", Real{&settings.slow_delay_seconds, 0.001, kMaxSeconds}}}},
  };
}

// Of a [[query]] or a [[limit]]. Gives it its default name, if it has none.
absl::Status CheckQuery(const toml::node& node, const Settings& settings, Kind kind, bool v6,
                        std::string& name) {
  if (!node.as_table()->contains("kind")) return ErrorAt(node.source(), "`kind` is missing");
  if (name.empty()) name = fmt::format("{}{}", Describe(kind).name, v6 ? "_v6" : "");
  const auto is_word = [](char c) { return absl::ascii_isalnum(c) || c == '_'; };
  if (absl::ascii_isdigit(name[0]) || !std::ranges::all_of(name, is_word)) {
    return ErrorAt(node.source(),
                   "`name` must be letters, digits and _, and not start with a digit");
  }
  if (std::ranges::count(settings.listed_queries, name, &ListedQuery::name) > 0 ||
      std::ranges::count(settings.listed_limits, name, &ListedLimit::name) > 0) {
    return ErrorAt(node.source(),
                   fmt::format("a second query is called `{}`; give it a `name`", name));
  }
  return absl::OkStatus();
}

absl::Status ReadQuery(const toml::node& node, Settings& settings) {
  ListedQuery query;
  int64_t customer = 0;
  NP_RETURN_IF_ERROR(ReadTable(node, "[query]",
                               {{"name", &query.name},
                                {"kind", &query.kind},
                                {"customer", Whole{&customer, 0, settings.network.customers}},
                                {"ipv6", &query.scope.v6},
                                {"threshold", Whole{&query.threshold, 1, 1'000'000'000'000}}}));
  if (customer > 0) query.scope.customer = customer - 1;
  NP_RETURN_IF_ERROR(CheckQuery(node, settings, query.kind, query.scope.v6, query.name));
  settings.listed_queries.push_back(query);
  return absl::OkStatus();
}

absl::Status ReadAttack(const toml::node& node, Settings& settings) {
  ListedAttack attack;
  std::string name;
  std::string victim;
  NP_RETURN_IF_ERROR(ReadTable(node, "[attack]",
                               {{"query", &name},
                                {"multiple", Real{&attack.multiple, 0.01, kMaxMultiple}},
                                {"start_second", Real{&attack.start_second, 0, kMaxSeconds}},
                                {"seconds", Real{&attack.seconds, 0.01, kMaxSeconds}},
                                {"spread", &attack.spread},
                                {"victim", &victim}}));
  const auto query = std::ranges::find(settings.listed_queries, name, &ListedQuery::name);
  if (query == settings.listed_queries.end()) {
    return ErrorAt(node.source(), fmt::format("`query` must name a [[query]], not `{}`", name));
  }
  attack.query = query - settings.listed_queries.begin();
  if (!victim.empty()) {
    const bool sweep = query->kind == Kind::kSuperspreader;
    attack.victim = ParsePrefix(victim);
    if (!attack.victim || attack.victim->v6 != query->scope.v6 ||
        (sweep ? attack.victim->length > (query->scope.v6 ? 64 : 31)
               : !attack.victim->IsAddress())) {
      return ErrorAt(node.source(),
                     fmt::format("`victim` must be an IPv{} {}", query->scope.v6 ? 6 : 4,
                                 sweep ? "prefix to sweep" : "address"));
    }
  }
  if (settings.listed_attacks.size() == kMaxAttacksAtOnce) {
    return ErrorAt(node.source(),
                   fmt::format("at most {} attacks may be listed", kMaxAttacksAtOnce));
  }
  settings.listed_attacks.push_back(attack);
  return absl::OkStatus();
}

absl::Status ReadLimit(const toml::node& node, Settings& settings) {
  ListedLimit limit;
  NP_RETURN_IF_ERROR(ReadTable(node, "[limit]", {{"name", &limit.name}, {"kind", &limit.kind}}));
  NP_RETURN_IF_ERROR(CheckQuery(node, settings, limit.kind, false, limit.name));
  settings.listed_limits.push_back(limit);
  return absl::OkStatus();
}

absl::Status ReadOutage(const toml::node& node, Settings& settings) {
  ListedOutage outage;
  std::string of = "switch";
  NP_RETURN_IF_ERROR(ReadTable(node, "[outage]",
                               {{"of", &of},
                                {"name", &outage.name},
                                {"start_window", Whole{&outage.start_window, 0, kMaxWindows}},
                                {"windows", Whole{&outage.windows, 1, kMaxWindows}},
                                {"keeps_counting", &outage.keeps_counting}}));
  outage.of_site = of == "site";
  if (!outage.of_site && of != "switch") {
    return ErrorAt(node.source(), R"(`of` must be "switch" or "site")");
  }
  settings.listed_outages.push_back(outage);
  return absl::OkStatus();
}

absl::Status ReadList(const toml::table& root, std::string_view name,
                      absl::Status (*read)(const toml::node&, Settings&), Settings& settings) {
  const toml::node* node = root.get(name);
  if (node == nullptr) return absl::OkStatus();
  if (!node->is_array()) {
    return ErrorAt(node->source(), fmt::format("`{0}` is a list: write [[{0}]]", name));
  }
  for (const toml::node& element : *node->as_array()) NP_RETURN_IF_ERROR(read(element, settings));
  return absl::OkStatus();
}

std::filesystem::path Beside(const std::string& path, const std::string& name) {
  return std::filesystem::path(path).parent_path() / name;
}

// `key` is where the file at `path` gives the name.
absl::StatusOr<std::string> ReadBeside(const std::string& path, const std::string& name,
                                       const toml::node& key) {
  absl::StatusOr<std::string> text = ReadFile(Beside(path, name), kMaxConfigBytes);
  if (!text.ok()) return ErrorAt(key.source(), std::string(text.status().message()));
  return text;
}

// Reads the tables that the queries name by their paths from the file's folder.
absl::Status ReadTablesOf(query::SourceFile file, QuerySettings& queries) {
  std::vector<query::SourceFile> files = {std::move(file)};
  NP_RETURN_IF_ERROR(query::ReadTables(files));
  for (const std::string& written : query::TablePathsIn(files[0]))
    queries.tables[written] = files[0].tables->at(query::PathOfTable(files[0], written));
  return absl::OkStatus();
}

absl::Status Apply(std::string_view text, const std::string& path, int depth, Settings& settings) {
  const Entries top = {{"seed", Whole{&settings.seed, 0, kMaxInteger}},
                       {"windows", Whole{&settings.windows, 1, 1'000'000'000}},
                       {"first_window", Whole{&settings.first_window, 1, kMaxInteger}},
                       {"training_windows", Whole{&settings.training_windows, 0, kMaxWindows}}};
  std::string query_file;
  const auto tables = Tables(settings, query_file);
  std::vector<std::string> own = Keys(top);
  own.insert(own.end(), {"base", "query", "attack", "limit", "outage"});
  for (const auto& table : tables) own.push_back(table.first);
  // This checks the size and the syntax, so that the parse below cannot throw.
  NP_RETURN_IF_ERROR(ParseConfig(text, path, {}, own).status());
  const toml::table root = toml::parse(text, path);

  if (const toml::node* node = root.get("base")) {
    std::string name;
    NP_RETURN_IF_ERROR(ReadValue(*node, "base", &name));
    if (depth == kMaxBaseDepth) {
      return ErrorAt(node->source(), fmt::format("bases nest more than {} deep", kMaxBaseDepth));
    }
    NP_ASSIGN_OR_RETURN(const std::string base, ReadBeside(path, name, *node));
    NP_RETURN_IF_ERROR(Apply(base, Beside(path, name), depth + 1, settings));
  }
  NP_ASSIGN_OR_RETURN(settings.config, ParseConfig(text, path, settings.config, own));
  NP_RETURN_IF_ERROR(ReadKnown(root, top));
  for (const auto& [name, entries] : tables) {
    if (const toml::node* node = root.get(name))
      NP_RETURN_IF_ERROR(ReadTable(*node, name, entries));
  }
  if (!query_file.empty()) {
    NP_ASSIGN_OR_RETURN(settings.queries.file_text,
                        ReadBeside(path, query_file, *root.at_path("queries.file").node()));
    NP_RETURN_IF_ERROR(
        ReadTablesOf({Beside(path, query_file), settings.queries.file_text}, settings.queries));
  }
  if (root.at_path("queries.text"))
    NP_RETURN_IF_ERROR(
        ReadTablesOf({path + " (queries)", settings.queries.text}, settings.queries));
  NP_RETURN_IF_ERROR(ReadList(root, "query", ReadQuery, settings));
  NP_RETURN_IF_ERROR(ReadList(root, "limit", ReadLimit, settings));
  NP_RETURN_IF_ERROR(ReadList(root, "outage", ReadOutage, settings));
  return ReadList(root, "attack", ReadAttack, settings);
}

}  // namespace

int64_t Settings::SwitchesIn(const RotationSettings& rotation) const {
  constexpr double kRoundingError = 1e-9;
  return static_cast<int64_t>(std::ceil(rotation.share * network.switches - kRoundingError));
}

double Settings::LongestAttackSeconds() const {
  return std::max(attacks.seconds + (attacks.ramp_share > 0 ? attacks.ramp_seconds : 0),
                  attacks.long_share > 0 ? attacks.long_seconds : 0);
}

absl::StatusOr<Settings> ParseSettings(std::string_view text, const std::string& path) {
  Settings settings;
  NP_RETURN_IF_ERROR(Apply(text, path, 0, settings));
  if (const std::string conflict = FindConflict(settings); !conflict.empty()) {
    return BadInput("{}: {}", path, conflict);
  }
  return settings;
}

absl::StatusOr<Settings> LoadSettings(const std::string& path) {
  NP_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, kMaxConfigBytes));
  return ParseSettings(text, path);
}

}  // namespace needlepoint::traffic
