// Feeds the same random results to the alert rules with and without notices.
#include <gmock/gmock.h>

#include "base/dice.h"
#include "control/test_support.h"
#include "delivery/alerts.h"

namespace needlepoint::delivery {
namespace {

constexpr int kSwitches = 4;  // The last may be down throughout.
constexpr int kHosts = 3;
constexpr Window kBusyWindows = 12;  // From 1. The others are quiet, and no switch fails in them.
constexpr Window kWindows = kBusyWindows + 6;
constexpr int64_t kThreshold = 100;

using Counted = std::map<std::string, int64_t>;
using Switches = std::set<int>;

ResultView Parsed(const query::Result& result) {
  return ResultView::Parse(query::FormatResult(result)).value();
}

struct Input {
  Window window = 0;
  query::Result result;
  bool is_notice = false;
  Window awaited = kNever;
  bool follows_takeover = false;
};

// Floods come and go, and switches fail, also after they have told of a flood.
class Story {
 public:
  explicit Story(uint64_t seed) : dice_(seed) {
    config.alert_end_hold = dice_.Pick({0, 3, 6, 6}) * kSecond;
    config.alert_start_hold = dice_.Pick({0, 0, 0, 6}) * kSecond;
    config.suspected_alerts = dice_.Percent(85);
    if (dice_.Percent(50)) missing_[0] = {kSwitches - 1};
    for (Window window = 1; window < kWindows; ++window) {
      missing_[window] = missing_[0];
      if (window <= kBusyWindows) MakeWindow(window);
    }
    std::multimap<Window, Input> notices;  // By the result that they come before.
    for (Window window = 1; window <= kBusyWindows; ++window) {
      for (int64_t n = dice_.Between(0, 3); n > 0; --n) AddNotice(window, notices);
    }
    for (Window window = 0; window < kWindows; ++window) {
      const size_t first = inputs.size();
      for (auto [next, end] = notices.equal_range(window); next != end; ++next)
        inputs.push_back(next->second);
      inputs.push_back({window, ResultOf(window)});
      has_takeover |= inputs[first].follows_takeover = dice_.Percent(2);
    }
  }

  // Whatever the results show of it.
  int64_t TruePeak(const Json& key, Window first, Window last) const {
    int64_t peak = 0;
    for (Window window = first; window <= last; ++window) {
      int64_t sum = 0;
      for (const auto& [host, count] : Over(window, {}, false)) {
        if (is_grouped_ || key["ip.dst"] == host) sum += count;
      }
      peak = std::max(peak, sum);
    }
    return peak;
  }

  void Print() const {
    fmt::print("Holds of {} and {} ns\n", config.alert_start_hold, config.alert_end_hold);
    for (const Input& one : inputs) {
      fmt::print("{}{} {}\n", one.follows_takeover ? "a new leader's " : "",
                 one.is_notice ? "notice" : "result", query::FormatResult(one.result));
    }
  }

  Config config;
  std::vector<Input> inputs;
  bool has_takeover = false;

 private:
  void MakeWindow(Window window) {
    for (int s = 0; s < kSwitches - 1; ++s) {
      if (dice_.Percent(missing_[window - 1].contains(s) ? 75 : 8)) missing_[window].insert(s);
    }
    for (int host = 0; host < kHosts; ++host) {
      if (dice_.Percent(50)) continue;
      for (int s = 0; s < kSwitches - 1; ++s)
        counts_[window][host][s] = dice_.Percent(50) ? dice_.Magnitude(5'000) : 0;
      refuted_[window][host] = is_refutable_ && dice_.Percent(40);
    }
  }

  // The hosts that pass the threshold without those switches.
  Counted Over(Window window, const Switches& lacking, bool even_refuted) const {
    Counted rows;
    for (int host = 0; host < kHosts; ++host) {
      int64_t sum = 0;
      for (int s = 0; s < kSwitches; ++s) sum += lacking.contains(s) ? 0 : counts_[window][host][s];
      if (sum > kThreshold && (even_refuted || !refuted_[window][host]))
        rows[fmt::format("10.0.{}.7", 2 * host)] = sum;
    }
    return rows;
  }

  query::Result With(Window window, const Counted& rows, bool in_doubt, bool as_suspects) const {
    query::Result result = control::TestResult("q", window, rows);
    if (is_grouped_) result.labels["group_alerts_by"] = "";
    if (in_doubt) result.affected = {{}};
    if (as_suspects) result.suspects = std::exchange(result.rows, {});
    result.suspects_over_threshold = as_suspects && !rows.empty();
    return result;
  }

  query::Result ResultOf(Window window) {
    const Switches& missing = missing_[window];
    const bool is_throttled = window <= kBusyWindows && dice_.Percent(15);
    Counted rows = Over(window, missing, false);
    if (is_throttled) std::erase_if(rows, [&](const auto&) { return dice_.Percent(50); });
    query::Result result =
        With(window, rows, is_throttled || !missing.empty(), is_refutable_ && !missing.empty());
    if (is_throttled) result.affected[0].reason = query::Reason::kThrottled;
    if (missing.empty()) return result;
    result.affected[0].reason = query::Reason::kSwitchMissing;
    for (const int s : missing) result.affected[0].switches.push_back(std::to_string(s));
    if (!result.suspects) result.suspects = result.rows;
    result.suspects_complete = !is_throttled;
    return result;
  }

  // One that passes results comes again in its turn.
  void AddNotice(Window window, std::multimap<Window, Input>& notices) {
    Switches unheard;
    for (int s = 0; s < kSwitches; ++s) {
      if (dice_.Percent(30) || (missing_[window - 1].contains(s) && missing_[window].contains(s)))
        unheard.insert(s);
    }
    const bool suspects = is_refutable_ && dice_.Percent(70);
    const query::Result notice = With(window, Over(window, unheard, suspects), true, suspects);
    const Window awaited = std::max<Window>(window - dice_.Between(0, kMostResultsPassed), 0);
    if (awaited < window) notices.emplace(awaited, Input{window, notice, true, awaited});
    notices.emplace(window, Input{window, notice, true});
  }

  Dice dice_;
  const bool is_grouped_ = dice_.Percent(30);
  const bool is_refutable_ = dice_.Percent(40);
  std::array<std::array<std::array<int64_t, kSwitches>, kHosts>, kWindows> counts_{};
  std::array<std::array<bool, kHosts>, kWindows> refuted_{};
  std::array<Switches, kWindows> missing_;
};

struct Leader {
  void Take(const Config& config, const Input& input) {
    const ResultView view = Parsed(input.result);
    alerts = nlohmann::json(alerts);
    if (alerts.by_key.empty()) alerts.outages = outages.OutagesBefore(view);
    if (!input.is_notice) outages.Note(view, input.window);
    for (const std::string& line :
         input.is_notice
             ? AlertEarly(config, "q", input.window, view, alerts, nullptr, input.awaited)
             : AdvanceAlerts(config, "q", input.window, view, alerts))
      events.push_back(Json::parse(line));
  }

