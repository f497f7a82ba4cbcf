// Finds copies among records of several interfaces that do not state their direction, as those of
// `dumpcap -i A -i B` do not.
#pragma once

#include <absl/container/inlined_vector.h>

#include "packet/capture_reader.h"
#include "packet/copies.h"

namespace needlepoint {

// Of the interfaces that saw a packet, the one with the highest TTL is where it entered; with equal
// TTLs, the first. Interfaces are written in turns, so a copy may precede its original in the file.
class UndirectedCopies {
 public:
  void Add(const CaptureReader::Record& record, uint64_t number, uint64_t interface,
           Copies& copies);

 private:
  // What two records have in common, the strongest first.
  enum class Likeness : uint8_t { kPacket, kContent, kNumberAndOneEnd, kNumber };

  struct Kept {
    uint64_t record = 0;
    Nanos time = 0;
  };
  // The records of one likeness at one interface.
  struct Place {
    uint64_t interface = 0;
    uint64_t link_addresses = 0;
    int ttl = 0;
    bool is_fragment = false;
    bool is_distinctive = false;
    absl::InlinedVector<Kept, 1> kept;
  };
  using Places = absl::InlinedVector<Place, 1>;

  static bool Follows(const Place& later, const Place& earlier, Likeness likeness);
  void Compare(const Place& here, Likeness likeness, uint64_t key, Copies& copies);
  void Remember(const Place& here, uint64_t key);

  RecentPackets<Places> places_;
};

}  // namespace needlepoint
