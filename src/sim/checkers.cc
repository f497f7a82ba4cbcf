#include "sim/checkers.h"

#include <algorithm>

#include "query/windows.h"
#include "reference/judge.h"
#include "sim/alert_checker.h"
#include "sim/truth.h"
#include "stream/timing.h"

namespace needlepoint::sim {
namespace {

constexpr Window kMaxStartDelayWindows = 10;  // From an acknowledgement to the change.
constexpr Window kWindowsOfHints = 2;         // For so long, runs still ask about a flood's keys.

// A version with another `every` waits until no window of the one before is open.
class Handovers {
 public:
  void Add(const query::Query& query, Window first_result) {
    const Period period = query::PeriodOf(query, kWindowLength);
    periods_.erase(periods_.lower_bound(period.FirstOf(first_result)), periods_.end());
    periods_[period.FirstOf(first_result)] = period;
  }

  // Of a first result that would otherwise be due by then.
  Window Latest(const query::Query& query, Window due) const {
    const Period period = query::PeriodOf(query, kWindowLength);
    for (;; due += period.windows) {
      const Window start = period.FirstOf(due);
      if (std::prev(periods_.upper_bound(start))->second.FirstOf(start) == start) return due;
    }
  }

 private:
  std::map<Window, Period> periods_ = {{0, {}}};  // By the window from which each is in force.
};

class Checker {
 public:
  Checker(const Workload& workload, Severity severity, const History& history)
      : workload_(workload), severity_(severity), history_(history), promised_(Promised(history)) {
    for (const History::Commit& commit : history.commits) {
      commits_.emplace(Slot{commit.result.query, commit.result.window}, &commit);
    }
  }

  void OneResultPerWindow(Counters& counters) {
    const Promise promise = Promise::kOneResultPerWindow;
    std::map<std::string, std::vector<std::string>> committed;
    std::map<std::string, Window> last;
    for (const auto& [result, time, node] : history_.commits) {
      const Slot slot{result.query, result.window};
      if (std::exchange(last[result.query], result.window) >= result.window) {
        Fail(promise, slot, "repeated or out of order");
      }
      const Nanos delay = time - CloseOf(result.window);
      const bool owed_on_time = severity_ < Severity::kAnything || result.window >= kCalmWindow;
      if (delay < -stream::Timing(kWindowLength).clock_tolerance ||
          (owed_on_time && delay > 2 * kWindowLength)) {
        Fail(promise, slot, fmt::format("committed {} s after the close", delay / 1e9));
      }
      if (severity_ == Severity::kNodes)
        ++counters[delay > kWindowLength ? "node faults only: results after 3 s"
                                         : "node faults only: results within 3 s"];
      if (result.window <= kLastWindow) committed[result.query].push_back(result.line);
    }
    for (const auto& [slot, truth] : truths_) {
      if (!commits_.contains(slot)) Fail(promise, slot, "missing");
    }
    std::map<std::string, std::vector<std::string>> watched;
    for (const store::StoredResult& result : history_.watched) {
      if (result.window <= kLastWindow) watched[result.query].push_back(result.line);
    }
    if (watched != committed)
      Fail(promise, "watch did not give each committed result once, in order");
  }

  void ExactOrMarked(Counters& counters) {
    for (const auto& [slot, truth] : truths_) {
      const std::optional<query::Result> result = ResultFor(slot);
      if (!result) continue;
      ++counters[result->IsExact() ? "results: exact"
                 : result->affected.empty()
                     ? "results: ruled out by samples"
                     : fmt::format("results: {}", ReasonName(result->affected[0].reason))];
      if (const auto fault = reference::FindFault(*result, truth)) {
        Fail(Promise::kExactOrMarked, slot, *fault);
      }
      const query::Query& query = VersionOf(truth, promised_).query;
      if (query.every > 0) Count("every", *result, counters);
      if (query::UsesEarlier(query.steps)) Count("earlier", *result, counters);
      const bool spans_time = query.every > 0 || query::UsesEarlier(query.steps);
      const Window first =
          slot.second - (spans_time ? query::WindowsReached(query, kWindowLength) : 0);
      if (result->sampled && !HasSampledSwitch())
        Fail(Promise::kExactOrMarked, slot, "sampled, though no switch is");
      if (!Undisturbed(first)) continue;
      // A result that is needlessly degraded is honest, but hides an attack just as well.
      for (const query::Affected& entry : result->affected) {
        const bool blames_a_fault = entry.reason == query::Reason::kSwitchMissing ||
                                    entry.reason == query::Reason::kDeadline;
        if (workload_.tight && !blames_a_fault) continue;
        if (entry.reason == query::Reason::kSampled && result->sampled && HasSampledSwitch())
          continue;
        if (AllCameOrWent(entry.switches, {first + 1, slot.second})) continue;
        Fail(Promise::kExactOrMarked, slot,
             fmt::format("{} for no cause", ReasonName(entry.reason)));
        break;
      }
    }
  }