  // In its certain events.
  std::set<std::string> Victims() const {
    std::set<std::string> victims;
    for (const Json& event : events) {
      if (event["certainty"] != "certain" || !event.contains("prefixes")) continue;
      for (const Json& prefix : event["prefixes"]["ip.dst"]) victims.insert(prefix);
    }
    return victims;
  }

  QueryAlerts alerts;
  RecentDoubts outages;
  std::vector<Json> events;
};

int64_t PeakOf(const Alert& alert) { return Json::parse(alert.course.peak)["n"]; }

void ExpectHoldsAll(const QueryAlerts& with_notices, const QueryAlerts& alone) {
  for (const auto& [key, alert] : alone.by_key) {
    if (!alert.IsFiring() || key == "null") continue;  // That is for keys with no alert.
    ASSERT_TRUE(with_notices.by_key.contains(key)) << key;
    const Alert& other = with_notices.by_key.at(key);
    EXPECT_TRUE(other.IsFiring()) << key;
    EXPECT_LE(other.since, alert.since) << key;
    EXPECT_LE(other.began, alert.began) << key;
    EXPECT_GE(other.course.window, alert.course.window) << key;
    if (alert.IsSuspected()) continue;
    EXPECT_FALSE(other.IsSuspected()) << key;
    EXPECT_GE(PeakOf(other), PeakOf(alert)) << key;
  }
}

void ExpectTrueEvents(const Story& story, const std::vector<Json>& events) {
  std::map<std::string, Json> latest;  // By id.
  for (const Json& event : events) {
    const Json before = std::exchange(latest[event["id"]], event);
    EXPECT_EQ(before.is_null(), event["event"] == "start") << event;
    EXPECT_TRUE(before.is_null() || before["window"] < event["window"]) << event;
    if (event["certainty"] != "certain") continue;
    const int64_t peak = story.TruePeak(event["key"], event["since_window"], event["last_window"]);
    EXPECT_LE(event["peak"]["n"], peak) << event;
    EXPECT_TRUE(event["peak_exact"] == false || event["peak"]["n"] == peak) << event;
    if (before.is_null() || before["certainty"] != "certain") continue;
    EXPECT_GE(event["peak"]["n"], before["peak"]["n"]) << event;
  }
}

TEST(Notices, OnlyEverAddToTheAlerts) {
  std::map<std::string, int> tally;
  for (uint64_t seed = 1; seed <= 1'500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const Story story(seed);
    Leader alone;
    Leader both;
    for (const Input& input : story.inputs) {
      SCOPED_TRACE(fmt::format("window {}", input.window));
      if (input.follows_takeover) alone.outages = both.outages = {};
      both.Take(story.config, input);
      if (input.is_notice) continue;
      alone.Take(story.config, input);
      ExpectHoldsAll(both.alerts, alone.alerts);
    }
    ExpectTrueEvents(story, both.events);
    EXPECT_THAT(both.Victims(), testing::IsSupersetOf(alone.Victims()));
    // Only a new leader can take an old outage for one that began with a certain alert.
    for (const auto& [key, alert] : both.alerts.by_key) {
      EXPECT_FALSE(alert.IsSuspected()) << key;
      EXPECT_TRUE(story.has_takeover || !story.config.suspected_alerts) << key;
    }
    if (HasFailure()) story.Print();
    for (const Json& event : both.events) {
      ++tally[event.value("reason", event.contains("awaited_window") ? "passes" : "other")];
    }
  }
  for (const char* kind : {"passes", "cleared", "no_longer_seen", "no_longer_suspected"})
    EXPECT_GT(tally[kind], 100) << kind;
}

}  // namespace
}  // namespace needlepoint::delivery
