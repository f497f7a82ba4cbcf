#include "api/health.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "api/limits.h"

namespace needlepoint::api {
namespace {

constexpr size_t kMaxNamed = 8;  // In one sentence.
constexpr Nanos kMaxAlertLag = 60 * kSecond;

std::string List(std::vector<std::string> names) {
  const size_t more = names.size() - std::min(names.size(), kMaxNamed);
  names.resize(names.size() - more);
  return absl::StrJoin(names, ", ") + (more > 0 ? fmt::format(" and {} more", more) : "");
}

bool NoneUp(const std::vector<NodeHealth>& nodes, std::string_view role) {
  const auto up = [&](const NodeHealth& node) { return node.role == role && node.state == "up"; };
  return std::ranges::count(nodes, role, &NodeHealth::role) > 0 && std::ranges::none_of(nodes, up);
}

// Nobody needs to repair a drained switch, nor an etcd member that only waits for the others.
void AddNodeProblems(const std::vector<NodeHealth>& nodes, const std::vector<plan::Drain>& drains,
                     Window window, std::vector<std::string>& problems) {
  constexpr std::pair<std::string_view, std::string_view> kSentences[] = {
      {"down", "Down, to be repaired"},
      {"unresponsive", "Running but silent, to be repaired"},
      {"missing", "Missing from results, to be repaired or drained"},
      {"no quorum", "Alive, and waiting for a quorum"},
      {"starting", "Still starting"}};
  for (const auto& [state, sentence] : kSentences) {
    std::vector<std::string> names;
    for (const NodeHealth& node : nodes) {
      if (node.state != state) continue;
      if (node.role == "switch" && plan::IsDrained(drains, node.id, window)) continue;
      names.push_back(fmt::format("{} {} at {}", node.role, node.id, node.address));
    }
    if (!names.empty()) problems.push_back(fmt::format("{}: {}.", sentence, List(names)));
  }
}

}  // namespace

std::optional<Window> DueWindow(const runtime::Cluster& cluster, Window current) {
  const Window due = current - 1 - kDeadlineWindows;
  return cluster.unpaced || !cluster.timeline.Contains(due) ? std::nullopt : std::optional(due);
}

Nanos AlertLag(const runtime::Cluster& cluster, const store::Catalog& catalog,
               Window results_settled, Window events_settled) {
  const Nanos length = cluster.config.window_length;
  // The mark follows the results a step later, and they step by the queries' shortest window.
  std::optional<Window> step;
  for (const store::Catalog::Query& query : catalog.queries) {
    if (query.last_window >= events_settled)
      step = std::min(step.value_or(kNever), query.period.windows);
  }
  const Window due = results_settled - step.value_or(1);
  Nanos lag = 0;
  for (const auto [first, last] : cluster.timeline.stretches) {
    const Window behind = std::min(last, due) - std::max(first, events_settled);
    lag += std::max<Window>(behind, 0) * length;
  }
  return lag;
}

bool LacksStore(const std::vector<NodeHealth>& nodes) { return NoneUp(nodes, "etcd"); }

Health JudgeHealth(const std::vector<NodeHealth>& nodes, const store::Catalog& catalog,
                   const std::map<std::string, Window>& latest_results, std::optional<Window> due,
                   Nanos alert_lag, Window known_from) {
  if (LacksStore(nodes) && std::ranges::any_of(nodes, &NodeHealth::reaches_store)) {
    // What it knows of the store and of the results is wrong.
    std::vector<NodeHealth> others = nodes;
    std::erase_if(others, [](const NodeHealth& node) { return node.role == "etcd"; });
    Health health = JudgeHealth(others, catalog, {}, std::nullopt);
    health.problems.emplace_back(
        "This planner is cut off from the store, which another one reaches.");
    return health;
  }
  // A query with long windows may owe nothing since the results stopped, so it proves nothing.
  Window newest_owed = -1;
  Window newest_result = -1;
  std::vector<std::string> overdue;
  for (const store::Catalog::Query& query : catalog.queries) {
    if (!due || *due > query.last_window) continue;
    const Window last_due = query.period.LastThrough(*due);
    if (last_due < std::max(query.first_window, known_from)) continue;
    const auto found = latest_results.find(query.name);
    const Window latest = found == latest_results.end() ? -1 : found->second;
    if (latest < last_due) overdue.push_back(query.name);
    newest_owed = std::max(newest_owed, last_due);
    newest_result = std::max(newest_result, latest);
  }
  Health health{.nodes = nodes, .results_stopped = true, .overdue_queries = std::ssize(overdue)};
  std::vector<std::string>& problems = health.problems;
  if (LacksStore(nodes)) {
    problems.emplace_back("Results have stopped: the store has no quorum.");
  } else if (NoneUp(nodes, "stream")) {
    problems.emplace_back("Results have stopped: no stream node is up.");
  } else if (newest_result < newest_owed) {
    problems.emplace_back("Results have stopped: all that were last due are overdue.");
  } else {
    health.results_stopped = false;
    if (!overdue.empty())
      problems.push_back(fmt::format("Results are overdue: {}.", List(overdue)));
  }
  if (alert_lag > kMaxAlertLag) {
    problems.push_back(fmt::format(
        "Alerts are {} s behind the results: see the leading planner's log.", alert_lag / kSecond));
  }
  AddNodeProblems(nodes, catalog.drains, due.value_or(0), problems);
  std::vector<std::string> failed;
  for (const auto& [name, query] : catalog.failed) failed.push_back(name);
  if (!failed.empty()) {
    problems.push_back(fmt::format("Failed queries, to be mended or removed: {}.", List(failed)));
  }
  return health;
}

}  // namespace needlepoint::api
