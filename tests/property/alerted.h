// Judges the alerts that one query's results raise.
#pragma once

#include <set>

#include "delivery/alerts.h"
#include "property/trial.h"
#include "query/result.h"

namespace needlepoint::property {

class AlertJudge {
 public:
  // `rows` are the true ones on the switches that reported. A key that is one in two windows
  // running must have an alert, or be listed by the alert without a key. The victim of the trial's
  // flood must have its own at once.
  std::optional<std::string> Take(const Trial& trial, const query::Result& result,
                                  const query::Result& rows);

  int64_t keys_judged() const { return keys_judged_; }

 private:
  bool IsListed(const std::string& key) const;

  delivery::QueryAlerts alerts_;
  delivery::LastDoubts last_doubts_;
  std::set<std::string> last_keys_;
  int64_t keys_judged_ = 0;
};

}  // namespace needlepoint::property
