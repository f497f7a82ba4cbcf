#include "api/metrics.h"

#include <absl/strings/str_join.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

#include "api/views.h"
#include "base/time_format.h"
#include "program/limits.h"
#include "timeline/json.h"

namespace needlepoint::api {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr size_t kMaxKeyLabelBytes = 256;

class Families {
 public:
  // A name that ends in _total is a counter.
  void Add(const std::string& name, const char* help, auto value, Labels labels = {}) {
    prometheus::MetricFamily& family = families_[name];
    family.name = "needlepoint_" + name;
    family.help = help;
    family.type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  std::string Format() && {
    std::vector<prometheus::MetricFamily> list;
    for (auto& [name, family] : families_) list.push_back(std::move(family));
    return prometheus::TextSerializer().Serialize(list);
  }

 private:
  std::map<std::string, prometheus::MetricFamily> families_;
};

void AddHealth(Families& out, const Health& health) {
  out.Add("results_stopped", "1 if no result comes by its deadline, or none can.",
          health.results_stopped);
  out.Add("overdue_queries", "Queries whose result is past its deadline.", health.overdue_queries);
  out.Add("outputs_failing", "Webhooks, Alertmanagers and databases that are failing.",
          health.failing_outputs);
  for (const ZoneHealth& zone : health.zones) {
    out.Add("survives_zone_loss", "0 if the cluster could not go on without the zone.",
            zone.harms.empty(), {{"zone", zone.name}});
  }
  for (const NodeHealth& node : health.nodes) {
    if (node.role == "switch") continue;  // They have `switch_missing`.
    const Labels labels = {{"role", node.role}, {"node", node.id}, {"address", node.address}};
    out.Add("node_up", "0 if the node does not answer, and needs repair.",
            node.state != "down" && node.state != "unresponsive", labels);
    out.Add("node_serving", "0 also if the node is starting, or lacks a quorum.",
            node.state == "up", labels);
  }
}

void AddStanding(Families& out, bool leading, bool store_reachable) {
  out.Add("planner_leading", "1 on the planner that leads.", leading);
  out.Add("store_reachable", "1 if this planner reaches a quorum of the store.", store_reachable);
}

void AddHistory(Families& out, const archive::Archiver::Standing& standing) {
  out.Add("history_disk_failing", "1 if this planner cannot archive, as on a full disk.",
          standing.disk_failing);
  out.Add("history_bytes", "The size of this planner's archive.", standing.bytes);
  out.Add("history_lacking_windows", "Windows that this planner has yet to copy from the others.",
          standing.lacking);
  out.Add("history_unsafe_windows", "Windows that too few planners have archived in time.",
          standing.unsafe);
  out.Add("history_lost_windows", "Windows that have left the store, and are in no archive.",
          standing.lost);
}

void AddPlanner(Families& out, const planner::PlannerNode& node, const ResultBoard& results) {
  AddStanding(out, node.leadership().Leading(), node.leadership().StoreReachable());
  out.Add("window", "The window being counted.", node.calendar().Current());
  out.Add("result_window", "The latest window with a result.", results.window);
  out.Add("replans_total", "New layouts that this planner published.", node.replans());
  for (const bool exact : {true, false}) {
    out.Add("results_total", "Results committed.", exact ? results.exact : results.degraded,
            {{"status", exact ? "exact" : "degraded"}});
  }
  out.Add("late_results_total", "Results committed over two windows after the close.",
          results.late);
  out.Add("delay_p99_seconds", "From a window's close to the commit, over the latest results.",
          ToSeconds(results.DelayQuantile(0.99)));
  for (const auto& [id, usage] : node.usage().nodes) {
    const Labels labels = {{"node", std::to_string(id)}};
    out.Add("stream_tuples_total", "Tuples that a stream node took in.", usage.tuples_total,
            labels);
    out.Add("stream_peak_tuples_per_second", "A stream node's busiest second, as last reported.",
            usage.peak_tuples_per_second, labels);
    out.Add("stream_window", "The latest window that a stream node reported.", usage.window,
            labels);
  }
}

// A switch that has moved had another id, and a series may come only once.
void AddDrops(Families& out, const planner::PlannerNode& node, const control::Snapshot& snapshot) {
  const plan::Members& members = snapshot.plan->members;
  for (const uint32_t id : members.SwitchesIn(snapshot.Present(node.calendar().Current()))) {
    const auto frames = node.dropped_by_switch().find(id);
    if (frames == node.dropped_by_switch().end()) continue;
    out.Add("switch_dropped_frames_total", "Frames that found a live switch's rings full.",
            frames->second, {{"switch", query::EscapeText(members.topology.switches[id].name)}});
  }
}

void AddTimelines(Families& out, const planner::Timelines& timelines) {
  const timeline::Analysis& latest = timelines.last_final();
  const planner::Timelines::Totals& totals = timelines.totals();
  out.Add("timed_results_total", "Results whose waits are counted.", totals.results);
  for (size_t i = 0; i < timeline::kWaitKinds.size(); ++i) {
    out.Add("result_wait_seconds_total",
            "The time from close to commit, by what results waited for.", totals.wait_seconds[i],
            {{"wait", std::string(timeline::kWaitKinds[i].name)}});
  }
  for (const auto& [name, phase] : timeline::PhasesOf(latest)) {
    if (phase->count == 0) continue;
    for (const auto& [share, time] :
         {std::pair("half", phase->half), {"ninety", phase->ninety}, {"last", phase->last}}) {
      out.Add("phase_seconds", "When a phase of the latest timed window ended, after its close.",
              ToSeconds(time), {{"phase", std::string(name)}, {"of", share}});
    }
  }
  std::set<std::string> names;  // A series may come only once.
  for (const timeline::SwitchTimes& one : latest.switches) {
    if (!names.insert(one.name).second) continue;
    const Labels labels = {{"switch", one.name}};
    out.Add("switch_held_seconds_total", "Each window's longest wait of a result for the switch.",
            ToSeconds(totals.held.at(one.id)), labels);
    if (!one.seal) continue;
    out.Add("switch_seal_seconds",
            "When the switch sealed the latest timed window, after its close.",
            ToSeconds(one.seal->sealed), labels);
  }
  for (const timeline::NodeTimes& node : latest.nodes) {
    if (node.results + node.taken_over == 0) continue;
    out.Add("stream_commit_seconds", "When a node's last result of that window was committed.",
            ToSeconds(node.committed), {{"node", std::to_string(node.id)}});
  }
}

void AddBudget(Families& out, const Config& config) {
  out.Add("budget_tuples_per_second", "The stream budget of the whole cluster.", config.budget);
  out.Add("stream_nodes", "Stream nodes in the cluster.", config.stream_nodes);
}

void AddSwitches(Families& out, const runtime::Cluster& cluster, const ResultBoard& results,
                 const control::Snapshot& snapshot, Window now) {
  const std::vector<std::string> missing = results.MissingSwitches();
  const plan::Members& members = snapshot.plan->members;
  for (const uint32_t id : members.SwitchesIn(snapshot.Present(now))) {
    const Topology::Switch& entry = members.topology.switches[id];
    const Labels labels = {{"switch", query::EscapeText(entry.name)}};
    out.Add("switch_missing", "1 if the latest results lack the switch.",
            std::ranges::binary_search(missing, query::EscapeText(entry.name)), labels);
    out.Add("switch_drained", "1 if the switch is drained.",
            plan::IsDrained(snapshot.plan->drains, entry.name, now), labels);
  }
  const SwitchLimits& limits = cluster.config.limits;
  const auto stages = program::UsageOf(snapshot.plan->program, limits).stages;
  const auto share = [](int64_t used, int64_t limit) {
    return static_cast<double>(used) / static_cast<double>(std::max<int64_t>(limit, 1));
  };
  for (size_t i = 0; i < stages.size(); ++i) {
    const Labels labels = {{"stage", std::to_string(i)}};
    out.Add("stage_units_ratio", "The share of a stage's stateful units in use.",
            share(stages[i].units, limits.stateful_per_stage), labels);
    out.Add("stage_registers_ratio", "The share of a stage's register memory in use.",
            share(stages[i].register_bits, limits.register_bits_per_stage), labels);
  }
}

std::string KeyLabel(const Json& key) {
  const std::string text = absl::StrJoin(key, ",", [](std::string* out, const Json& value) {
    *out += value.is_string() ? value.get<std::string>() : value.dump();
  });
  return text.size() <= kMaxKeyLabelBytes ? text
                                          : query::EscapeText(text.substr(0, kMaxKeyLabelBytes));
}

void AddResult(Families& out, const std::string& name, const ResultBoard::Query& query) {
  const ResultBoard::Summary& latest = query.recent.back();
  const Labels labels = {{"query", name}};
  out.Add("query_window", "The window of a query's latest result.", latest.window, labels);
  out.Add("query_exact", "1 if a query's latest result is exact.", latest.exact, labels);
  out.Add("query_rows", "Rows in a query's latest result.", latest.rows, labels);
  out.Add("query_delay_seconds", "From the close to the commit of a query's latest result.",
          ToSeconds(latest.delay), labels);
  // Rows are a bag, but a series may come only once.
  std::set<std::pair<std::string, std::string>> series;
  for (const ResultBoard::Value& value : query.latest.largest) {
    const std::string key = KeyLabel(value.key);
    if (!series.emplace(key, value.column).second) continue;
    out.Add("query_value",
            "The largest values of a query's latest result; lower bounds if degraded.",
            value.number, {{"query", name}, {"key", key}, {"column", value.column}});
  }
}

void AddQueries(Families& out, const planner::PlannerNode& node, const ResultBoard& results,
                const allocate::Allocation& plan, const control::Caller& caller) {
  const auto live = LiveQueries(plan, node.calendar().Current(), caller);
  out.Add("queries", "Queries running.", live.size());
  for (const auto& [name, query] : live) {
    if (query->expires) continue;  // Each has a new name, and so new series.
    const auto label = [query = query](const std::string& key) {
      return query->labels.contains(key) ? query::EscapeText(query->labels.at(key)) : "";
    };
    out.Add("query_info", "Always 1; carries a query's labels.", 1,
            {{"query", name}, {"customer", label("customer")}, {"severity", label("severity")}});
    out.Add("query_coarse", "1 if a query runs at coarser refinement.", query->IsCoarse(),
            {{"query", name}});
    if (const auto usage = node.usage().queries.find(name); usage != node.usage().queries.end()) {
      out.Add("query_tuples", "Tuples that a query's latest result took.",
              usage->second.entry.usage.tuples, {{"query", name}});
    }
    if (const auto seen = results.queries.find(name); seen != results.queries.end()) {
      AddResult(out, name, seen->second);
    }
  }
}

}  // namespace

std::string FormatEarlyMetrics(const Health& health) {
  Families out;
  AddHealth(out, health);
  AddStanding(out, /*leading=*/false, /*store_reachable=*/false);
  return std::move(out).Format();
}

std::string FormatMetrics(const planner::PlannerNode& node, const ResultBoard& results,
                          const Health& health, const control::Snapshot* snapshot,
                          const AlertCounts* alerts, const control::Caller& caller) {
  Families out;
  AddHealth(out, health);
  if (!caller.IsLimited()) {
    AddPlanner(out, node, results);
    AddTimelines(out, node.timelines());
    AddHistory(out, node.archiver().standing());
  }
  if (snapshot != nullptr) AddQueries(out, node, results, *snapshot->plan, caller);
  if (snapshot != nullptr && !caller.IsLimited()) {
    AddBudget(out, plan::ConfigFor(node.context().cluster.config, snapshot->plan->members));
    AddSwitches(out, node.context().cluster, results, *snapshot, node.calendar().Current());
    AddDrops(out, node, *snapshot);
    out.Add("queries_failed", "Stored queries that no longer compile or fit.",
            snapshot->catalog.failed.size());
  }
  if (alerts != nullptr) {
    out.Add("alerts_firing", "Alerts that have started and not ended.", alerts->firing);
    out.Add("alerts_suspected", "Firing alerts that are only suspected, as a switch is missing.",
            alerts->suspected);
  }
  return std::move(out).Format();
}

}  // namespace needlepoint::api
