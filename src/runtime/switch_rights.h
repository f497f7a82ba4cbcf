// What a peer that holds a switch's key may be, and say. Peers with the cluster's key, and those of
// a cluster without credentials, have no net::SwitchKey and no such limits.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "net/credentials.h"
#include "protocol/messages.h"

namespace needlepoint::runtime {

// For each switch whose keys were revoked, the fingerprint of the one that is still good, if any.
using Revocations = std::map<std::string, std::string>;

// What any caller may say to find its place, before it is known as a member.
bool SeeksSeat(const protocol::Message& message);

// Refuses what no switch says, and a request to join under another name than the key's.
absl::Status CheckSwitchMaySay(const net::SwitchKey& key, const protocol::Message& message);

class SwitchRights {
 public:
  // These two say whether anything changed.
  bool SetName(uint32_t id, const std::string& name);
  bool SetRevocations(Revocations revocations);

  // Refuses a key that is revoked or names no switch.
  absl::Status CheckKey(const net::SwitchKey& key) const;
  // Also unless `peer` is the key's switch, or an observer, as a switch is until it has its id.
  absl::Status CheckPeer(const net::SwitchKey& key, protocol::NodeId peer) const;

 private:
  std::map<uint32_t, std::string> names_;
  Revocations revocations_;
};

}  // namespace needlepoint::runtime
