// Turns one query's results into alert events. A pure function, so whichever planner
// runs it makes the same events with the same ids.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "delivery/alert.h"
#include "delivery/long_labels.h"
#include "delivery/recent_doubts.h"

namespace needlepoint::delivery {

// Alerts whose keys a result lacks give way to new ones. Its own keys past this many raise one
// alert between them, which has no key. So do the keys that it cannot see: see unseen.h.
inline constexpr size_t kMaxAlertsPerQuery = 1'000;
inline constexpr size_t kMaxAlertBytesPerQuery = 200'000;  // Of keys and values, as JSON.
inline constexpr size_t kMaxDrainedInEvent = 10;
inline constexpr Nanos kAlertReminderInterval = 300 * kSecond;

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

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(QueryAlerts, version, labels, own_window, by_key,
                                                outages, owed_ends, period_since, owed_labels,
                                                drained_since, drained_earlier_since)

// What a result does not say, though its events depend on it.
struct Circumstances {
  int64_t skipped = 0;        // The empty windows that a replay has left out just before it.
  int64_t first_version = 0;  // Any earlier one is of a query that was removed.
  std::set<std::string> token_labels;  // The names of those that tokens are limited to.
  // The latest window, up to this one, that was the first without a switch which this result lacks.
  Window last_removal = 0;
  LastDoubts last_doubts;
};

// A row that changes only its alert's course: see steady_rows.h.
struct SteadyRow {
  const std::string* key = nullptr;
  Alert* alert = nullptr;
  std::string values;
  std::string peak;
};

// Like control::PackRecord, but several times as fast.
std::string PackAlerts(QueryAlerts& alerts);

// False if a label turns them off.
bool RaisesAlerts(const ResultView& result);
bool LineRaisesAlerts(std::string_view line);  // The same, without parsing the result.

// Takes the query's next result, and returns the events that it causes, as JSON lines. Their long
// labels go to `long_labels`, if that is given. If the query has no alerts, the caller may set
// `alerts.outages` from its RecentDoubts first, here and for a notice.
std::vector<std::string> AdvanceAlerts(const Config& config, const std::string& query,
                                       Window window, const ResultView& result, QueryAlerts& alerts,
                                       const Circumstances& circumstances = {},
                                       LongLabels* long_labels = nullptr,
                                       std::span<const SteadyRow> steady = {});

inline constexpr Window kMostResultsPassed = 2;

// Takes a notice, and returns the events of the keys that it makes certain, or of new suspects.
// Its window's result then has no event for the former. Any open alerts are of its version.
// `awaited` is the window of an earlier result that is still to come, of the same version. The
// notice then only starts certain alerts. Such results add to those, but give them no event.
std::vector<std::string> AlertEarly(const Config& config, const std::string& query, Window window,
                                    const ResultView& notice, QueryAlerts& alerts,
                                    LongLabels* long_labels = nullptr, Window awaited = kNever);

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