  void ChangesAtBoundaries() {
    const Promise promise = Promise::kChangesAtBoundaries;
    for (const auto& [slot, commit] : commits_) {
      if (slot.second > kLastWindow) continue;
      const auto truth = truths_.find(slot);
      if (truth == truths_.end()) {
        Fail(promise, slot, "no version was acknowledged for this window");
        continue;
      }
      const std::optional<query::Result> result = ResultFor(slot);
      if (!result) {
        Fail(promise, slot, "not a result of the acknowledged version: " + commit->result.line);
      } else if (slot.first == kCanary && AtAChange(slot.second) &&
                 reference::FindFault(*result, truth->second)) {
        Fail(promise, slot, "packets were missed or counted twice across a change");
      }
    }
  }

  void Budget() {
    const Config& config = workload_.cluster.config;
    const int64_t share = config.budget / config.stream_nodes;
    for (size_t node = 0; node < history_.intake.size(); ++node) {
      const std::vector<History::Intake>& intake = history_.intake[node];
      int64_t second = 0;
      auto oldest = intake.begin();
      for (const History::Intake& newest : intake) {
        second += newest.tuples;
        for (; oldest->time < newest.time - kSecond; ++oldest) second -= oldest->tuples;
        if (second <= share) continue;
        Fail(Promise::kBudget,
             fmt::format("stream {} took {} tuples in the second before {}, of {}", node, second,
                         Seconds(newest.time), share));
        break;
      }
    }
    const auto is_needless = [&](const query::Affected& entry) {
      return entry.reason != query::Reason::kSampled || !HasSampledSwitch();
    };
    for (Window window = kFirstWindow; window <= kLastWindow; ++window) {
      const std::optional<query::Result> result = ResultFor({kCanary, window});
      if (result && Undisturbed(window) && std::ranges::any_of(result->affected, is_needless)) {
        Fail(Promise::kBudget, {kCanary, window}, "starved");
      }
    }
  }

  // A throttled result does not show what it would have taken. Where the traffic is steady, that is
  // taken to be the most that any result of its version took.
  void Reservations(Counters& counters) {
    std::map<std::pair<std::string, int64_t>, std::vector<query::Result>> steady;
    for (const auto& [slot, truth] : truths_) {
      const Window first =
          slot.second - query::WindowsReached(VersionOf(truth, promised_).query, kWindowLength);
      const bool flooded = slot.second >= workload_.surge &&
                           first < workload_.surge + kSurgeWindows + kWindowsOfHints &&
                           !slot.first.starts_with(kBystander);
      const std::optional<query::Result> result = flooded ? std::nullopt : ResultFor(slot);
      if (result && Undisturbed(first)) steady[{slot.first, truth.version}].push_back(*result);
    }
    for (const auto& [version, results] : steady) {
      if (std::ranges::all_of(results, IsThrottled)) continue;
      int64_t most = 0;
      for (const query::Result& result : results) {
        const auto took = history_.tuples.find({result.query, result.window});
        if (took != history_.tuples.end()) most = std::max(most, took->second);
      }
      for (const query::Result& result : results) {
        const int64_t reserved = ReservedFor(version, result.window);
        if (most == 0 || most > reserved) continue;
        ++counters["results held to their reservations"];
        if (!IsThrottled(result)) continue;
        Fail(Promise::kBudget, {result.query, result.window},
             fmt::format("throttled, though it takes {} of its {} tuples", most, reserved));
      }
    }
  }

