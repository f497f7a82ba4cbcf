// What one result says of each key, in a form that is small enough to keep.
#pragma once

#include "base/time.h"
#include "delivery/result_view.h"

namespace needlepoint::api {

class KeyAnswers {
 public:
  // Its keys are those of the result's alerts, which may be groups.
  static std::shared_ptr<const KeyAnswers> ForAlerts(const delivery::ResultView& result);

  explicit KeyAnswers(const delivery::ResultView& result);

  Window window() const { return window_; }

  // An alert's `latest`. It and the key are JSON text.
  std::string Of(const std::string& key) const;

 private:
  struct Row {
    std::string key;
    std::string values;
    bool suspected = false;
  };

  Window window_;
  delivery::CoveredKeys covered_;
  std::vector<Row> rows_;  // Sorted by key, with a row before its suspect.
};

}  // namespace needlepoint::api
