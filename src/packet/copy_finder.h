// Finds the records that show a packet for the second time. A router's capture of all its
// interfaces has a forwarded packet coming in and going out, and has a packet once more for each
// bond, bridge or VLAN interface that it passes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>

#include "packet/capture_reader.h"

namespace needlepoint {

// Takes the records in the capture's order. Only those that state their direction can be copies.
// What the capturing host itself sent is kept.
class CopyFinder {
 public:
  bool IsCopy(const CaptureReader::Record& record) {
    if (record.frame.link == Link::kEthernet && record.direction == Direction::kUnknown)
      return false;
    return Check(record);
  }

 private:
  // Equal packets, as a flood may have: there were as many as the most that one interface saw.
  struct Sightings {
    Nanos last = 0;
    uint32_t most = 0;
    absl::InlinedVector<std::pair<uint64_t, uint32_t>, 2> by_interface;
  };
  struct Generation {
    absl::flat_hash_map<uint64_t, Nanos> arrivals;
    absl::flat_hash_map<uint64_t, Sightings> sightings;
  };

  bool Check(const CaptureReader::Record& record);
  void Age(Nanos time);
  bool Arrived(uint64_t packet, Nanos time) const;
  bool PassedAnotherInterface(uint64_t packet, uint64_t interface, Nanos time);

  Generation recent_;
  Generation older_;
  Nanos recent_since_ = 0;
};

}  // namespace needlepoint
