// Turns one query's results into alert events. A pure function, so whichever planner
// runs it makes the same events with the same ids.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "delivery/long_labels.h"
#include "delivery/outages.h"
#include "delivery/shared_keys.h"

namespace needlepoint::delivery {

// Alerts whose keys a result lacks give way to new ones. Its own keys past this many raise one
// alert between them, which has no key. So do the keys that it cannot see: see unseen.h.
inline constexpr size_t kMaxAlertsPerQuery = 1'000;
inline constexpr size_t kMaxAlertBytesPerQuery = 200'000;  // Of keys and values, as JSON.
inline constexpr size_t kMaxDrainedInEvent = 10;
inline constexpr Nanos kAlertReminderInterval = 300 * kSecond;

// What an alert's `end` reports. It follows every window, and not only those with an event.
struct Course {
  size_t Bytes() const { return values.size() + peak.size(); }

  Window window = 0;        // The last in which the key was a row or suspected.
  std::string values;       // Its last. Like the peak, empty if they are not known.
  bool exact = false;       // Or else those are lower bounds.
  std::string peak;         // Each column's largest value.
  bool peak_exact = false;  // The key has never been in doubt.
  bool operator==(const Course&) const = default;
};

struct Alert {
  // Of its latest event, if it has one. After `set-time --discard`, that may be before `since`.
  Window ValuesWindow() const { return announced > 0 ? announced : since; }
  void TakeLastValues();  // From its course, if they are known.

  Window since = 0;              // The first window that had the key.
  Window announced = 0;          // Of its latest event.
  bool started = false;          // Or else it is waiting out the start hold.
  Window absent_since = kNever;  // The first of an unbroken run of windows that count as absence.
  Window unseen_since = kNever;  // The same for those in which it is neither a row nor suspected.
  Window quiet_since = kNever;   // The same for those in which the switches that reported lack it.
  std::string values;            // As of its latest event.
  bool exact = false;            // Or else those are lower bounds.
  bool suspected = false;        // Its key has not yet been in the rows.
  bool awaits_row = false;       // Its key was announced as suspected again.
  Course course;
  Nanos began = kNever;        // The start of the query's own window that ends with `since`.
  std::string suspect_values;  // While it awaits a row, those of its latest suspected event.
  Window suspect_window = 0;
  bool of_earlier_version = false;  // The query's present version has not had its key.
  bool behind_drain =
      false;       // Since it was last seen, a result has left out a switch that counted for it.
  std::string id;  // Only if it does not follow from its present key.
  std::string unseen;     // Of the alert with no key: any Unseen::patterns of its latest event.
  std::string shared_by;  // Likewise, SharedKeys::Cover.
  NamedBuckets named;
  // After a restore: the event with which it had ended, and the window in which to repeat that.
  // Until then it counts as not started, and has no other event.
  std::string end;
  Window end_window = 0;
  bool has_new_labels = false;  // Since its latest event.
  bool operator==(const Alert&) const = default;
};

struct QueryAlerts {
  int64_t version = 0;
  std::string labels = "{}";
  Nanos own_window = 0;                 // The length of the query's, if that is not the cluster's.
  std::map<std::string, Alert> by_key;  // Keys, values and labels are JSON text.
  Outages outages;
  // By key, with their reasons: earlier alerts whose `end` was discarded, and is the next event.
  std::map<std::string, std::pair<Alert, std::string>> owed_ends;
  Window period_since = 0;  // The results from this one on have had `own_window`.
  std::string owed_labels;  // Of the owed ends, if they may differ.
  std::map<std::string, Window> drained_since;  // By switch, those that the latest result left out.
  std::map<std::string, Window> drained_earlier_since;  // Likewise, from its past.
  bool operator==(const QueryAlerts&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Course, window, values, exact, peak, peak_exact)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Alert, since, announced, started, absent_since,
                                                unseen_since, quiet_since, values, exact, suspected,
                                                awaits_row, course, began, suspect_values,
                                                suspect_window, of_earlier_version, behind_drain,
                                                unseen, id, shared_by, named, end, end_window,
                                                has_new_labels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(QueryAlerts, version, labels, own_window, by_key,
                                                outages, owed_ends, period_since, owed_labels,
                                                drained_since, drained_earlier_since)

// What a result does not say, though its events depend on it.
struct Circumstances {
  int64_t skipped = 0;        // The empty windows that a replay has left out just before it.
  int64_t first_version = 0;  // Any earlier one is of a query that was removed.
  std::set<std::string> token_labels;  // The names of those that tokens are limited to.
  Window last_removal =
      0;  // The latest window, up to this one, that was the first without a switch.
};

// False if a label turns them off.
bool RaisesAlerts(const ResultView& result);
bool LineRaisesAlerts(std::string_view line);  // The same, without parsing the result.

// Takes the query's next result, and returns the events that it causes, as JSON lines. Their long
// labels go to `long_labels`, if that is given.
std::vector<std::string> AdvanceAlerts(const Config& config, const std::string& query,
                                       Window window, const ResultView& result, QueryAlerts& alerts,
                                       const Circumstances& circumstances = {},
                                       LongLabels* long_labels = nullptr);

// Ends every alert of a query that no longer runs.
std::vector<std::string> EndAlerts(const Config& config, const std::string& query, Window window,
                                   std::string_view reason, QueryAlerts& alerts,
                                   LongLabels* long_labels = nullptr);

// If the event ends an alert that began before that window, opens it again. It is then announced
// with its next sighting. If its key has another by now, or its query has other labels, it ends
// again with the next result.
void ReopenAlert(const std::string& event, Window before, QueryAlerts& alerts,
                 const LongLabels& long_labels = {});

// Without parsing the event. The first gives nothing for another kind.
std::optional<Window> WindowOfEnd(std::string_view event);
std::string_view AlertIdIn(std::string_view event);

std::string IdOf(const std::string& query, const std::string& key, const Alert& alert);

// What all of an alert's events share: its id, query, labels, key and start, its values and its
// course. They are the members of a JSON object, without its braces.
std::string DescribeAlert(const Config& config, const std::string& query, const QueryAlerts& alerts,
                          const std::string& key, const Alert& alert);

}  // namespace needlepoint::delivery
