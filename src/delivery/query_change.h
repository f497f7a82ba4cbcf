// What a new version of a query means for the alerts that earlier versions raised.
#pragma once

#include "delivery/alerts.h"

namespace needlepoint::delivery {

// Why none of the alerts can go on under this result's version; empty if they can.
std::string_view ReasonToEndAll(const QueryAlerts& alerts, const ResultView& result,
                                const Circumstances& circumstances);

// Alerts whose key columns are only in another order go on under the result's, with their ids.
void ReorderKeys(const std::string& query, const ResultView& result, QueryAlerts& alerts);

// Tells whether a key of an earlier version is now written in another way.
class Regrouping {
 public:
  explicit Regrouping(const ResultView& result) : result_(result) {}

  // One that the result has, and that has no alert yet.
  void AddNewKey(const std::string& key);

  // The key has other columns than the result.
  bool HasOtherColumns(const Json& key) const {
    return key.is_object() && result_.KeyOf(key) != key;
  }

  // A new key is about the same traffic, and differs in a column such as a looked-up one.
  bool HasSuccessor(const Json& key) const;

 private:
  const ResultView& result_;
  std::set<std::string> new_subjects_;
};

}  // namespace needlepoint::delivery
