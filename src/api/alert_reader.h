// What clients are told of the open alerts. However many ask, one reading of the store is under
// way, and it unpacks only the queries whose alerts have changed.
#pragma once

#include "control/caller.h"
#include "delivery/alerter.h"

namespace needlepoint::api {

struct AlertCounts {
  int64_t firing = 0;
  int64_t suspected = 0;
};

// Each answer is from a reading that began after the call, and has only what the caller may see.
class AlertReader {
 public:
  explicit AlertReader(const control::Context& context) : context_(context) {}

  void Count(const control::Caller& caller, control::Callback<AlertCounts> done);
  // Still packed: see delivery::DecodeStates.
  void Read(const control::Caller& caller, control::Callback<std::vector<store::Entry>> done);

 private:
  struct State {
    store::Entry packed;
    std::string labels;  // As a member of a line.
    AlertCounts counts;
  };
  using States = std::map<std::string, State>;  // By key.

  static absl::StatusOr<States> Summarize(const std::vector<store::Entry>& entries);
  void WhenFresh(std::function<void(const absl::Status&)> done);
  void Refresh();
  void Take(store::TxnResult read);
  void Finish(const absl::Status& outcome);

  const control::Context& context_;
  States states_;
  store::Revision read_through_ = 0;
  std::vector<std::function<void(const absl::Status&)>> served_;   // By the reading under way.
  std::vector<std::function<void(const absl::Status&)>> waiting_;  // Came after it began.
};

}  // namespace needlepoint::api
