#include "scoring/alert_score.h"

#include <algorithm>
#include <set>

#include "base/must.h"
#include "base/time_format.h"
#include "delivery/alerts.h"
#include "query/alert_grouping.h"

namespace needlepoint::scoring {
namespace {

using delivery::Json;
using delivery::ResultView;
using reference::OwedResults;

// A query's name, and a key as alert events give it.
using AlertKey = std::pair<std::string, std::string>;

struct Firing {
  Timeline::Stretch windows;
  bool suspected = false;  // When it began.
};
using Firings = std::map<AlertKey, std::vector<Firing>>;  // Each list is in order.

using Pick = const std::optional<query::Result>& (*)(const OwedResults::Entry&);

const std::optional<query::Result>& AsRun(const OwedResults::Entry& entry) { return entry.result; }

const std::optional<query::Result>& AsTrue(const OwedResults::Entry& entry) {
  return entry.truth ? entry.truth : entry.result;
}

// Each victim is scored by its own alert, whatever the query groups them by.
ResultView ViewOf(query::Result result) {
  result.labels.erase(query::kGroupingLabel);
  ResultView view = Must(ResultView::Parse(query::FormatResult(result)));
  view.SetColumns(result.columns);
  return view;
}

void NoteEvents(const std::vector<std::string>& events, Firings& firings) {
  for (const std::string& line : events) {
    const Json event = Json::parse(line);
    if (event["key"].is_null()) continue;  // It stands for many keys, and names none.
    std::vector<Firing>& list = firings[{event["query"], event["key"].dump()}];
    const auto window = event["window"].get<Window>();
    if (event["event"] == "start") {
      list.push_back({{window, kNever}, event.value("certainty", "") == "suspected"});
    } else if (event["event"] == "end") {
      list.back().windows.last = window - 1;
    }
  }
}

Firings RaiseAlerts(const Config& config, const OwedResults& results, Pick pick) {
  struct State {
    delivery::QueryAlerts alerts;
    Window next = kNever;
  };
  Firings firings;
  std::map<std::string, State> states;
  for (const auto& [name, account] : results.accounts()) {
    if (account.assignment.refused) continue;
    auto& [alerts, next] = states[name];
    if (next < account.entries.begin()->first) {
      NoteEvents(delivery::EndAlerts(config, name, next, "query_removed", alerts), firings);
    }
    for (const auto& [window, entry] : account.entries) {
      const int64_t skipped = window == account.entries.begin()->first ? 0 : window - next;
      next = window + 1;
      if (const auto& result = pick(entry)) {
        NoteEvents(
            delivery::AdvanceAlerts(config, name, window, ViewOf(*result), alerts, {skipped}),
            firings);
      }
    }
  }
  return firings;
}

// The first of these windows in which the key's alert is firing; kNever if there is none.
Window FirstFiring(const Firings& firings, const AlertKey& key, Timeline::Stretch windows) {
  const auto found = firings.find(key);
  if (found == firings.end()) return kNever;
  for (const Firing& firing : found->second) {
    if (firing.windows.last < windows.first || firing.windows.first > windows.last) continue;
    return std::max(firing.windows.first, windows.first);
  }
  return kNever;
}

struct Victim {
  Timeline::Stretch windows;  // The first and the last whose true answer holds it.
  Window nameable = 0;        // Its attack's rows need not be named any sooner.
  bool at_twice = false;      // In any of them.
};
using Victims = std::map<std::pair<AlertKey, const reference::Injection*>, Victim>;

Victims FindVictims(const AlertInputs& inputs) {
  const reference::AttackRows attack_rows(inputs.run, inputs.attacks);
  Victims victims;
  for (const auto& [name, account] : inputs.run.accounts()) {
    const auto& labels = account.assignment.query.labels;
    if (labels.contains("alerts") && labels.at("alerts") == "off") continue;
    for (const auto& [window, entry] : account.entries) {
      if (!entry.truth) continue;
      for (const auto& caused : attack_rows.In(account, *entry.truth)) {
        const AlertKey key = {name, *KeyTexts(*entry.truth, {*caused.row}).begin()};
        const Victim first = {{window, window},
                              window - caused.age + caused.attack->windows_to_name};
        Victim& victim = victims.try_emplace({key, caused.attack}, first).first->second;
        victim.windows.last = window;
        victim.at_twice |= caused.multiple >= 2;
      }
    }
  }
  return victims;
}

class AlertScorer {
 public:
  AlertScorer(const AlertInputs& inputs, reference::Report& report)
      : inputs_(inputs),
        report_(report),
        score_(report.alerts.emplace()),
        firings_(RaiseAlerts(inputs.config, inputs.run, AsRun)) {}

