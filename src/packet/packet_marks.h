// What a live switch reports of the packets in its sample: see transit_sample.h.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace needlepoint {

// How long after its original a copy may come, with the error between two clocks.
inline constexpr Nanos kLatestCopy = 500 * kMillisecond;
// A mirror shows a packet at most so often. Only a flood repeats one more.
inline constexpr uint32_t kMostCopies = 4;

// Of one packet at one port.
struct PacketMark {
  // Whether it came to that port again, and how.
  enum class Again : uint8_t {
    kNo,
    kMuchLater,  // After more than kLatestCopy. The others came within that.
    kAtOnce,
    kWithFewerHops,
    kWithMoreHops,
    kSoon,
    kOften,  // More than kMostCopies times in all.
  };

  // Keeps the order of hashes, and the leading bits of a low one.
  static uint64_t IdOf(uint64_t hash);

  uint64_t id = 0;
  uint8_t hops_left = 0;
  uint16_t millisecond = 0;  // It wraps.
  bool is_unique = true;     // Its sender would hardly send the same bytes again at once.
  Again again = Again::kNo;
};

struct PacketMarks {
  static constexpr size_t kMostPackets = 256;
  static constexpr size_t kMostPorts = 1'024;

  // Nothing if the words are not from Pack.
  static std::optional<PacketMarks> Unpack(std::span<const uint64_t> words);
  std::vector<uint64_t> Pack() const;  // Empty if there are no ports.

  // Each port that had packets, even if the sample has none of them.
  std::map<uint32_t, std::vector<PacketMark>> by_port;
  uint64_t last_id = PacketMark::IdOf(UINT64_MAX);  // It has all the packets up to this one.
};

}  // namespace needlepoint
