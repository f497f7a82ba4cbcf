#include "reference/check.h"

#include <algorithm>
#include <set>

#include "query/windows.h"
#include "reference/complete.h"
#include "reference/customers.h"
#include "reference/judge.h"

namespace needlepoint::reference {
namespace {

using query::Affected;
using query::Result;
using query::Row;
using Account = OwedResults::Account;
using Entry = OwedResults::Entry;

constexpr int kNarrowIpv4Bits = 24;
constexpr int kNarrowIpv6Bits = 48;
constexpr double kClearlyOverLimit = 1.2;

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

// Of an entry with a truth.
std::set<Row> NamedKeys(const Entry& entry) {
  return entry.result ? KeysOf(entry.result->rows, *entry.truth) : std::set<Row>();
}

// What would page an operator. A strategy that only estimates gives its answer as suspects.
std::set<Row> Alarms(const Result& result) {
  std::set<Row> keys = KeysOf(result.rows, result);
  if (result.suspects && !HasSwitchMissing(result)) keys.merge(KeysOf(*result.suspects, result));
  return keys;
}

std::string KindOf(const query::Query& query) {
  const auto kind = query.labels.find("kind");
  return kind == query.labels.end() ? query.name : kind->second;
}

std::string SizeClass(double multiple) {
  return multiple < 2 ? "1x to 2x" : multiple < 5 ? "2x to 5x" : "5x and more";
}

// The name with the lowest exact share; empty if none has a result.
template <typename Value>
std::string FindWorst(const std::map<std::string, Value>& scores, auto exact_of) {
  std::string worst;
  double lowest = 0;
  for (const auto& [name, score] : scores) {
    const ExactShare& exact = std::invoke(exact_of, score);
    if (exact.all.of == 0 || (!worst.empty() && exact.Lower().Ratio() >= lowest)) continue;
    worst = name;
    lowest = exact.Lower().Ratio();
  }
  return worst;
}

class Scorer {
 public:
  Scorer(const OwedResults& owed_results, const std::vector<Injection>& attacks,
         const std::vector<Outage>& outages)
      : owed_results_(owed_results),
        length_(owed_results.window_length()),
        attacks_(attacks),
        attack_rows_(owed_results, attacks),
        outages_(outages) {}

  Report Score() {
    report_.faults = owed_results_.faults();
    FindWindows();
    ScoreSwitchesNamed();
    std::map<std::string, ExactShare> exact_by_query;
    std::map<std::string, bool> checked;
    for (const auto& [name, account] : owed_results_.accounts()) {
      report_.refused += account.assignment.refused ? 1 : 0;
      ScoreCustomers(account);
      for (const auto& [window, entry] : account.entries) {
        checked[name] |= entry.truth.has_value();
        ScoreEntry(account, window, entry, exact_by_query[name]);
      }
    }
    for (const auto& [name, exact] : exact_by_query) {
      report_.queries_checked.Add(checked[name]);
      if (report_.worst_query_over_all.of == 0 ||
          exact.all.Ratio() < report_.worst_query_over_all.Ratio()) {
        report_.worst_query_over_all = exact.all;
      }
    }
    report_.worst_query = FindWorst(exact_by_query, std::identity());
    report_.worst_query_exact = exact_by_query[report_.worst_query];
    report_.worst_kind = FindWorst(report_.by_kind, &KindScore::exact);
    report_.worst_kind_in_surge = FindWorst(report_.by_kind, &KindScore::exact_in_surge);
    for (const Injection& attack : attacks_) ScoreDetection(attack);
    return report_;
  }

 private:
  struct Sighting {
    bool caused_a_row = false;
    Window first_alarm = kNever;
  };

  void FindWindows() {
    std::set<Window> windows;
    for (const auto& [name, account] : owed_results_.accounts()) {
      for (const auto& [window, entry] : account.entries) {
        windows.insert(window);
        if (outages_.AnyIn(window)) apart_.insert(window);
      }
    }
    if (!windows.empty()) report_.first_window = *windows.begin();
    report_.windows = std::ssize(windows);
  }

  // A result that names a switch which was out sets its window apart. One that names any other
  // is a miss.
  void ScoreSwitchesNamed() {
    for (const auto& [name, account] : owed_results_.accounts()) {
      const query::Query& query = account.assignment.query;
      for (const auto& [window, entry] : account.entries) {
        if (!entry.result) continue;
        bool names_healthy = false;
        for (const std::string& missing : MissingSwitches(*entry.result)) {
          if (outages_.Explain(missing, window, query::WindowsReached(query, length_))) {
            apart_.insert(window);
          } else {
            names_healthy = true;
            report_.healthy_switches_named[missing].insert(window - report_.first_window);
          }
        }
        if (!names_healthy) continue;
        ++report_.results_naming_healthy_switch;
        naming_healthy_.insert(&entry);
        NoteMiss("names a healthy switch", query, window);
      }
    }
    report_.windows_with_switch_missing = std::ssize(apart_);
  }

  void ScoreComplete(const Account& account, Window window, const Entry& entry) {
    const bool on_others = entry.result && !entry.wrong && !naming_healthy_.contains(&entry) &&
                           ClaimsToBeComplete(*entry.result);
    if (on_others) report_.complete_compared.Add(entry.compared_on_others);
    const bool complete = on_others || entry.Exact();
    Count(report_.complete.all, complete, "not complete", account.assignment.query, window);
    const bool empty = entry.truth ? entry.truth->rows.empty()
                                   : complete && entry.result->rows.empty() &&
                                         (!on_others || entry.result->suspects->empty());
    if (!empty) report_.complete.not_empty.Add(complete);
  }

