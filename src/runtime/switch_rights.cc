#include "runtime/switch_rights.h"

#include <utility>

namespace needlepoint::runtime {

// A switch whose id was lost in a restore learns that only from the plans.
bool SeeksSeat(const protocol::Message& message) {
  return std::holds_alternative<protocol::Enroll>(message) ||
         std::holds_alternative<protocol::WatchPlans>(message) ||
         std::holds_alternative<protocol::FetchPlan>(message);
}

absl::Status CheckSwitchMaySay(const net::SwitchKey& key, const protocol::Message& message) {
  const auto* enroll = std::get_if<protocol::Enroll>(&message);
  if (enroll != nullptr && (enroll->role != protocol::Role::kSwitch || enroll->id != key.name)) {
    return BadInput("it has the key of switch {}, and asks to join as another node", key.name);
  }
  if (SeeksSeat(message) || std::holds_alternative<protocol::Report>(message) ||
      std::holds_alternative<protocol::Digests>(message) ||
      std::holds_alternative<protocol::RecordingReport>(message) ||
      std::holds_alternative<protocol::Done>(message) ||
      std::holds_alternative<protocol::Vitals>(message)) {
    return absl::OkStatus();
  }
  return BadInput("it has the key of switch {}, and says what no switch says", key.name);
}

bool SwitchRights::SetName(uint32_t id, const std::string& name) {
  return std::exchange(names_[id], name) != name;
}

bool SwitchRights::SetRevocations(Revocations revocations) {
  revocations_.swap(revocations);
  return revocations_ != revocations;
}

absl::Status SwitchRights::CheckKey(const net::SwitchKey& key) const {
  if (key.name.empty()) return BadInput("its key names no switch: see `needlepoint certs`");
  const auto good = revocations_.find(key.name);
  if (good == revocations_.end() || good->second == key.fingerprint) return absl::OkStatus();
  return BadInput("it has a revoked key of switch {}", key.name);
}

absl::Status SwitchRights::CheckPeer(const net::SwitchKey& key, protocol::NodeId peer) const {
  NP_RETURN_IF_ERROR(CheckKey(key));
  if (peer.role == protocol::Role::kConductor && peer.index != 0) return absl::OkStatus();
  const auto name = peer.role == protocol::Role::kSwitch ? names_.find(peer.index) : names_.end();
  if (name != names_.end() && name->second == key.name) return absl::OkStatus();
  return BadInput("it has the key of switch {}, in the place of {} {}", key.name,
                  RoleName(peer.role),
                  name == names_.end() ? std::to_string(peer.index) : name->second);
}

}  // namespace needlepoint::runtime
