// Watches one interface that is being captured, for signs that the capture has missed frames.
#pragma once

#include <string>

#include "base/time.h"
#include "live/doubt_log.h"
#include "live/link_losses.h"

namespace needlepoint {

absl::Status CannotCapture(const std::string& interface, std::string_view reason);
absl::Status CannotCapture(const std::string& interface, const absl::Status& cause);

class InterfaceWatch {
 public:
  InterfaceWatch(LiveInterface interface, int index, LinkLosses losses)
      : interface_(std::move(interface)), index_(index), losses_(std::move(losses)) {}
  // For one that cannot be read at present.
  explicit InterfaceWatch(LiveInterface interface) : interface_(std::move(interface)) {}

  // Fails, now or in Doubts, if another of these links lies below it. They are by index.
  absl::Status KeepApartFrom(std::map<int, std::string> captured);

  // Why it may have missed frames since the last call, which it logs too. Fails if the capture must
  // be opened anew.
  absl::StatusOr<std::vector<std::string>> Doubts(Nanos now);

  const std::string& name() const { return interface_.name; }

  std::vector<std::string> DownLinks() const {
    return losses_ ? losses_->DownLinks() : std::vector{interface_.name};
  }

 private:
  absl::Status CheckIsApart() const;
  absl::StatusOr<std::vector<std::string>> Look();

  LiveInterface interface_;
  int index_ = 0;
  LinkTable table_;
  std::optional<LinkLosses> losses_;
  std::map<int, std::string> captured_;
  DoubtLog doubts_;
};

}  // namespace needlepoint
