// A few of a live switch's packets in a window, by which to tell whether they have passed another
// switch too. A secret hash chooses them, so all switches choose alike, and no sender can.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "packet/link_layer.h"

namespace needlepoint {

// What a switch reports of a sampled packet.
struct PacketMark {
  static PacketMark Unpack(uint64_t packed) {
    return {packed >> 24, static_cast<uint8_t>(packed >> 16), static_cast<uint16_t>(packed)};
  }
  uint64_t Pack() const { return hash << 24 | uint64_t{hops_left} << 16 | millisecond; }

  uint64_t hash = 0;  // Of what routing leaves as it is. Its low 40 bits are packed.
  uint8_t hops_left = 0;
  uint16_t millisecond = 0;  // It wraps.
};

class TransitSample {
 public:
  static constexpr size_t kMostPackets = 128;
  static constexpr size_t kMostMarks = 2 * kMostPackets;

  TransitSample(uint64_t seed, std::vector<uint32_t> core_ports)
      : seed_(seed), core_ports_(std::move(core_ports)) {}

  void Add(Nanos time, const Frame& frame);
  // That of another lane with the same seed, or of another window.
  void Add(const TransitSample& other);

  // Packed. A packet that came twice has two marks, and one that came more often has none.
  std::vector<uint64_t> Marks() const;

 private:
  struct Seen {
    PacketMark mark;
    uint16_t last_millisecond = 0;
    int64_t times = 1;
  };

  void Add(uint64_t hash, const Seen& seen);

  uint64_t seed_;
  std::vector<uint32_t> core_ports_;
  std::map<uint64_t, Seen> lowest_;  // By hash.
};

}  // namespace needlepoint
