#include "reference/check.h"

#include <algorithm>
#include <set>

#include "packet/timeline.h"
#include "reference/judge.h"
#include "reference/probes.h"

namespace needlepoint::reference {
namespace {

using query::Affected;
using query::Result;
using query::Row;
using Account = OwedResults::Account;
using Entry = OwedResults::Entry;

constexpr int kNarrowIpv4Bits = 24;
constexpr int kNarrowIpv6Bits = 48;

bool HasSwitchMissing(const Result& result) {
  return std::ranges::count(result.affected, query::Reason::kSwitchMissing, &Affected::reason) > 0;
}

const Prefix* PrefixOf(const std::variant<Value, query::Range>& key) {
  return std::get_if<Prefix>(std::get_if<Value>(&key));
}

bool IsAddressKey(const query::Column& column) {
  return !column.is_value && (column.type == Type::kAddress || column.type == Type::kPrefix);
}

bool CoversAllKeys(const Affected& entry) {
  return std::ranges::all_of(entry.keys, [](const auto& key) {
    const Prefix* prefix = PrefixOf(key.second);
    const auto* range = std::get_if<query::Range>(&key.second);
    return (prefix != nullptr && prefix->length == 0) ||
           (range != nullptr && !range->low && !range->high);
  });
}

bool IsNarrow(const Affected& entry, const Result& result) {
  if (std::ranges::none_of(result.columns, IsAddressKey)) return !CoversAllKeys(entry);
  return std::ranges::any_of(entry.keys, [](const auto& key) {
    const Prefix* prefix = PrefixOf(key.second);
    return prefix != nullptr && prefix->length >= (prefix->v6 ? kNarrowIpv6Bits : kNarrowIpv4Bits);
  });
}

// An unchecked result that is not exact counts as not empty, so the share is never flattered.
void AddTo(ExactShare& share, const Entry& entry) {
  share.all.Add(entry.Exact());
  const bool empty =
      entry.truth ? entry.truth->rows.empty() : entry.Exact() && entry.result->rows.empty();
  if (!empty) share.not_empty.Add(entry.Exact());
}

std::set<Row> KeysOf(const std::vector<Row>& rows, const Result& of) {
  std::set<Row> keys;
  for (const Row& row : rows) keys.insert(KeyOf(row, of.columns));
  return keys;
}

// What would page an operator. A strategy that only estimates gives its answer as suspects.
std::set<Row> Alarms(const Result& result) {
  std::set<Row> keys = KeysOf(result.rows, result);
  if (result.suspects && !HasSwitchMissing(result)) keys.merge(KeysOf(*result.suspects, result));
  return keys;
}

// Whether the row's addresses are the attack's.
bool Involves(const Injection& attack, const Row& row, const std::vector<query::Column>& columns) {
  bool any = false;
  for (size_t i = 0; i < columns.size(); ++i) {
    const auto* address = std::get_if<Prefix>(&row[i]);
    const auto& parties = columns[i].name.ends_with(".src") ? attack.sources : attack.victims;
    if (address == nullptr || parties.empty()) continue;
    const auto next = std::ranges::lower_bound(parties, *address);
    any = (next != parties.end() && next->Overlaps(*address)) ||
          (next != parties.begin() && std::prev(next)->Overlaps(*address));
    if (!any) return false;
  }
  return any;
}

std::string KindOf(const query::Query& query) {
  const auto kind = query.labels.find("kind");
  return kind == query.labels.end() ? query.name : kind->second;
}

std::string SizeClass(double multiple) {
  return multiple < 2 ? "1x to 2x" : multiple < 5 ? "2x to 5x" : "5x and more";
}

class Scorer {
 public:
  Scorer(const OwedResults& owed_results, const std::vector<Injection>& attacks)
      : owed_results_(owed_results), length_(owed_results.window_length()), attacks_(attacks) {}

  Report Score() {
    report_.faults = owed_results_.faults();
    FindWindows();
    FindSurgeReach();
    std::map<std::string, ExactShare> exact_by_query;
    std::map<std::string, bool> checked;
    for (const auto& [name, account] : owed_results_.accounts()) {
      report_.refused += account.assignment.refused ? 1 : 0;
      for (const auto& [window, entry] : account.entries) {
        checked[name] |= entry.truth.has_value();
        ScoreEntry(account, window, entry, exact_by_query[name]);
      }
    }
    for (const auto& [name, exact] : exact_by_query) {
      report_.queries_checked.Add(checked[name]);
      if (report_.worst_query.empty() ||
          exact.Lower().Ratio() < report_.worst_query_exact.Lower().Ratio()) {
        report_.worst_query = name;
        report_.worst_query_exact = exact;
      }
      if (report_.worst_query_over_all.of == 0 ||
          exact.all.Ratio() < report_.worst_query_over_all.Ratio()) {
        report_.worst_query_over_all = exact.all;
      }
    }
    for (const Injection& attack : attacks_) ScoreDetection(attack);
    return report_;
  }

 private:
  struct Sighting {
    bool caused_a_row = false;
    Window first_alarm = kNever;
  };

