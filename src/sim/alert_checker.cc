#include "sim/alert_checker.h"

#include <nlohmann/json.hpp>

#include "reference/judge.h"
#include "reference/thresholds.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;

constexpr Window kMostWindowsPassed = 2;

std::optional<std::string> FaultOfNotice(const std::string& line, const query::Result& truth) {
  const absl::StatusOr<query::Result> notice = query::ParseResult(line, truth.columns);
  if (!notice.ok() || notice->version != truth.version) return "it is of another version";
  return reference::FindFault(*notice, truth);
}

// Each value is a lower bound of some true row with the key.
bool IsTrue(const json& event, const query::Result& truth) {
  const json result = json::parse(query::FormatResult(truth));
  json rows = json::array();
  for (const json& row : result.at("rows")) {
    json with_key = row;
    with_key.update(event.at("key"));
    if (with_key == row) rows.push_back(row);
  }
  for (const auto& cell : event.at("values").items()) {
    const auto bounds = [&](const json& row) { return cell.value() <= row.at(cell.key()); };
    if (std::none_of(rows.begin(), rows.end(), bounds)) return false;
  }
  return !rows.empty() && event.at("version") == truth.version && event.at("exact") == false;
}

// The query up to its first threshold, from which nothing is subtracted. None if it has none.
std::optional<query::Query> LeadOf(query::Query whole) {
  std::optional<uint32_t> first;
  for (uint32_t index = whole.steps.size() - 1; !whole.steps[index].inputs.empty();
       index = whole.steps[index].inputs[0]) {
    const query::Step& step = whole.steps[index];
    if (step.kind == query::StepKind::kFilter && step.condition.op == query::Op::kGreater &&
        !reference::HoldsPackets(whole, index))
      first = index;
  }
  if (!first) return std::nullopt;
  whole.steps.resize(*first + 1);
  query::Expr& count = whole.steps.back().condition.args[0];
  while (count.op == query::Op::kSubtract) count = query::Expr(count.args[0]);
  return whole;
}

bool HasRowWith(const json& key, const query::Result& truth) {
  const json rows = json::parse(query::FormatResult(truth)).at("rows");
  return std::any_of(rows.begin(), rows.end(), [&](const json& row) {
    for (const auto& cell : key.items()) {
      if (row.contains(cell.key()) && row.at(cell.key()) != cell.value()) return false;
    }
    return true;
  });
}

// Later packets may refute an early suspicion's row, but not that its count has passed a threshold.
std::vector<Violation> CheckSuspicions(const Workload& workload, const History& history,
                                       const std::multimap<Slot, json>& suspicions) {
  if (suspicions.empty()) return {};
  std::vector<reference::Assignment> leads;
  for (reference::Assignment& promised : Promised(history)) {
    const auto is_own = [&](const auto& one) { return one.first.first == promised.query.name; };
    std::optional<query::Query> lead = LeadOf(promised.query);
    if (!lead || std::ranges::none_of(suspicions, is_own)) continue;
    promised.query = *std::move(lead);
    leads.push_back(std::move(promised));
  }
  const std::map<Slot, query::Result> truths = TrueResults(workload, history, leads);
  std::vector<Violation> violations;
  for (const auto& [slot, event] : suspicions) {
    const auto truth = truths.find(slot);
    if (truth != truths.end() && event.at("version") == truth->second.version &&
        HasRowWith(event.at("key"), truth->second))
      continue;
    violations.push_back(
        {Promise::kExactOrMarked, fmt::format("{}: an early suspicion has passed no threshold: {}",
                                              Describe(slot), event.dump())});
  }
  return violations;
}

bool MayPass(const json& event) {
  const Window passed = event.at("window").get<Window>() - event.at("awaited_window").get<Window>();
  return event.contains("early") && event.at("event") == "start" &&
         event.at("certainty") == "certain" && passed > 0 && passed <= kMostWindowsPassed;
}

}  // namespace

std::vector<Violation> CheckEarlyAlerts(const Workload& workload, const History& history,
                                        const std::map<Slot, query::Result>& truths,
                                        Counters& counters) {
  std::vector<Violation> violations;
  const auto fail = [&](Promise promise, const Slot& slot, const std::string& what) {
    violations.push_back({promise, fmt::format("{}: {}", Describe(slot), what)});
  };
  const auto truth_of = [&](const Slot& slot) -> const query::Result* {
    const auto truth = truths.find(slot);
    if (truth != truths.end()) return &truth->second;
    if (slot.second <= kLastWindow)
      fail(Promise::kChangesAtBoundaries, slot, "early, and not owed");
    return nullptr;
  };
  for (const store::Notice& notice : history.notices) {
    const Slot slot{notice.query, notice.window};
    const query::Result* truth = truth_of(slot);
    if (truth == nullptr) continue;
    ++counters["notices compared"];
    if (const auto fault = FaultOfNotice(notice.line, *truth))
      fail(Promise::kExactOrMarked, slot, "a notice is untrue: " + *fault);
  }
  std::map<std::string, Window> latest;  // By query.
  std::map<std::pair<std::string, json>, Window> latest_of_key;
  std::set<std::pair<std::string, Window>> sent;
  std::set<std::pair<std::string, json>> firing;
  std::multimap<Slot, json> suspicions;
  for (const History::Event& stored : history.events) {
    const json event = json::parse(stored.line);
    const Slot slot{event.at("query").get<std::string>(), event.at("window").get<Window>()};
    if (!sent.emplace(event.at("id"), slot.second).second)
      fail(Promise::kOneResultPerWindow, slot, "an event looks like a repeat: " + stored.line);
    const std::pair alert(slot.first, event.at("key"));
    // An early suspicion names the window before its own, and one that says so may come sooner.
    const bool suspects = event.contains("early") && event.at("certainty") == "suspected";
    const Window turn = slot.second + (suspects ? 1 : 0);
    const bool passes = event.contains("awaited_window");
    if (passes && !MayPass(event))
      fail(Promise::kOneResultPerWindow, slot, "an event may not pass results: " + stored.line);
    if (suspects && (event.at("since_window") != turn || event.at("event") != "start"))
      fail(Promise::kOneResultPerWindow, slot, "an early suspicion is misdated: " + stored.line);
    if (suspects && turn <= kLastWindow) suspicions.emplace(Slot{slot.first, turn}, event);
    if (latest[slot.first] > turn || std::exchange(latest_of_key[alert], slot.second) > slot.second)
      fail(Promise::kOneResultPerWindow, slot, "an event is out of window order");
    if (!passes) latest[slot.first] = turn;
    if (event.at("event") == "end") firing.erase(alert);
    if (event.at("event") == "start" && !firing.insert(alert).second)
      fail(Promise::kOneResultPerWindow, slot, "an alert starts twice: " + stored.line);
    const query::Result* truth = event.contains("early") && !suspects ? truth_of(slot) : nullptr;
    if (truth == nullptr) continue;
    ++counters["early alerts compared"];
    if (stored.time < CloseOf(slot.second)) ++counters["early alerts: before the close"];
    if (passes) ++counters["early alerts: ahead of an earlier result"];
    if (!IsTrue(event, *truth))
      fail(Promise::kExactOrMarked, slot, "an early alert is untrue: " + stored.line);
  }
  counters["early suspicions compared"] += std::ssize(suspicions);
  std::ranges::move(CheckSuspicions(workload, history, suspicions), std::back_inserter(violations));
  return violations;
}

}  // namespace needlepoint::sim
