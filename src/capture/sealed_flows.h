// Finds the tunnels that cannot be read, and that no port or kind of interface gives away. A cipher
// hides all of a packet but its length, so the lengths of such a flow follow those of other
// packets.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <span>
#include <vector>

#include "capture/length_evidence.h"
#include "capture/sealed_links.h"

namespace needlepoint {

class SealedFlows {
 public:
  // Takes a capture's decided sightings in the order of time, a part after another.
  void Learn(std::span<Sighting* const> sightings);
  bool empty() const { return tunnels_.empty(); }

  // Whether it is on the side that is left out. Lengths cannot pair each packet with the one
  // inside, which may lie among others. So that is the outer side, unless the inner has its own
  // interface or came out of a tunnel at a core port.
  bool Has(const Sighting& seen) const;

 private:
  // An IP packet of the part that is being learnt.
  struct Entry {
    Nanos time = 0;
    const Sighting* seen = nullptr;
    int64_t position = 0;  // In its lane.
    uint32_t lane = 0;
    uint32_t length = 0;
  };

  void Enter(std::span<Sighting* const> sightings);
  LengthEvidence& EvidenceOn(const LaneFlow& flow);
  void Examine(size_t outer);
  // The packet on that side which completes the evidence, or null.
  const Sighting* FindInner(size_t outer, bool later, LengthEvidence& evidence);

  absl::flat_hash_map<Lane, uint32_t> lane_numbers_;
  std::vector<LaneLengths> lanes_;
  std::vector<Entry> entries_;
  std::vector<Neighbors> near_;  // By lane, during a search.
  std::vector<const Entry*> candidates_;
  std::array<absl::flat_hash_map<LaneFlow, LengthEvidence>, 2> suspects_;  // The newer first.
  size_t remembered_ = 0;                                                  // By the newer.
  absl::flat_hash_map<LaneFlow, bool> tunnels_;  // Whether it ends in one of these:
  absl::flat_hash_set<Lane> exits_;
};

}  // namespace needlepoint
