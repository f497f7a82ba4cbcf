#include "planner/archived_ends.h"

#include "control/packed_record.h"
#include "delivery/alerter.h"
#include "store/keys.h"

namespace needlepoint::planner {

absl::Status ReopenArchivedAlerts(const Dated::Run& run, const archive::Segment& segment,
                                  archive::Span windows, Window present) {
  NP_ASSIGN_OR_RETURN(
      const delivery::Batch events,
      archive::EventsOf(segment, std::max(windows.lower(), present), windows.upper()));
  for (const delivery::SharedRecord& record : events.records) {
    const auto reopens = [&](delivery::QueryAlerts& alerts) {
      const delivery::QueryAlerts before = alerts;
      for (const std::string& event : record->lines)
        delivery::ReopenAlert(event, present, alerts, record->long_labels);
      return alerts != before;
    };
    delivery::QueryAlerts alerts;
    if (!reopens(alerts)) continue;
    const std::string key = std::string(delivery::kAlertStatePrefix) + record->query;
    NP_ASSIGN_OR_RETURN(
        const store::TxnResult read,
        run({.then = {store::Get({key}), store::Get({delivery::kAlertCursorKey})}}));
    if (!read.entries[0].empty()) {
      NP_ASSIGN_OR_RETURN(alerts,
                          control::UnpackRecord<delivery::QueryAlerts>(read.entries[0][0].value));
      if (!reopens(alerts)) continue;
    }
    store::Txn put{{store::UnchangedSince({delivery::kAlertCursorKey}, read.revision)},
                   {store::Put(key, control::PackRecord(alerts))}};
    // This makes the alerter read the states again, rather than overwrite them.
    for (const store::Entry& cursor : read.entries[1])
      put.then.push_back(store::Put(cursor.key, cursor.value));
    NP_ASSIGN_OR_RETURN(const store::TxnResult written, run(put));
    if (!written.succeeded) return absl::AbortedError("a node still works by the old time");
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::planner
