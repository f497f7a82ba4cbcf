#include "reference/attack_rows.h"

#include <algorithm>

#include "packet/timeline.h"
#include "reference/judge.h"
#include "reference/probes.h"

namespace needlepoint::reference {
namespace {

// Whether the row's addresses are the attack's.
bool Involves(const Injection& attack, const query::Row& row,
              const std::vector<query::Column>& columns) {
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

// Those of the account's true rows in that window, if it has its truth.
std::set<query::Row> TrueKeys(const OwedResults::Account& account, Window window) {
  const auto entry = account.entries.find(window);
  if (entry == account.entries.end() || !entry->second.truth) return {};
  return KeysOf(entry->second.truth->rows, *entry->second.truth);
}

}  // namespace

AttackRows::AttackRows(const OwedResults& owed_results, const std::vector<Injection>& attacks)
    : length_(owed_results.window_length()), attacks_(attacks) {
  std::vector<const query::Query*> queries;
  for (const auto& [name, account] : owed_results.accounts())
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

// The part of the window that the attack lasts.
double AttackRows::Overlap(const Injection& attack, Window window) const {
  const Nanos overlap =
      std::min(attack.end, (window + 1) * length_) - std::max(attack.start, window * length_);
  return static_cast<double>(std::max<Nanos>(overlap, 0)) / static_cast<double>(length_);
}

bool AttackRows::IsSurging(Window window) const {
  return std::ranges::any_of(surges_,
                             [&](const auto& surge) { return Overlap(*surge.first, window) > 0; });
}

bool AttackRows::IsSurged(const query::Query& query, Window window) const {
  return std::ranges::any_of(surges_, [&](const auto& surge) {
    return Overlap(*surge.first, window) > 0 && surge.second.contains(&query);
  });
}

// An attack causes the rows with its addresses in its own query, and those in any other query
// that are not known to have been there in the window before it began.
std::vector<AttackRows::Caused> AttackRows::In(const OwedResults::Account& account,
                                               const query::Result& truth) const {
  const query::Query& query = account.assignment.query;
  std::vector<Caused> caused(truth.rows.size());
  for (const Injection& attack : attacks_) {
    if (Overlap(attack, truth.window) == 0 ||
        (attack.query.empty() && !IsSurged(query, truth.window)))
      continue;
    const Window first = WindowOf(attack.start, length_);
    const std::set<query::Row> before =
        attack.query == truth.query ? std::set<query::Row>() : TrueKeys(account, first - 1);
    for (size_t i = 0; i < truth.rows.size(); ++i) {
      const query::Row& row = truth.rows[i];
      const bool has_own = caused[i].attack != nullptr && caused[i].attack->query == truth.query;
      if (has_own || !Involves(attack, row, truth.columns)) continue;
      query::Row key = KeyOf(row, truth.columns);
      if (before.contains(key)) continue;
      caused[i] = {&row, std::move(key), &attack, truth.window - first + 1,
                   Multiple(attack, query, truth.window, row)};
    }
  }
  std::erase_if(caused, [](const Caused& each) { return each.attack == nullptr; });
  return caused;
}

// The row's size as a multiple of its query's threshold: its own value where the query outputs
// that, else what the attack or the query's further tests tell of it, if anything.
std::optional<double> AttackRows::Multiple(const Injection& attack, const query::Query& query,
                                           Window window, const query::Row& row) const {
  const double part = attack.part_in  ? attack.part_in(window)
                      : attack.abrupt ? 1
                                      : Overlap(attack, window);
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

}  // namespace needlepoint::reference
