#include "api/views.h"

#include <algorithm>

#include "base/time_format.h"
#include "program/limits.h"
#include "program/zoom_rows.h"
#include "split/sampling_advice.h"

namespace needlepoint::api {
namespace {

using allocate::AllocatedQuery;

constexpr size_t kMaxPrefixesShown = 256;  // In one list.
constexpr std::array kTableKinds = {"reduce", "distinct", "mirror"};

Json SummaryJson(const ResultBoard::Summary& summary) {
  return {{"window", summary.window},
          {"status", summary.exact ? "exact" : "degraded"},
          {"rows", summary.rows},
          {"delay_seconds", ToSeconds(summary.delay)}};
}

Json PrefixesJson(const std::vector<Prefix>& prefixes) {
  Json list = Json::array();
  for (const Prefix& prefix : prefixes) {
    if (list.size() < kMaxPrefixesShown) list.push_back(FormatPrefix(prefix));
  }
  return list;
}

Json RegionsJson(const program::Table& table, const program::View& view) {
  std::map<uint32_t, std::vector<Prefix>> routes;
  for (const program::Route& route : table.routes) routes[route.region].push_back(route.prefix);
  Json list = Json::array();
  for (const uint32_t index : view.regions) {
    if (list.size() == kMaxPrefixesShown) break;
    const program::Region& region = table.regions[index];
    list.push_back({{"prefixes", PrefixesJson(routes[index])},
                    {"cells", region.cells},
                    {"pins", region.pins},
                    {"spill_quota", region.spill_quota},
                    {"sample_shift", region.sample_shift}});
  }
  return list;
}

Json StageJson(const program::StageUsage& stage) {
  return {{"units", stage.units},
          {"register_bits", stage.register_bits},
          {"tables", stage.tables},
          {"ternary_entries", stage.ternary_entries},
          {"exact_entries", stage.exact_entries}};
}

// The output's column by which a `top` chose its rows, if there is one.
std::optional<std::string> RankedBy(const std::vector<query::Step>& steps) {
  std::vector<std::optional<std::string>> ranked;  // By step.
  for (const query::Step& step : steps) {
    std::optional<std::string> name;
    if (step.kind == query::StepKind::kTop) name = step.on[0];
    for (const uint32_t input : step.inputs) {
      if (!name) name = ranked[input];
    }
    const auto copy = std::ranges::find_if(step.items, [&](const query::Item& item) {
      return item.expr.op == query::Op::kColumn && item.expr.column == name;
    });
    if (copy != step.items.end()) name = copy->name;
    const auto has_name = [&](const query::Column& column) { return column.name == name; };
    ranked.push_back(std::ranges::any_of(step.columns, has_name) ? name : std::nullopt);
  }
  return ranked.empty() ? std::nullopt : ranked.back();
}

}  // namespace

std::map<std::string, const AllocatedQuery*> LiveQueries(const allocate::Allocation& plan,
                                                         Window now,
                                                         const control::Caller& caller) {
  std::map<std::string, const AllocatedQuery*> live;
  for (const AllocatedQuery& query : plan.queries) {
    const AllocatedQuery*& latest = live[query.name];
    if (latest == nullptr || query.version > latest->version) latest = &query;
  }
  std::erase_if(live, [&](const auto& query) {
    return query.second->last_window < std::max(now, plan.from) ||
           !caller.Sees(query.second->labels);
  });
  return live;
}

Json FailedJson(const std::string& name, const store::Catalog::Failed& query) {
  return {{"name", name}, {"version", query.version}, {"failure", query.why}, {"text", query.text}};
}

Json HealthJson(const Health& health) {
  Json nodes = Json::array();
  for (const NodeHealth& node : health.nodes) {
    nodes.push_back(
        {{"role", node.role}, {"id", node.id}, {"address", node.address}, {"state", node.state}});
  }
  Json zones = Json::array();
  for (const ZoneHealth& zone : health.zones)
    zones.push_back(
        {{"name", zone.name}, {"survives_loss", zone.harms.empty()}, {"why_not", zone.harms}});
  return {{"results_stopped", health.results_stopped},
          {"overdue_queries", health.overdue_queries},
          {"problems", health.problems},
          {"zones", std::move(zones)},
          {"nodes", std::move(nodes)}};
}

Json TimelineJson(const ResultBoard& results) {
  const Window first = results.window - planner::kUsageHistoryWindows + 1;
  Json list = Json::array();
  for (const auto& [name, query] : results.queries) {
    std::string marks(planner::kUsageHistoryWindows, '.');
    for (const ResultBoard::Summary& result : query.recent) {
      if (result.window < first) continue;
      const char* letters = result.exact ? "eE" : "dD";
      marks[result.window - first] = letters[result.rows > 0 ? 1 : 0];
    }
    list.push_back({{"name", name}, {"marks", std::move(marks)}});
  }
  return {{"last_window", results.window}, {"queries", std::move(list)}};
}

Json Views::Status() const {
  const auto live = LiveQueries(plan_, node_.calendar().Current(), caller_);
  const auto coarse =
      std::ranges::count_if(live, [](const auto& q) { return q.second->IsCoarse(); });
  std::vector<std::string> drained;
  for (const uint32_t id : plan_.DrainedIn(Present())) {
    drained.push_back(plan_.members.topology.switches[id].name);
  }
  return {{"window", node_.calendar().Current()},
          {"window_seconds", ToSeconds(config().window_length)},
          {"retention_seconds", ToSeconds(config().retention)},
          {"token", {{"writes", caller_.writes}, {"limited", caller_.IsLimited()}}},
          {"planner",
           {{"id", node_.context().index},
            {"leading", node_.leadership().Leading()},
            {"store_reachable", node_.leadership().StoreReachable()}}},
          {"plan", {{"from", plan_.from}, {"sequence", snapshot_.head.sequence}}},
          {"queries",
           {{"running", live.size()},
            {"coarse", coarse},
            {"failed", caller_.IsLimited() ? 0 : snapshot_.catalog.failed.size()}}},
          {"results",
           {{"window", results_.window},
            {"exact", results_.exact},
            {"degraded", results_.degraded},
            {"late", results_.late},
            {"delay_seconds_p50", ToSeconds(results_.DelayQuantile(0.5))},
            {"delay_seconds_p99", ToSeconds(results_.DelayQuantile(0.99))}}},
          {"switches",
           {{"count", plan_.members.SwitchesIn(Present()).size()},
            {"missing", results_.MissingSwitches()},
            {"drained", drained}}},
          {"budget_tuples_per_second", plan::ConfigFor(config(), plan_.members).budget},
          {"stream_nodes", StreamNodes()}};
}

Json Views::StreamNodes() const {
  const double seconds = ToSeconds(config().window_length);
  Json list = Json::array();
  for (const uint32_t id : snapshot_.StreamNodes(node_.calendar().Current())) {
    int64_t queries = 0;
    double reserved = 0;
    for (const AllocatedQuery& query : plan_.queries) {
      if (query.owner != id) continue;
      ++queries;
      reserved += static_cast<double>(query.reservation) / seconds;
    }
    Json& node = list.emplace_back(
        Json{{"id", id},
             {"queries", queries},
             {"budget_tuples_per_second", config().budget / config().stream_nodes},
             {"reserved_tuples_per_second", reserved},
             {"peak_tuples_per_second", 0},
             {"history", Json::array()}});
    const auto usage = node_.usage().nodes.find(id);
    if (usage == node_.usage().nodes.end()) continue;
    node["peak_tuples_per_second"] = usage->second.peak_tuples_per_second;
    for (const auto& [window, tuples] : usage->second.tuples) {
      node["history"].push_back(
          {{"window", window}, {"tuples_per_second", static_cast<double>(tuples) / seconds}});
    }
  }
  return list;
}

Json Views::Switches() const {
  const Topology& topology = plan_.members.topology;
  const std::vector<std::string> missing = results_.MissingSwitches();
  Json switches = Json::array();
  for (const uint32_t id : plan_.members.SwitchesIn(Present())) {
    const Topology::Switch& entry = topology.switches[id];
    switches.push_back(
        {{"name", entry.name},
         {"site", topology.sites[entry.site]},
         {"missing", std::ranges::binary_search(missing, query::EscapeText(entry.name))},
         {"drained", plan::IsDrained(plan_.drains, entry.name, node_.calendar().Current())}});
  }
  const SwitchLimits& limits = config().limits;
  const program::ProgramUsage usage = program::UsageOf(plan_.program, limits);
  Json stages = Json::array();
  for (int64_t i = 0; i < limits.stages; ++i) {
    stages.push_back(
        StageJson(i < std::ssize(usage.stages) ? usage.stages[i] : program::StageUsage{}));
  }
  return {{"switches", std::move(switches)},
          {"stages", std::move(stages)},
          {"stage_limits", StageJson({limits.stateful_per_stage, limits.register_bits_per_stage,
                                      limits.tables_per_stage, limits.ternary_entries_per_stage,
                                      limits.exact_entries_per_stage})},
          {"metadata_bits", {{"used", usage.metadata_bits}, {"limit", limits.metadata_bits}}},
          {"parsed_field_bits",
           {{"used", usage.parsed_field_bits}, {"limit", limits.parsed_field_bits}}}};
}

Json Views::Queries() const {
  Json list = Json::array();
  for (const auto& [name, query] : LiveQueries(plan_, node_.calendar().Current(), caller_)) {
    list.push_back(Summary(*query));
  }
  Json failed = Json::array();
  for (const auto& [name, query] : snapshot_.catalog.failed)
    if (!caller_.IsLimited()) failed.push_back(FailedJson(name, query));
  return {{"queries", std::move(list)}, {"failed", std::move(failed)}};
}

const planner::UsageBoard::Query* Views::UsageOf(const AllocatedQuery& query) const {
  const auto usage = node_.usage().queries.find(query.name);
  return usage == node_.usage().queries.end() ? nullptr : &usage->second;
}

Json Views::Summary(const AllocatedQuery& query) const {
  const auto* usage = UsageOf(query);
  Json json = {{"name", query.name},
               {"version", query.version},
               {"labels", query.labels},
               {"first_window", query.first_window},
               {"last_window", query.last_window == kNever ? Json() : Json(query.last_window)},
               {"seconds", ToSeconds(query.split.period.windows * config().window_length)},
               {"lookback", bounds::Lookback(query.split)},
               {"coarse", query.IsCoarse()},
               {"needs_every_packet", split::NeedsEveryPacket(query.split)},
               {"owner", query.owner},
               {"reserved_tuples", query.reservation},
               {"expected_tuples", query.expected_tuples},
               {"tuples", usage ? Json(usage->entry.usage.tuples) : Json()},
               {"latest", nullptr}};
  if (const auto seen = results_.queries.find(query.name); seen != results_.queries.end()) {
    json["latest"] = SummaryJson(seen->second.recent.back());
    json["latest"]["affected"] = seen->second.latest.affected;
    json["latest"]["reasons"] = seen->second.latest.reasons;
  }
  return json;
}

Json Views::Query(const AllocatedQuery& query) const {
  Json json = Summary(query);
  json["text"] = query.text;
  const std::optional<std::string> ranked_by = RankedBy(query.split.steps);
  json["ranked_by"] = ranked_by ? Json(*ranked_by) : Json();
  json["history"] = Json::array();
  if (const auto seen = results_.queries.find(query.name); seen != results_.queries.end()) {
    for (const auto& summary : seen->second.recent) json["history"].push_back(SummaryJson(summary));
  }
  json["leaves"] = Json::array();
  if (caller_.IsLimited()) return json;  // A table's regions can hold other queries' prefixes.
  for (const bounds::Leaf& leaf : query.split.leaves) json["leaves"].push_back(Leaf(query, leaf));
  return json;
}

Json Views::Leaf(const AllocatedQuery& query, const bounds::Leaf& leaf) const {
  Json json = {{"kind", kTableKinds.at(static_cast<size_t>(leaf.kind))},
               {"lag", leaf.lag},
               {"threshold", leaf.threshold ? Json(leaf.threshold->value) : Json()}};
  const auto view = std::ranges::find(plan_.program.views, leaf.view, &program::View::id);
  if (view == plan_.program.views.end()) return json;
  const program::Table& table = plan_.program.tables[view->table];
  json["keys"] = Json::array();
  for (const program::Operand& key : table.keys) json["keys"].push_back(Info(key.field).name);
  if (!table.zoom_levels.empty()) {
    json["address_field"] = Info(table.keys[table.zoom_key].field).name;
  } else if (table.route_field) {
    json["address_field"] = Info(*table.route_field).name;
  }
  std::set<int> stages;
  for (const program::Seat& seat : table.seats) stages.insert(seat.stage);
  json["stages"] = stages;
  json["pin_quota"] = view->pin_quota;
  const bool has_row = program::PrefixRowOf(plan_.program, view->table) != nullptr;
  json["zoom_levels"] = has_row ? program::LevelsOf(table) : table.zoom_levels;
  json["host_counters"] = program::LendableTo(plan_.program, view->table);
  json["first_zooms"] = PrefixesJson(view->first_zooms);
  json["region_count"] = view->regions.size();
  json["regions"] = RegionsJson(table, *view);
  if (const auto* usage = UsageOf(query)) {
    const auto& leaves = usage->entry.usage.leaves;
    const auto live = std::ranges::find(leaves, leaf.tap, &fetch::LeafUsage::tap);
    if (live == leaves.end()) return json;
    json["live"] = {{"window", usage->window},
                    {"crowded_cells", live->crowded_cells},
                    {"keys_in_doubt", live->keys_in_doubt},
                    {"pins_wanted", live->pins_wanted},
                    {"crowded_prefixes", PrefixesJson(live->crowded_prefixes)}};
  }
  return json;
}

}  // namespace needlepoint::api
