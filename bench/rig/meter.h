// What the nodes sent and took in, by kind, as the rig's network saw it.
#pragma once

#include <array>
#include <nlohmann/json.hpp>

#include "protocol/messages.h"

namespace needlepoint::rig {

class Meter {
 public:
  void NoteSent(const protocol::Message& message, size_t bytes);
  void NoteTakenIn(const protocol::Message& message);  // By a stream node.
  void Add(const Meter& other);

  nlohmann::ordered_json Tuples() const;    // By kind.
  nlohmann::ordered_json Messages() const;  // By type, of those that were sent: count and bytes.

 private:
  enum Kind : uint8_t { kMarks, kHeaders, kListed, kKeys, kSpills, kSightings, kPeers, kOthers };
  static constexpr std::array kKindNames = {"marks",  "headers",   "listed", "keys",
                                            "spills", "sightings", "peers",  "others"};
  static constexpr size_t kTypes = std::variant_size_v<protocol::Message>;

  std::array<int64_t, kKindNames.size()> tuples_{};
  std::array<int64_t, kTypes> counts_{};
  std::array<int64_t, kTypes> bytes_{};
};

}  // namespace needlepoint::rig
