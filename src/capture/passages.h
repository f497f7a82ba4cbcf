// Finds packets that passed two captured points, in one capture or in two, whatever was rewritten
// on the way. See journal/capture-copies.md.
//
// Packets are matched by their content. A match is a passage if it has a mark that a packet which
// was merely sent again lacks. It must have the same identification. Or it must have lost hops, or
// be TCP's data that comes again at once, and then most matches must have the same delay.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <span>
#include <vector>

#include "base/time.h"
#include "packet/fingerprint.h"

namespace needlepoint {

// Whether a sample that has been halved so often still takes the key.
constexpr bool IsSampled(uint64_t key, int halvings) { return std::countl_zero(key) >= halvings; }

inline constexpr Nanos kLongestQuickTwin = kMillisecond;  // A retransmission comes later.
// With the error between two clocks. Equal packets further apart may be a replay in a loop.
inline constexpr Nanos kLongestTransit = 500 * kMillisecond;

// A sample of a capture's packets that a hash chooses, so that two captures choose the same ones.
class ContentSample {
 public:
  struct Sighting {
    uint64_t key = 0;
    Nanos time = 0;
    Window window = 0;
    uint32_t sequence_number = 0;
    // These four are hashes.
    uint32_t flow = 0;
    uint32_t numbers = 0;
    uint32_t settings = 0;
    uint32_t further = 0;
    uint8_t further_bytes = 0;
    uint8_t hops_left = 0;
    uint16_t identification = 0;
    bool identification_is_mark = false;  // It has one, which the key leaves out.
    bool has_sequence_number = false;     // In the key.
    bool has_tcp_data = false;
    bool is_syn = false;
  };

  struct Passage {
    Sighting from;
    Sighting to;
  };
  // Of the samples before and after, which may be the same.
  using Way = std::pair<size_t, size_t>;

  void Add(const IpView& ip, Nanos time, Window window);

  // The passages within this capture, if they are too many for chance.
  std::vector<Passage> FindWithin() const;
  // Two of the samples between which there are so many, if there are such.
  static std::optional<Way> FindBetween(std::span<const ContentSample* const> samples);

 private:
  // What is matched: all that routing leaves, or that without the identification, or TCP's data.
  enum Content : uint8_t { kWhole, kNumbers, kData, kContents };

  struct Part {
    int halvings = 0;
    std::vector<Sighting> sightings;
    absl::flat_hash_map<uint64_t, uint32_t> counts;  // By key. Only the first few are kept.
  };
  class Poll;

  void Take(Content content, uint64_t key, const IpView& ip, Nanos time, Window window);

  std::array<Part, kContents> parts_;
};

// What the passages have in common at both ends.
Fingerprint::Kept KeptBy(std::span<const ContentSample::Passage> passages);

}  // namespace needlepoint
