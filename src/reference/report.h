// The score of a run. docs/internals/checking.md defines each figure.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "reference/owed_results.h"

namespace needlepoint::reference {

struct Share {
  int64_t count = 0;
  int64_t of = 0;

  void Add(bool counts) {
    count += counts ? 1 : 0;
    ++of;
  }
  double Ratio() const {
    return of == 0 ? 1 : static_cast<double>(count) / static_cast<double>(of);
  }
};

struct ExactShare {
  Share all;
  Share not_empty;

  const Share& Lower() const { return not_empty.Ratio() < all.Ratio() ? not_empty : all; }
};

// Of the queries with one `kind` label, or of one query without that label.
struct KindScore {
  ExactShare exact;
  ExactShare exact_in_surge;
  Share exact_from_third_window;  // Of each query's own.
  Share attack_rows_named;
  std::map<std::string, int64_t> reasons;  // Degraded results that give each.
};

struct WindowScore {
  ExactShare exact;
  Share attack_rows_named;
  int64_t entries_covering_all = 0;
};

struct Detection {
  int64_t attacks = 0;
  Share found;                  // Of those that caused a true row of their own query.
  std::vector<double> seconds;  // For each one found: from its start to that window's end.
};

// A victim is a key of an attack row, in a query that raises alerts.
struct VictimTimes {
  std::string query;
  std::string key;  // As JSON. Empty if no result names it.
  std::string attack;
  double multiple = 0;  // Of the query's threshold, over a whole window. 0 if it is not known.
  bool count_or_sum = false;
  // Seconds until its first certain event: from the attack's start, and from the close of the first
  // window that has it.
  std::optional<double> to_detect;
  std::optional<double> to_alert;
};

struct AlertScore {
  Share victims_alerted;
  Share victims_at_twice_in_time;  // At most a window after the baseline's alert, if it has one.
  // For each victim that got an alert: from the close of its first true window to the close of the
  // alert's, and on to that result's delivery where that is known.
  std::vector<double> windows_to_alert;
  std::vector<double> seconds_to_alert;
  Share false_suspected;             // Of the suspected alerts whose first window has a truth.
  int64_t suspected_unchecked = 0;   // The others.
  std::vector<VictimTimes> victims;  // Only if the events are known.
};

// How many cases missed, by query name and by window, counted from the run's first.
using Misses = std::map<std::string, std::map<int64_t, int64_t>>;

struct Report {
  Window first_window = 0;
  int64_t windows = 0;
  int64_t windows_with_switch_missing = 0;
  int64_t results = 0;
  int64_t refused = 0;
  int64_t delayed_changes = 0;
  Share queries_checked;
  Share results_checked;
  Faults faults;
  int64_t results_naming_healthy_switch = 0;
  std::map<std::string, std::set<int64_t>> healthy_switches_named;  // With the windows.
  std::optional<AlertScore> alerts;  // Score leaves them to scoring::ScoreAlerts.

  // In the windows with a switch really out, which count in nothing after these.
  ExactShare exact_with_switch_missing;
  ExactShare complete;
  Share complete_compared;  // Of the complete ones that are not exact.
  Share attack_rows_named_with_switch_missing;

  ExactShare exact;
  ExactShare exact_labelled;  // Queries with a `kind` label, as a scenario's drawn ones have.
  ExactShare exact_in_surge;
  ExactShare exact_missed_by_surge;
  int64_t undecided = 0;  // Results that count as not empty only for want of their truth.
  std::string worst_query;
  ExactShare worst_query_exact;
  Share worst_query_over_all;  // The lowest `all` of any query.
  std::string worst_kind;      // These two are in `by_kind`, or empty.
  std::string worst_kind_in_surge;

  Share narrow_entries;
  int64_t entries_covering_all = 0;
  int64_t entries_covering_all_later = 0;  // Outside the window in which a surge begins.

  Share attack_rows_named;
  Share attack_rows_named_first;  // In their attack's first window.
  Share attack_rows_named_later;
  Share attack_rows_named_at_twice;
  Share attack_rows_named_of_unknown_size;
  Share attack_rows_exact;  // From the attack's third window.
  Share attack_rows_exact_outside_surge;

  Detection detection;
  std::map<std::string, Detection> detection_by_kind;
  std::map<std::string, Detection> detection_by_size;
  int64_t false_alarms = 0;
  std::map<std::string, int64_t> false_alarms_by_kind;  // By the query's label `kind`, or its name.

  std::map<std::string, Share> by_customer;  // By query: customers with no affected key.
  // By query with limits from a table: true rows at 1.2 times theirs or more, and those that may
  // be.
  std::map<std::string, Share> rows_named_over_limit;
  std::map<std::string, Share> rows_named_of_unknown_size;
  std::map<std::string, KindScore> by_kind;
  std::map<int64_t, WindowScore> by_window;  // Counted from the run's first.
  std::map<std::string, Misses> misses;      // By what was missed.

  std::optional<double> floor_tuples_per_second;  // Of the queries checked.
};

std::string FormatReport(const Report& report);
std::string FormatReportAsJson(const Report& report);

}  // namespace needlepoint::reference
