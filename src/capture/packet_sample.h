// A sample of a capture's packets that a hash chooses, so that two captures choose the same ones.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "capture/passages.h"

namespace needlepoint {

class PacketSample {
 public:
  struct Entry {
    uint64_t key = 0;  // Of its Fingerprint.
    uint64_t flow = 0;
    Nanos time = 0;
    uint32_t further_hash = 0;
    uint8_t further_bytes = 0;
    uint8_t hops_left = 0;
    bool has_identification = false;
    bool is_tcp = false;

    auto operator<=>(const Entry&) const = default;
  };

  void Add(const Entry& entry);

  ContentSample contents;

  std::span<const Entry> entries() const { return entries_; }

  // The packets that it has just twice, at most so far apart.
  size_t CountRepeats(Nanos within) const;

  // Two of the samples that have too many packets in common for chance, if there are such.
  static std::optional<std::pair<size_t, size_t>> FindSharing(
      std::span<const PacketSample> samples);

 private:
  int halvings_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace needlepoint
