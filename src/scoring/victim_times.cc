#include "scoring/victim_times.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/time_format.h"
#include "delivery/result_view.h"
#include "packet/timeline.h"
#include "query/alert_grouping.h"
#include "reference/judge.h"

namespace needlepoint::scoring {
namespace {

using reference::Injection;

struct CertainEvent {
  Window window = 0;
  double arrived = 0;
};
// By query and key, in the order of their arrival.
using CertainEvents = std::map<std::pair<std::string, std::string>, std::vector<CertainEvent>>;

absl::StatusOr<CertainEvents> ReadCertainEvents(const std::vector<std::string>& lines) {
  CertainEvents events;
  for (const std::string& line : lines) {
    const size_t space = std::min(line.find(' '), line.size());
    const auto event = delivery::Json::parse(line.substr(space), nullptr, false);
    double arrived = 0;
    if (!absl::SimpleAtod(line.substr(0, space), &arrived) || !event.is_object())
      return BadInput("line {} of the events is not a time and an event", &line - lines.data() + 1);
    const auto member = [&](const char* name) { return event.value(name, delivery::Json()); };
    if (member("event") != "end" && member("certainty") == "certain" &&
        member("query").is_string() && member("window").is_number_integer())
      events[{member("query"), member("key").dump()}].push_back({member("window"), arrived});
  }
  return events;
}

bool IsCountOrSum(const query::Query& query) {
  using enum query::StepKind;
  return std::ranges::all_of(query.steps, [](const query::Step& step) {
    return step.kind == kPackets || step.kind == kFilter || step.kind == kMap ||
           step.kind == kReduce || step.kind == kLookup;
  });
}

const std::optional<query::Result>& BestKnown(const reference::OwedResults::Entry& entry) {
  return entry.truth ? entry.truth : entry.result;
}

class VictimFinder {
 public:
  struct Found {
    const query::Query* query = nullptr;
    Timeline::Stretch windows;  // That have it, or may have.
    double multiple = 0;
  };
  // By attack, query and key. The key is empty if no result names the victim.
  using All = std::map<std::tuple<const Injection*, std::string, std::string>, Found>;

  VictimFinder(const reference::OwedResults& run, const std::vector<Injection>& attacks)
      : run_(run), attacks_(attacks), rows_(run, attacks) {}

  All Find() && {
    for (const auto& [name, account] : run_.accounts()) {
      const auto& labels = account.assignment.query.labels;
      if (labels.contains(query::kAlertsLabel) && labels.at(query::kAlertsLabel) == "off") continue;
      for (const auto& [window, entry] : account.entries) {
        if (BestKnown(entry)) AddNamed(account, *BestKnown(entry));
      }
      for (const Injection& attack : attacks_) {
        if (attack.query == name) AddUnnamed(account, attack);
      }
    }
    return std::move(all_);
  }

 private:
  using Account = reference::OwedResults::Account;

  void AddNamed(const Account& account, const query::Result& known) {
    for (const reference::AttackRows::Caused& caused : rows_.In(account, known)) {
      const auto before = account.entries.find(known.window - caused.age);
      if (before != account.entries.end() && BestKnown(before->second) &&
          reference::KeysOf(BestKnown(before->second)->rows, known).contains(caused.key))
        continue;
      const Found first{&account.assignment.query, {known.window, known.window}};
      const std::string key = *KeyTexts(known, {*caused.row}).begin();
      Found& found = all_.try_emplace({caused.attack, known.query, key}, first).first->second;
      found.windows.last = known.window;
      found.multiple = caused.attack->query == known.query
                           ? caused.attack->multiple
                           : std::max(found.multiple, caused.multiple.value_or(0));
    }
  }

  // A degraded result is taken to have missed the victim, if the attack was large enough by then.
  void AddUnnamed(const Account& account, const Injection& attack) {
    const Nanos length = run_.window_length();
    const auto may_hide = [&](const auto& one) {
      const auto& [window, entry] = one;
      const Nanos overlap =
          std::min(attack.end, (window + 1) * length) - std::max(attack.start, window * length);
      const double part =
          attack.part_in ? attack.part_in(window) : ToSeconds(overlap) / ToSeconds(length);
      return !entry.truth && !entry.Exact() && overlap > 0 && attack.multiple * part > 1;
    };
    const auto hiding = std::ranges::find_if(account.entries, may_hide);
    if (hiding == account.entries.end()) return;
    const Window window = hiding->first;
    const auto is_own = [&](const auto& one) {
      return std::get<0>(one.first) == &attack && std::get<1>(one.first) == attack.query;
    };
    if (std::ranges::none_of(all_, is_own))
      all_[{&attack, attack.query, ""}] = {
          &account.assignment.query, {window, window}, attack.multiple};
    for (auto& one : all_) {
      if (is_own(one)) one.second.windows.first = std::min(one.second.windows.first, window);
    }
  }

  const reference::OwedResults& run_;
  const std::vector<Injection>& attacks_;
  const reference::AttackRows rows_;
  All all_;
};

}  // namespace

absl::StatusOr<std::vector<reference::VictimTimes>> TimeVictims(
    const reference::OwedResults& run, const std::vector<Injection>& attacks,
    const std::vector<std::string>& event_lines) {
  NP_ASSIGN_OR_RETURN(CertainEvents events, ReadCertainEvents(event_lines));
  const Nanos length = run.window_length();
  std::vector<reference::VictimTimes> victims;
  for (const auto& [id, found] : VictimFinder(run, attacks).Find()) {
    const auto& [attack, query, key] = id;
    reference::VictimTimes& victim = victims.emplace_back(reference::VictimTimes{
        query, key, attack->kind, found.multiple, IsCountOrSum(*found.query)});
    for (const auto& [window, arrived] : events[{query, key}]) {
      if (window < WindowOf(attack->start, length) || window > found.windows.last) continue;
      victim.to_detect = arrived - ToSeconds(attack->start);
      victim.to_alert = arrived - ToSeconds((found.windows.first + 1) * length);
      break;
    }
  }
  return victims;
}

}  // namespace needlepoint::scoring
