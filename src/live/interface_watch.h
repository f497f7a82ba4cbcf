// Watches one interface that is being captured, for signs that the capture has missed frames.
#pragma once

#include <set>
#include <string>

#include "base/time.h"
#include "live/link_losses.h"

namespace needlepoint {

absl::Status CannotCapture(const std::string& interface, std::string_view reason);
absl::Status CannotCapture(const std::string& interface, const absl::Status& cause);

class InterfaceWatch {
 public:
  InterfaceWatch(std::string name, int index, LinkLosses losses)
      : name_(std::move(name)), index_(index), losses_(std::move(losses)) {}

  // Whether it has had all its frames since the last call. If not, the log says why.
  absl::StatusOr<bool> IsWhole(Nanos now);

 private:
  std::string name_;
  int index_;
  LinkTable table_;
  LinkLosses losses_;
  std::set<std::string> logged_doubts_;
  Nanos forget_doubts_at_ = 0;
};

}  // namespace needlepoint