  void DurableQueries() {
    const Promise promise = Promise::kDurableQueries;
    if (history_.unanswered_requests > 0) Fail(promise, "a request was never answered");
    std::map<std::string, int64_t> versions;
    std::map<std::string, Handovers> handovers;
    for (const auto& [query, verdict, time] : history_.changes) {
      Window latest = time / kWindowLength + kMaxStartDelayWindows;
      if (query && query->every > 0) latest = query::FirstResult(*query, latest, kWindowLength);
      if (query) latest = handovers[verdict.name].Latest(*query, latest);
      if (Installs(verdict)) handovers[verdict.name].Add(*query, verdict.first_window);
      if (verdict.first_window > latest) {
        Fail(promise, {verdict.name, verdict.first_window}, "the change is put off until then");
      }
      if (Installs(verdict) && verdict.version != ++versions[verdict.name]) {
        Fail(promise, {verdict.name, verdict.first_window}, "a retry was not exactly one change");
      }
    }
    for (const auto& [slot, truth] : truths_) {
      if (slot.second == kLastWindow && !ResultFor(slot)) Fail(promise, slot, "no longer runs");
    }
  }

  void EarlyAlerts(Counters& counters) {
    std::ranges::move(CheckEarlyAlerts(workload_, history_, truths_, counters),
                      std::back_inserter(violations_));
  }

  std::vector<Violation> violations() && { return std::move(violations_); }

 private:
  bool HasSampledSwitch() const { return !workload_.cluster.config.sampled_one_in.empty(); }

  static void Count(std::string_view kind, const query::Result& result, Counters& counters) {
    const char* exact = result.rows.empty() ? "exact, empty" : "exact, with rows";
    ++counters[fmt::format(
        "{}: {}", kind, result.affected.empty() ? exact : ReasonName(result.affected[0].reason))];
  }

  static bool IsThrottled(const query::Result& result) {
    return std::ranges::count(result.affected, query::Reason::kThrottled,
                              &query::Affected::reason) > 0;
  }

  // 0 if that is not known.
  int64_t ReservedFor(const std::pair<std::string, int64_t>& version, Window window) const {
    const auto plan = std::find_if(history_.plans.rbegin(), history_.plans.rend(),
                                   [&](const History::Plan& one) { return one.from <= window; });
    if (plan == history_.plans.rend() || !plan->reservations.contains(version)) return 0;
    return plan->reservations.at(version);
  }

  // None unless a result of the promised version was committed.
  std::optional<query::Result> ResultFor(const Slot& slot) const {
    const auto commit = commits_.find(slot);
    const auto truth = truths_.find(slot);
    if (commit == commits_.end() || truth == truths_.end()) return std::nullopt;
    auto result = query::ParseResult(commit->second->result.line, truth->second.columns);
    if (!result.ok() || result->version != truth->second.version ||
        result->start != truth->second.start || result->length != truth->second.length)
      return std::nullopt;
    return *std::move(result);
  }

  bool Undisturbed(Window window) const {
    return severity_ == Severity::kNodes || window >= kCalmWindow;
  }

  bool AllCameOrWent(const std::vector<std::string>& switches, Timeline::Stretch in) const {
    return !switches.empty() && std::ranges::all_of(switches, [&](const std::string& name) {
      return std::ranges::any_of(history_.switch_changes, [&](const auto& change) {
        return change.first == name && in.first <= change.second && change.second <= in.last;
      });
    });
  }

  bool AtAChange(Window window) const {
    return std::ranges::any_of(history_.plans, [&](const History::Plan& plan) {
      return window == plan.from || window + 1 == plan.from;
    });
  }

  void Fail(Promise promise, std::string what) {
    violations_.push_back({promise, std::move(what)});
  }
  void Fail(Promise promise, const Slot& slot, const std::string& what) {
    Fail(promise, fmt::format("{}: {}", Describe(slot), what));
  }

  const Workload& workload_;
  const Severity severity_;
  const History& history_;
  const std::vector<reference::Assignment> promised_;
  const std::map<Slot, query::Result> truths_ = TrueResults(workload_, history_, promised_);
  std::map<Slot, const History::Commit*> commits_;
  std::vector<Violation> violations_;
};

}  // namespace

std::vector<Violation> Check(const Workload& workload, Severity severity, const History& history,
                             Counters& counters) {
  Checker checker(workload, severity, history);
  checker.OneResultPerWindow(counters);
  checker.ExactOrMarked(counters);
  checker.ChangesAtBoundaries();
  checker.Budget();
  checker.Reservations(counters);
  checker.DurableQueries();
  checker.EarlyAlerts(counters);
  return std::move(checker).violations();
}

}  // namespace needlepoint::sim