  // The part of the window that the attack lasts.
  double Overlap(const Injection& attack, Window window) const {
    const Nanos overlap =
        std::min(attack.end, (window + 1) * length_) - std::max(attack.start, window * length_);
    return static_cast<double>(std::max<Nanos>(overlap, 0)) / static_cast<double>(length_);
  }

  void FindWindows() {
    std::set<Window> windows;
    for (const auto& [name, account] : owed_results_.accounts()) {
      for (const auto& [window, entry] : account.entries) {
        windows.insert(window);
        if (entry.result && HasSwitchMissing(*entry.result)) switch_missing_.insert(window);
      }
    }
    if (!windows.empty()) report_.first_window = *windows.begin();
    report_.windows = std::ssize(windows);
    report_.windows_with_switch_missing = std::ssize(switch_missing_);
  }

  void FindSurgeReach() {
    std::vector<const query::Query*> queries;
    for (const auto& [name, account] : owed_results_.accounts())
      queries.push_back(&account.assignment.query);
    for (const Injection& attack : attacks_) {
      if (!attack.query.empty()) continue;
      surge_start_ = std::min(surge_start_, WindowOf(attack.start, length_));
      const std::vector<bool> reached = AreReached(queries, attack.packets);
      auto& reached_queries = surges_[&attack];
      for (size_t i = 0; i < queries.size(); ++i) {
        if (reached[i]) reached_queries.insert(queries[i]);
      }
    }
  }

  void ScoreEntry(const Account& account, Window window, const Entry& entry, ExactShare& of_query) {
    if (entry.result) {
      ++report_.results;
      report_.results_checked.Add(entry.truth.has_value());
    }
    if (switch_missing_.contains(window)) return AddTo(report_.exact_with_switch_missing, entry);
    AddTo(report_.exact, entry);
    AddTo(of_query, entry);
    const query::Query& query = account.assignment.query;
    if (!entry.Exact()) NoteMiss("not exact", query, window);
    if (query.labels.contains("kind")) AddTo(report_.exact_labelled, entry);
    AddTo(ScoreOf(window).exact, entry);
    report_.undecided += entry.Undecided() ? 1 : 0;
    ScoreKind(account, window, entry);

    bool during_surge = false;
    bool surged = false;
    for (const auto& [surge, reached] : surges_) {
      if (Overlap(*surge, window) == 0) continue;
      during_surge = true;
      surged |= reached.contains(&query);
    }
    if (during_surge) AddTo(report_.exact_in_surge, entry);
    if (during_surge && !surged) {
      AddTo(report_.exact_missed_by_surge, entry);
      if (!entry.Exact()) NoteMiss("not exact, though the surge misses it", query, window);
    }

    if (entry.result) {
      for (const Affected& affected : entry.result->affected) {
        Count(report_.narrow_entries, IsNarrow(affected, *entry.result), "wide entries", query,
              window);
        if (!CoversAllKeys(affected)) continue;
        ++report_.entries_covering_all;
        ++ScoreOf(window).entries_covering_all;
        report_.entries_covering_all_later += window == surge_start_ ? 0 : 1;
        NoteMiss("entries that cover all keys", query, window);
      }
    }
    if (entry.truth) ScoreRows(account, entry, surged);
  }

  WindowScore& ScoreOf(Window window) { return report_.by_window[window - report_.first_window]; }

  void ScoreKind(const Account& account, Window window, const Entry& entry) {
    KindScore& score = report_.by_kind[KindOf(account.assignment.query)];
    AddTo(score.exact, entry);
    if (window >= account.entries.begin()->first + 2)
      score.exact_from_third_window.Add(entry.Exact());
    if (!entry.result) return;
    std::set<query::Reason> reasons;
    for (const Affected& affected : entry.result->affected) reasons.insert(affected.reason);
    for (const query::Reason reason : reasons) ++score.reasons[std::string(ReasonName(reason))];
  }

