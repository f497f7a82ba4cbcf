#include "sim/strict_checkers.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "query/windows.h"
#include "reference/judge.h"
#include "sim/truth.h"

namespace needlepoint::sim {
namespace {

using Kind = allocate::Verdict::Kind;
using nlohmann::json;

constexpr Nanos kSwitchRecovery = 2 * kWindowLength;  // To load the plans that it missed.

std::set<std::string> MissingFrom(const query::Result& result) {
  std::set<std::string> missing;
  for (const query::Affected& entry : result.affected)
    missing.insert(entry.switches.begin(), entry.switches.end());
  return missing;
}

bool HasKey(const query::Result& truth, const json& key) {
  const json rows = json::parse(query::FormatResult(truth)).at("rows");
  return std::ranges::any_of(rows, [&](const json& row) {
    json with_key = row;
    with_key.update(key);
    return with_key == row;
  });
}

class StrictChecker {
 public:
  StrictChecker(const Workload& workload, const Schedule& schedule, const History& history,
                Counters& counters)
      : workload_(workload), schedule_(schedule), history_(history), counters_(counters) {}

  std::vector<Violation> Run() && {
    for (const History::Commit& commit : history_.commits) CheckResult(commit);
    CheckVerdicts();
    CheckHistories();
    for (const std::string& line : history_.recalled.at(0).events) CheckEvent(line);
    return std::move(violations_);
  }

 private:
  // The plain checks report a result that is not owed, or cannot be read.
  void CheckResult(const History::Commit& commit) {
    const Slot slot{commit.result.query, commit.result.window};
    const auto truth = truths_.find(slot);
    if (truth == truths_.end()) return;
    const auto result = query::ParseResult(commit.result.line, truth->second.columns);
    if (!result.ok()) return;
    const reference::Assignment& version = VersionOf(truth->second, promised_);
    CheckArrival(slot);
    CheckDrains(slot, *result, query::PeriodOf(version.query, kWindowLength));
    CheckBlame(slot, *result, version.query);
    CheckSuspects(slot, *result, version);
    if (std::ranges::count(result->affected, query::Reason::kCoarse, &query::Affected::reason) >
            0 &&
        WasAdmittedWhole(*result))
      Fail(Promise::kBudget, slot, "coarse, though it was admitted whole");
  }

  void CheckArrival(const Slot& slot) {
    if (schedule_.severity == Severity::kAnything && slot.second < kCalmWindow) return;
    const auto arrival = history_.arrivals.find(slot);
    if (arrival == history_.arrivals.end() || arrival->second > CloseOf(slot.second + 2))
      Fail(Promise::kOneResultPerWindow, slot, "reached no reader within two windows");
  }

  void CheckDrains(const Slot& slot, const query::Result& result, Period period) {
    if (!result.drained.empty()) ++counters_["results with a switch drained"];
    std::set<std::string> due;
    for (Window window = period.FirstOf(slot.second); window <= slot.second; ++window)
      due.merge(DrainedIn(history_, window));
    if (std::set(result.drained.begin(), result.drained.end()) != due)
      Fail(Promise::kChangesAtBoundaries, slot, "`drained` is not what was acknowledged");
    std::set<std::string> partly;
    for (Window window = period.FirstOf(slot.second); window <= slot.second; ++window)
      std::ranges::set_difference(due, DrainedIn(history_, window),
                                  std::inserter(partly, partly.end()));
    if (!partly.empty()) ++counters_["results with a switch partly drained"];
    if (std::set(result.partly_drained.begin(), result.partly_drained.end()) != partly)
      Fail(Promise::kChangesAtBoundaries, slot, "`partly_drained` is not what was acknowledged");
  }

  void CheckBlame(const Slot& slot, const query::Result& result, const query::Query& query) {
    if (schedule_.severity == Severity::kAnything) return;
    const Window first = slot.second - query::WindowsReached(query, kWindowLength);
    const std::set<std::string> excused = Excused(StartOf(first), CloseOf(slot.second + 2));
    for (const std::string& name : MissingFrom(result)) {
      ++counters_["named switches held to their own faults"];
      if (!excused.contains(name))
        Fail(Promise::kExactOrMarked, slot, "blames the healthy " + name);
    }
    const bool has_room = !workload_.tight || slot.first == kCanary;
    if (excused.empty() && has_room && !result.IsExact())
      Fail(Promise::kChangesAtBoundaries, slot, "degraded between the switches' faults");
  }

  // A stream node's slow link is one to every switch.
  std::set<std::string> Excused(Nanos from, Nanos until) const {
    const auto& switches = workload_.cluster.topology.switches;
    std::set<std::string> excused;
    for (const Schedule::Fault& fault : schedule_.faults) {
      if (until < fault.start || fault.end + kSwitchRecovery < from) continue;
      if (fault.node.role == Role::kSwitch) excused.insert(switches[fault.node.index].name);
      if (fault.node.role == Role::kStream && fault.slow_link) {
        for (const auto& each : switches) excused.insert(each.name);
      }
    }
    return excused;
  }

