#include "traffic/settings.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <limits>
#include <variant>

#include "base/file.h"
#include "config/toml_values.h"
#include "query/limits.h"

namespace needlepoint::traffic {
namespace {

constexpr int kMaxBaseDepth = 8;
constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();
constexpr int64_t kMaxQueries = query::kMaxQueries;
constexpr int64_t kMaxCustomers = 1'000;
constexpr int64_t kMaxWindows = 100'000;  // Before or in a surge, or in training.
constexpr double kMaxSeconds = 1e7;
constexpr double kMaxMultiple = 1'000;
constexpr double kMaxProbeShare = 0.2;  // Only about a quarter of all SYNs are single packets.

using Whole = Ranged<int64_t>;
using Real = Ranged<double>;

struct Entry {
  std::string_view key;
  std::variant<Whole, Real, bool*, std::string*> target;
};
using Entries = std::vector<Entry>;

absl::Status ReadKnown(const toml::table& table, const Entries& entries) {
  for (const Entry& entry : entries) {
    const toml::node* node = table.get(entry.key);
    if (node == nullptr) continue;
    NP_RETURN_IF_ERROR(std::visit(
        [&](const auto& target) { return ReadValue(*node, entry.key, target); }, entry.target));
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
        {"nested_customers", Whole{&n.nested_customers, 0, kMaxCustomers / 10}},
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
        {"max_multiple", Real{&a.max_multiple, 0.01, kMaxMultiple}}}},
      {"surge",
       {{"start_window", Whole{&s.start_window, 0, kMaxWindows}},
        {"windows", Whole{&s.windows, 0, kMaxWindows}},
        {"factor", Real{&s.factor, 1, kMaxMultiple}},
        {"prefixes", Whole{&s.prefixes, 1, 10'000}},
        {"hosts", Whole{&s.hosts, 1, 256}},
        {"sites", Whole{&s.sites, 1, 10'000}},
        {"delay_seconds", Real{&s.delay_seconds, 0, kMaxSeconds}},
        {"rate_spread", Real{&s.rate_spread, 1, kMaxMultiple}},
        {"replace_seconds", Real{&s.replace_seconds, 0, kMaxSeconds}}}},
  };
}

absl::Status ReadQuery(const toml::node& node, Settings& settings) {
  ListedQuery query;
  std::string kind;
  int64_t customer = 0;
  NP_RETURN_IF_ERROR(ReadTable(node, "[query]",
                               {{"name", &query.name},
                                {"kind", &kind},
                                {"customer", Whole{&customer, 0, settings.network.customers}},
                                {"ipv6", &query.scope.v6},
                                {"threshold", Whole{&query.threshold, 1, 1'000'000'000'000}}}));
  std::vector<std::string> kinds;
  for (uint32_t i = 0; i < kKinds; ++i) kinds.emplace_back(Describe(static_cast<Kind>(i)).name);
  const auto found = std::ranges::find(kinds, kind);
  if (found == kinds.end()) return UnknownNameAt(node.source(), "kind", kind, kinds);
  query.kind = static_cast<Kind>(found - kinds.begin());
  if (customer > 0) query.scope.customer = customer - 1;
  if (query.name.empty()) query.name = kind + (query.scope.v6 ? "_v6" : "");
  const auto is_word = [](char c) { return absl::ascii_isalnum(c) || c == '_'; };
  if (absl::ascii_isdigit(query.name[0]) || !std::ranges::all_of(query.name, is_word)) {
    return ErrorAt(node.source(),
                   "`name` must be letters, digits and _, and not start with a digit");
  }
  if (std::ranges::count(settings.listed_queries, query.name, &ListedQuery::name) > 0) {
    return ErrorAt(node.source(),
                   fmt::format("a second query is called `{}`; give it a `name`", query.name));
  }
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

absl::Status Apply(std::string_view text, const std::string& path, int depth, Settings& settings) {
  const Entries top = {{"seed", Whole{&settings.seed, 0, kMaxInteger}},
                       {"windows", Whole{&settings.windows, 1, 1'000'000'000}},
                       {"first_window", Whole{&settings.first_window, 1, kMaxInteger}},
                       {"training_windows", Whole{&settings.training_windows, 0, kMaxWindows}}};
  std::string query_file;
  const auto tables = Tables(settings, query_file);
  std::vector<std::string> own = Keys(top);
  own.insert(own.end(), {"base", "query", "attack"});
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
  }
  NP_RETURN_IF_ERROR(ReadList(root, "query", ReadQuery, settings));
  return ReadList(root, "attack", ReadAttack, settings);
}

// Of settings that limit each other, and may come from different files.
std::string FindConflict(const Settings& settings) {
  const NetworkSettings& network = settings.network;
  const AttackSettings& attacks = settings.attacks;
  if (2 * network.nested_customers > network.customers) {
    return "`nested_customers` may be at most half of `customers`";
  }
  if (4 * network.rare_packets_per_second > network.packets_per_second) {
    return "`rare_packets_per_second` may be at most a quarter of `packets_per_second`";
  }
  for (const ListedQuery& query : settings.listed_queries) {
    if (query.scope.customer >= network.customers) {
      return fmt::format("query `{}` is for a customer past `customers`", query.name);
    }
  }
  if (attacks.min_multiple > attacks.max_multiple) return "`min_multiple` exceeds `max_multiple`";
  if (settings.queries.count == 0 && attacks.per_minute + settings.queries.changes_per_minute > 0) {
    return "drawn attacks and changes need drawn queries: set `count` under [queries]";
  }
  if (attacks.per_minute / 60 * (attacks.seconds + 3 * settings.WindowSeconds()) >=
      kMaxAttacksAtOnce) {
    return fmt::format("more than {} attacks would overlap: lower `per_minute` or `seconds`",
                       kMaxAttacksAtOnce);
  }
  if (const SurgeSettings& surge = settings.surge;
      surge.replace_seconds > 0 &&
      (surge.prefixes < 2 || surge.replace_seconds < settings.WindowSeconds() ||
       surge.windows * settings.WindowSeconds() > kMaxSurgeReplacements * surge.replace_seconds)) {
    return fmt::format(
        "`replace_seconds` needs two `prefixes` or more, and must be at least a window "
        "and 1/{} of the surge",
        kMaxSurgeReplacements);
  }
  return "";
}

}  // namespace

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
