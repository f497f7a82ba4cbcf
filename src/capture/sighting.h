// One record of a capture: where it was taken, and the marks by which its packet may be recognized
// after a host has passed it on.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "capture/capture_reader.h"

namespace needlepoint {

// What two records may have in common.
enum class Likeness : uint8_t {
  kPacket,       // All that forwarding leaves alone.
  kContent,      // All that translation leaves alone too, with a sequence number or a payload.
  kBareContent,  // The same, with nothing but an IPv4 identification to tell it from others.
  kDatagram,     // What a packet shares with its fragments.
  kStream,       // What a TCP frame that offload has merged shares with its segments.
  kSource,
  kDestination,
};
inline constexpr size_t kLikenesses = static_cast<size_t>(Likeness::kDestination) + 1;

// Where a record was taken, and in what state.
struct Place {
  uint64_t interface = 0;
  uint64_t sender = 0;    // Its link address, or 0 if the link has none.
  uint64_t receiver = 0;  // Likewise.
  int ttl = 0;            // 0 if it is not IP.
  Direction direction = Direction::kUnknown;
  bool names_interface = true;  // A Linux cooked header of version 1 does not.
  bool is_core = false;
  bool is_tunnel = false;  // The interface is of a kind that takes its packets out of others.
  bool has_label = false;  // A router that swaps an MPLS label leaves the TTL alone.
  bool went_out = false;   // It came in, and was seen to leave unchanged.

  // Whether a packet that leaves here, and is no copy, is the host's own. One that came in at an
  // interface that is not captured has lost some of the TTL that a sender starts with.
  bool SendsOwnPackets() const {
    return direction == Direction::kOut && (ttl <= 1 || ttl == 64 || ttl == 128 || ttl == 255);
  }

  auto operator<=>(const Place&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Place& place) {
    return Hash::combine(std::move(hash), place.interface, place.sender, place.receiver, place.ttl);
  }
};

inline constexpr uint16_t kSeveralPlaces = UINT16_MAX;

enum class Fate : uint8_t { kCounts, kForwarded, kStacked, kTunnelled, kInDoubt };

// How much a tunnel's packet shows of the one inside, which may be cut off or encrypted.
enum class Clue : uint8_t { kPacket, kAddresses, kLength, kNone };

// The sequence numbers of a TCP segment's data. Any other packet has the default.
struct Segment {
  bool Overlaps(Segment other) const {
    return first - other.first < other.bytes || other.first - first < bytes;
  }

  uint32_t first = 0;
  uint32_t bytes = 1;
};

struct Carried {
  uint64_t key = 0;     // That packet's KeyAsInner, or 0 if there is none.
  uint64_t sender = 0;  // Its link address.
  Clue clue = Clue::kNone;
  bool is_esp = false;
  bool is_open_vpn = false;
  Segment segment;
};

// The packet inside all the tunnels that can be read, or else the packet itself.
struct Innermost {
  uint64_t key = 0;  // With `segment`, what translation and offload leave alone. 0 if it is not IP.
  uint64_t source = 0;
  uint64_t destination = 0;
  Segment segment;
  int ttl = 0;
  uint8_t layers = 0;  // Of tunnels around it.
  bool is_numbered = false;
};

// The outermost fragment in a packet, which may lie between two tunnels.
struct Piece {
  uint64_t datagram = 0;  // What it shares with the other fragments, or 0 if there is none.
  bool is_first = false;
};

// Where a tunnel's packets may have waited before they left.
struct Queue {
  Nanos last_fed = 0;
  uint64_t feeder = 0;  // A hash of the link that shows what goes in, or 0 if any may.
};

// Its hashes are equal in every process, so that all find the same copies.
struct Sighting {
  uint64_t& Key(Likeness likeness) { return keys[static_cast<size_t>(likeness)]; }
  uint64_t Key(Likeness likeness) const { return keys[static_cast<size_t>(likeness)]; }
  // It is a copy, and any copy of it is one of its original too.
  bool IsLikeItsOriginal() const { return fate == Fate::kForwarded || fate == Fate::kStacked; }

  Nanos time = 0;
  uint64_t record = 0;
  Place place;
  // From 1 on, and the same only at one place. A place that may hide several has no number.
  uint16_t place_number = kSeveralPlaces;
  std::array<uint64_t, kLikenesses> keys = {};  // 0 for a likeness that it cannot have.
  uint64_t addresses = 0;
  uint64_t frame = 0;    // Of all its bytes; 0 if too few were captured to tell it from the next.
  uint64_t content = 0;  // Of its identification, and its TCP numbers or the start of its payload.
  Carried carried;
  Innermost innermost;
  Piece piece;
  uint64_t start = 0;    // What a packet shares with its first piece; 0 in a later fragment.
  uint32_t payload = 0;  // Of what `content` has but the identification.
  uint32_t length = 0;
  Segment segment;
  bool is_ipv6 = false;
  bool is_fragment = false;
  bool may_differ = false;     // From one with the same `frame`, in the bytes that were cut off.
  bool is_numbered = false;    // It has an IPv4 identification, or TCP data with a sequence number.
  bool may_be_sealed = false;  // It may hold a packet of which it shows no more than the length.
  int64_t most_queued = 0;  // Of its unreadable flow, itself included, by what has entered tunnels.
  Fate fate = Fate::kCounts;
  std::optional<Queue>
      queue;  // If it may have left, and is in doubt for the packet that it may hold.
};

// Reads `depth` bytes behind the link's headers, as many as the snap length left of every frame.
Sighting Sight(const CaptureReader::Record& record, size_t depth);

// Whether its link's header says that a host sent it to itself.
bool IsOnLoopback(const CaptureReader::Record& record);

// 0 if no such clue can fit it.
uint64_t KeyAsInner(const Sighting& seen, Clue clue);

}  // namespace needlepoint