  // A result does not say what a partial switch gave, nor which one each past window lacks.
  void CheckSuspects(const Slot& slot, const query::Result& result,
                     const reference::Assignment& version) {
    if (!result.suspects || !result.partial.empty() ||
        query::WindowsReached(version.query, kWindowLength) >=
            query::PeriodOf(version.query, kWindowLength).windows)
      return;
    const query::Result known =
        TrueResults(workload_, history_, {version.Within({slot.second, slot.second})},
                    MissingFrom(result))
            .at(slot);
    const std::set<query::Row> keys = reference::KeysOf(known.rows, known);
    std::set<query::Row> named = reference::KeysOf(*result.suspects, known);
    counters_["suspects compared"] += std::ssize(named);
    if (!std::includes(keys.begin(), keys.end(), named.begin(), named.end()))
      Fail(Promise::kExactOrMarked, slot, "a suspect is no row on the switches that reported");
    named.merge(reference::KeysOf(result.rows, known));
    if (result.suspects_complete &&
        !std::includes(named.begin(), named.end(), keys.begin(), keys.end()))
      Fail(Promise::kExactOrMarked, slot, "its suspects are not complete");
  }

  // Or else a planner could keep every promise by refusing all changes.
  void CheckVerdicts() {
    std::set<std::string> running;
    for (const auto& [query, verdict, time] : history_.changes) {
      const bool runs = running.contains(verdict.name);
      std::set<Kind> due = {runs ? Kind::kRemoved : Kind::kNotFound};
      if (query) due = {Kind::kAdmitted};
      if (query && runs) due.insert(Kind::kUnchanged);
      if (query && workload_.tight) due.insert({Kind::kCoarse, Kind::kRefused});
      if (!due.contains(verdict.kind)) {
        Fail(Promise::kBudget, {verdict.name, time / kWindowLength},
             "its verdict has no cause: " + verdict.why);
      }
      if (Installs(verdict)) running.insert(verdict.name);
      if (verdict.kind == Kind::kRemoved) running.erase(verdict.name);
    }
  }

  void CheckHistories() {
    std::map<std::string, std::vector<std::string>> committed;
    for (const auto& [result, time, node] : history_.commits) {
      if (result.window <= kLastWindow) committed[result.query].push_back(result.line);
    }
    for (const History::Recalled& recalled : history_.recalled) {
      for (const auto& [name, lines] : recalled.results) {
        if (lines == committed[name]) continue;
        Fail(Promise::kOneResultPerWindow, {name, kLastWindow},
             fmt::format("a history of {} lines differs from the {} committed: {:.200}",
                         lines.size(), committed[name].size(), lines.empty() ? "" : lines[0]));
      }
      if (recalled.events != history_.recalled[0].events)
        Fail(Promise::kOneResultPerWindow, {"events", kLastWindow}, "the planners disagree");
    }
  }

  void CheckEvent(const std::string& line) {
    const json event = json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.is_object())
      return Fail(Promise::kOneResultPerWindow, {"events", kLastWindow}, line);
    const Slot slot{event.at("query").get<std::string>(), event.at("window").get<Window>()};
    const auto truth = truths_.find(slot);
    if (truth == truths_.end() || event.at("key").is_null()) return;
    const bool says_present = event.at("event") != "end" && event.at("certainty") == "certain";
    const bool says_absent = event.value("reason", "") == "cleared";
    if (!says_present && !says_absent) return;
    ++counters_["alert events compared"];
    if (HasKey(truth->second, event.at("key")) != says_present)
      Fail(Promise::kExactOrMarked, slot, "an alert event is untrue: " + line);
  }

  bool WasAdmittedWhole(const query::Result& result) const {
    // Without training, one that turns out not to fit becomes coarse.
    return !workload_.training.empty() &&
           std::ranges::any_of(history_.changes, [&](const History::Acknowledged& change) {
             return change.verdict.name == result.query &&
                    change.verdict.version == result.version &&
                    change.verdict.kind == Kind::kAdmitted;
           });
  }

  void Fail(Promise promise, const Slot& slot, const std::string& what) {
    violations_.push_back({promise, fmt::format("{}: {}", Describe(slot), what)});
  }

  const Workload& workload_;
  const Schedule& schedule_;
  const History& history_;
  Counters& counters_;
  const std::vector<reference::Assignment> promised_ = Promised(history_);
  const std::map<Slot, query::Result> truths_ = TrueResults(workload_, history_, promised_);
  std::vector<Violation> violations_;
};

}  // namespace

std::vector<Violation> CheckStrictly(const Workload& workload, const Schedule& schedule,
                                     const History& history, Counters& counters) {
  return StrictChecker(workload, schedule, history, counters).Run();
}

}  // namespace needlepoint::sim