  void ScoreCustomers(const Account& account) {
    const std::optional<Customers> customers = Customers::Of(account.assignment.query);
    if (!customers) return;
    Share& share = report_.by_customer[account.assignment.query.name];
    for (const auto& [window, entry] : account.entries) {
      if (apart_.contains(window)) continue;
      share.of += customers->size();
      if (entry.result && !entry.wrong)
        share.count += customers->size() - customers->CountAffected(*entry.result);
      if (entry.truth && customers->HasLimits()) ScoreRowsOverLimits(account, *customers, entry);
    }
  }

  void ScoreRowsOverLimits(const Account& account, const Customers& customers, const Entry& entry) {
    const Result& truth = *entry.truth;
    std::map<const Row*, std::optional<double>> of_attacks;
    for (const AttackRows::Caused& caused : attack_rows_.In(account, truth))
      of_attacks[caused.row] = caused.multiple;
    const std::set<Row> named = NamedKeys(entry);
    Share& clear = report_.rows_named_over_limit[truth.query];
    Share& unknown = report_.rows_named_of_unknown_size[truth.query];
    for (const Row& row : truth.rows) {
      std::optional<double> multiple = customers.MultipleOf(row, truth.columns);
      if (!multiple) multiple = of_attacks[&row];
      if (multiple && *multiple < kClearlyOverLimit) continue;
      (multiple ? clear : unknown).Add(named.contains(KeyOf(row, truth.columns)));
    }
  }

  void ScoreApart(const Account& account, Window window, const Entry& entry) {
    AddTo(report_.exact_with_switch_missing, entry);
    ScoreComplete(account, window, entry);
    if (!entry.truth) return;
    const std::set<Row> named = NamedKeys(entry);
    for (const AttackRows::Caused& caused : attack_rows_.In(account, *entry.truth)) {
      if (caused.age < caused.attack->windows_to_name) continue;
      report_.attack_rows_named_with_switch_missing.Add(named.contains(caused.key));
    }
  }

  void ScoreEntry(const Account& account, Window window, const Entry& entry, ExactShare& of_query) {
    if (entry.result) {
      ++report_.results;
      report_.results_checked.Add(entry.truth.has_value());
    }
    if (apart_.contains(window)) return ScoreApart(account, window, entry);
    AddTo(report_.exact, entry);
    AddTo(of_query, entry);
    const query::Query& query = account.assignment.query;
    if (!entry.Exact()) NoteMiss("not exact", query, window);
    if (query.labels.contains("kind")) AddTo(report_.exact_labelled, entry);
    AddTo(ScoreOf(window).exact, entry);
    report_.undecided += entry.Undecided() ? 1 : 0;
    ScoreKind(account, window, entry);

    const bool during_surge = attack_rows_.IsSurging(window);
    const bool surged = attack_rows_.IsSurged(query, window);
    if (during_surge) AddTo(report_.by_kind[KindOf(query)].exact_in_surge, entry);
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
        report_.entries_covering_all_later += window == attack_rows_.surge_start() ? 0 : 1;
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
    const std::set<Row> named = NamedKeys(entry);
    const std::set<Row> alarms = entry.result ? Alarms(*entry.result) : std::set<Row>();
    CountFalseAlarms(query, alarms, KeysOf(truth.rows, truth));
    const auto coverage = entry.result ? std::optional(Coverage(*entry.result)) : std::nullopt;

    for (const auto& [row, key, attack, age, multiple] : attack_rows_.In(account, truth)) {
      if (attack->query == truth.query) {
        Sighting& sighting = sightings_[attack];
        sighting.caused_a_row = true;
        if (alarms.contains(key))
          sighting.first_alarm = std::min(sighting.first_alarm, truth.window);
      }
      if (age >= attack->windows_to_name) {
        const bool is_named = named.contains(key);
        report_.attack_rows_named.Add(is_named);
        (age == 1 ? report_.attack_rows_named_first : report_.attack_rows_named_later)
            .Add(is_named);
        report_.by_kind[KindOf(query)].attack_rows_named.Add(is_named);
        ScoreOf(truth.window).attack_rows_named.Add(is_named);
        if (!multiple) {
          Count(report_.attack_rows_named_of_unknown_size, is_named, "unnamed, of unknown size",
                query, truth.window);
        } else if (*multiple >= 2) {
          Count(report_.attack_rows_named_at_twice, is_named, "unnamed, at twice the threshold",
                query, truth.window);
        }
      }
      if (age >= 3) {
        const bool exact = coverage && !entry.wrong && coverage->Of(*row).empty();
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
  const AttackRows attack_rows_;
  const Outages outages_;
  std::set<Window> apart_;  // Those with a switch out.
  std::set<const Entry*> naming_healthy_;
  std::map<const Injection*, Sighting> sightings_;
  Report report_;
};

}  // namespace

Report Score(const OwedResults& owed_results, const std::vector<Injection>& attacks,
             const std::vector<Outage>& outages) {
  return Scorer(owed_results, attacks, outages).Score();
}

}  // namespace needlepoint::reference
