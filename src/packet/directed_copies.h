// Finds copies among records that state their direction, as those of `tcpdump -i any` do.
#pragma once

#include <absl/container/inlined_vector.h>

#include "packet/capture_reader.h"
#include "packet/copies.h"
#include "packet/fingerprint.h"

namespace needlepoint {

// Takes the records in the capture's order. What the capturing host itself sent is kept.
class DirectedCopies {
 public:
  // False if the record has no direction.
  bool Add(const CaptureReader::Record& record, uint64_t number, Copies& copies);

 private:
  // Equal packets, as a flood may have: there were as many as the most that one interface saw.
  struct Sightings {
    Nanos last = 0;
    uint32_t most = 0;
    absl::InlinedVector<std::pair<uint64_t, uint32_t>, 2> by_interface;
  };
  enum class Sighting : uint8_t { kFirst, kAtAnotherInterface, kRepeated };

  bool WasForwarded(const Fingerprint& print, Nanos time);
  Sighting Sight(uint64_t packet, uint64_t interface, Nanos time);

  RecentPackets<Nanos> arrivals_;
  RecentPackets<Sightings> sightings_;
  bool hides_stacked_interfaces_ = false;
};

}  // namespace needlepoint