  void ScoreRows(const Account& account, const Entry& entry, bool surged) {
    const Result& truth = *entry.truth;
    const query::Query& query = account.assignment.query;
    const std::set<Row> named = entry.result ? KeysOf(entry.result->rows, truth) : std::set<Row>();
    const std::set<Row> alarms = entry.result ? Alarms(*entry.result) : std::set<Row>();
    CountFalseAlarms(query, alarms, KeysOf(truth.rows, truth));
    const auto coverage = entry.result ? std::optional(Coverage(*entry.result)) : std::nullopt;

    for (const Row& row : truth.rows) {
      const Injection* attack = FindCause(account, truth, row, surged);
      if (attack == nullptr) continue;
      const Row key = KeyOf(row, truth.columns);
      if (attack->query == truth.query) {
        Sighting& sighting = sightings_[attack];
        sighting.caused_a_row = true;
        if (alarms.contains(key))
          sighting.first_alarm = std::min(sighting.first_alarm, truth.window);
      }
      const int64_t age = truth.window - WindowOf(attack->start, length_) + 1;
      if (age >= attack->windows_to_name) {
        const bool is_named = named.contains(key);
        report_.attack_rows_named.Add(is_named);
        (age == 1 ? report_.attack_rows_named_first : report_.attack_rows_named_later)
            .Add(is_named);
        report_.by_kind[KindOf(query)].attack_rows_named.Add(is_named);
        ScoreOf(truth.window).attack_rows_named.Add(is_named);
        const std::optional<double> multiple = Multiple(*attack, query, truth.window, row);
        if (!multiple) {
          Count(report_.attack_rows_named_of_unknown_size, is_named, "unnamed, of unknown size",
                query, truth.window);
        } else if (*multiple >= 2) {
          Count(report_.attack_rows_named_at_twice, is_named, "unnamed, at twice the threshold",
                query, truth.window);
        }
      }
      if (age >= 3) {
        const bool exact = coverage && !entry.wrong && coverage->Of(row).empty();
        report_.attack_rows_exact.Add(exact);
        if (!surged) {
          Count(report_.attack_rows_exact_outside_surge, exact,
                "attack rows not exact, outside a surge", query, truth.window);
        }
      }
    }
  }

  void CountFalseAlarms(const query::Query& query, const std::set<Row>& alarms,
                        const std::set<Row>& true_keys) {
    for (const Row& key : alarms) {
      if (true_keys.contains(key)) continue;
      ++report_.false_alarms;
      ++report_.false_alarms_by_kind[KindOf(query)];
    }
  }

  // An attack causes the rows with its addresses in its own query, and those in any other query
  // that are not known to have been there in the window before it began.
  const Injection* FindCause(const Account& account, const Result& truth, const Row& row,
                             bool surged) const {
    const Injection* cause = nullptr;
    for (const Injection& attack : attacks_) {
      if (Overlap(attack, truth.window) == 0 || (attack.query.empty() && !surged) ||
          !Involves(attack, row, truth.columns)) {
        continue;
      }
      if (attack.query == truth.query) return &attack;
      const auto before = account.entries.find(WindowOf(attack.start, length_) - 1);
      const bool known = before != account.entries.end() && before->second.truth;
      const Row key = KeyOf(row, truth.columns);
      const auto has_key = [&](const Row& old) { return KeyOf(old, truth.columns) == key; };
      if (!known || std::ranges::none_of(before->second.truth->rows, has_key)) cause = &attack;
    }
    return cause;
  }

  // The row's size as a multiple of its query's threshold: its own value where the query outputs
  // that, else what the attack or the query's further tests tell of it, if anything.
  std::optional<double> Multiple(const Injection& attack, const query::Query& query, Window window,
                                 const Row& row) const {
    const double part = attack.abrupt ? 1 : Overlap(attack, window);
    const double given = attack.query == query.name ? attack.multiple * part : 0;
    double least = 0;
    if (const std::optional<Threshold> threshold = FindThreshold(query)) {
      const auto unit = static_cast<double>(std::max<int64_t>(threshold->value, 1));
      if (const auto* value =
              threshold->column ? std::get_if<int64_t>(&row[*threshold->column]) : nullptr) {
        return static_cast<double>(*value) / unit;
      }
      const double passed =
          threshold->highest > threshold->value ? static_cast<double>(threshold->highest) : 0;
      least = std::max(passed, attack.packets_per_victim * part) / unit;
    }
    return given > 0 || least > 0 ? std::optional(std::max(given, least)) : std::nullopt;
  }

  // Counts a case towards a share, and notes where it was if it fails.
  void Count(Share& share, bool good, std::string_view miss, const query::Query& query,
             Window window) {
    share.Add(good);
    if (!good) NoteMiss(miss, query, window);
  }

  void NoteMiss(std::string_view miss, const query::Query& query, Window window) {
    ++report_.misses[std::string(miss)][query.name][window - report_.first_window];
  }

  void ScoreDetection(const Injection& attack) {
    if (attack.query.empty()) return;
    const Sighting& sighting = sightings_[&attack];
    for (Detection* detection : {&report_.detection, &report_.detection_by_kind[attack.kind],
                                 &report_.detection_by_size[SizeClass(attack.multiple)]}) {
      ++detection->attacks;
      if (sighting.caused_a_row) detection->found.Add(sighting.first_alarm != kNever);
      if (sighting.first_alarm == kNever) continue;
      const Nanos delay = (sighting.first_alarm + 1) * length_ - attack.start;
      detection->seconds.push_back(static_cast<double>(delay) / kSecond);
    }
  }

  const OwedResults& owed_results_;
  const Nanos length_;
  const std::vector<Injection>& attacks_;
  std::set<Window> switch_missing_;
  Window surge_start_ = kNever;
  std::map<const Injection*, std::set<const query::Query*>> surges_;  // With whom they reach.
  std::map<const Injection*, Sighting> sightings_;
  Report report_;
};

}  // namespace

Report Score(const OwedResults& owed_results, const std::vector<Injection>& attacks) {
  return Scorer(owed_results, attacks).Score();
}

}  // namespace needlepoint::reference
