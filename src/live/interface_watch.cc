#include "live/interface_watch.h"

#include <fmt/format.h>

#include "live/readable_link.h"
#include "packet/source.h"

namespace needlepoint {

absl::Status CannotCapture(const std::string& interface, std::string_view reason) {
  return absl::UnavailableError(fmt::format("cannot capture on {}: {}", interface, reason));
}

absl::Status CannotCapture(const std::string& interface, const absl::Status& cause) {
  const absl::Status failure = CannotCapture(interface, std::string(cause.message()));
  return IsMiscount(cause) ? AsMiscount(failure) : failure;
}

absl::Status InterfaceWatch::KeepApartFrom(std::map<int, std::string> captured) {
  captured_ = std::move(captured);
  const absl::Status apart = CheckIsApart();
  return apart.ok() ? apart : CannotCapture(interface_.name, apart);
}

absl::Status InterfaceWatch::CheckIsApart() const {
  for (const auto& [index, name] : captured_) {
    if (!losses_ || index == index_ || !losses_->HasBeenBelow(index)) continue;
    return absl::UnavailableError(fmt::format(
        "{} may lie below it, so frames would count twice: read only one of the two", name));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> InterfaceWatch::Look() {
  if (!losses_) {
    const absl::Status found = FindReadableLink(interface_, table_).status();
    if (found.ok()) return absl::UnavailableError("it is back, and must be opened");
    return std::vector{"it is not being read: " + std::string(found.message())};
  }
  NP_ASSIGN_OR_RETURN(const LinkState state, table_.Named(interface_.name));
  if (state.index != index_) return absl::UnavailableError("it was replaced");
  if (interface_.xdp) NP_RETURN_IF_ERROR(AsMiscount(CheckXdpSeesAll(state, table_)));
  NP_ASSIGN_OR_RETURN(std::vector<std::string> doubts, losses_->Look(state));
  NP_RETURN_IF_ERROR(AsMiscount(CheckIsApart()));
  return doubts;
}

absl::StatusOr<std::vector<std::string>> InterfaceWatch::Doubts(Nanos now) {
  absl::StatusOr<std::vector<std::string>> doubts = Look();
  if (!doubts.ok()) return CannotCapture(interface_.name, doubts.status());
  doubts_.Log(interface_.name, *doubts, now);
  return doubts;
}

}  // namespace needlepoint