  void ScoreVictims() {
    const Firings due_firings = inputs_.baseline != nullptr
                                    ? RaiseAlerts(inputs_.config, *inputs_.baseline, AsRun)
                                    : RaiseAlerts(inputs_.config, inputs_.run, AsTrue);
    for (const auto& [id, victim] : FindVictims(inputs_)) {
      const AlertKey& key = id.first;
      const Window alerted = FirstFiring(firings_, key, victim.windows);
      score_.victims_alerted.Add(alerted != kNever);
      if (alerted != kNever) NoteTime(key.first, victim.windows.first, alerted);
      const Window due = FirstFiring(due_firings, key, victim.windows);
      if (!victim.at_twice || due == kNever) continue;
      const bool in_time =
          alerted <= (inputs_.baseline != nullptr ? due : std::max(due, victim.nameable)) + 1;
      score_.victims_at_twice_in_time.Add(in_time);
      if (!in_time) NoteMiss("no alert in time, at twice the threshold", key.first, due);
    }
  }

  void ScoreSuspected() {
    std::map<std::pair<std::string, Window>, std::vector<std::string>> begun;  // Their keys.
    for (const auto& [key, list] : firings_) {
      for (const Firing& firing : list) {
        if (firing.suspected) begun[{key.first, firing.windows.first}].push_back(key.second);
      }
    }
    for (const auto& [name, account] : inputs_.run.accounts()) {
      for (const auto& [window, entry] : account.entries) {
        const auto keys = begun.find({name, window});
        if (keys == begun.end() || !entry.result) continue;
        if (!entry.truth) {
          score_.suspected_unchecked += std::ssize(keys->second);
          continue;
        }
        const std::set<std::string> true_keys = KeyTexts(*entry.truth, entry.truth->rows);
        for (const std::string& key : keys->second) {
          score_.false_suspected.Add(!true_keys.contains(key));
          if (!true_keys.contains(key)) NoteMiss("false suspected alerts", name, window);
        }
      }
    }
  }

 private:
  void NoteTime(const std::string& query, Window first_true, Window alerted) {
    score_.windows_to_alert.push_back(static_cast<double>(alerted - first_true));
    const auto delivery = inputs_.deliveries.find({query, alerted});
    if (delivery == inputs_.deliveries.end()) return;
    score_.seconds_to_alert.push_back(
        ToSeconds((alerted - first_true) * inputs_.run.window_length()) + delivery->second);
  }

  void NoteMiss(const std::string& miss, const std::string& query, Window window) {
    ++report_.misses[miss][query][window - report_.first_window];
  }

  const AlertInputs& inputs_;
  reference::Report& report_;
  reference::AlertScore& score_;
  const Firings firings_;
};

}  // namespace

std::set<std::string> KeyTexts(const query::Result& of, std::vector<query::Row> rows) {
  const ResultView view = ViewOf({.columns = of.columns, .rows = std::move(rows)});
  std::set<std::string> keys;
  for (const Json& row : view.rows()) keys.insert(view.KeyOf(row).dump());
  return keys;
}

void ScoreAlerts(const AlertInputs& inputs, reference::Report& report) {
  AlertScorer scorer(inputs, report);
  scorer.ScoreVictims();
  scorer.ScoreSuspected();
}

}  // namespace needlepoint::scoring
