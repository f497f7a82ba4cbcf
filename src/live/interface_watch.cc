#include "live/interface_watch.h"

#include <spdlog/spdlog.h>

namespace needlepoint {

absl::Status CannotCapture(const std::string& interface, std::string_view reason) {
  return absl::UnavailableError(fmt::format("cannot capture on {}: {}", interface, reason));
}

absl::Status CannotCapture(const std::string& interface, const absl::Status& cause) {
  return CannotCapture(interface, std::string(cause.message()));
}

absl::StatusOr<bool> InterfaceWatch::IsWhole(Nanos now) {
  constexpr Nanos kRepeatDoubtsAfter = 600 * kSecond;
  const absl::StatusOr<LinkState> state = table_.Named(name_);
  if (!state.ok()) return CannotCapture(name_, state.status());
  if (state->index != index_) return CannotCapture(name_, "it was replaced");
  const absl::StatusOr<std::vector<std::string>> doubts = losses_.Look(*state);
  if (!doubts.ok()) return CannotCapture(name_, doubts.status());
  if (now >= forget_doubts_at_) {
    logged_doubts_.clear();
    forget_doubts_at_ = now + kRepeatDoubtsAfter;
  }
  for (const std::string& doubt : *doubts) {
    if (!logged_doubts_.insert(doubt).second) continue;
    spdlog::warn("{}: results are degraded: {}", name_, doubt);
  }
  return doubts->empty();
}

}  // namespace needlepoint
