// Finds the tunnels that cannot be read, and that no port or kind of interface gives away. A cipher
// hides all of a packet but its length, so the lengths of such a flow follow those of other
// packets.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>
#include <span>

#include "packet/sealed_links.h"

namespace needlepoint {

// Whether a tunnel may add so many bytes. It adds at least an IP header.
inline bool MayBeOverhead(int64_t bytes, bool in_ipv6) {
  constexpr int64_t kMostOverhead = 160;
  return bytes >= (in_ipv6 ? 40 : 20) && bytes <= kMostOverhead;
}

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
  // A flow's guess at the packets that it holds.
  struct Guess {
    Lane inner;
    bool inner_is_later = false;
    int64_t overhead = 0;
  };
  // For the guess, with lengths that agree to the byte, or but for padding.
  struct Evidence {
    double bits = 0;
    std::array<int64_t, 4> last_lengths = {};
  };
  struct Suspect {
    Guess guess;
    std::array<Evidence, 2> evidence;
  };
  struct Lengths {
    std::array<uint32_t, 64> last = {};
    size_t count = 0;
  };

  static std::optional<Guess> GuessFor(std::span<Sighting* const> sightings, size_t outer);
  // False if nothing speaks for the guess any more.
  bool Weigh(std::span<Sighting* const> sightings, size_t outer, Suspect& suspect);
  void Examine(std::span<Sighting* const> sightings, size_t outer);

  absl::flat_hash_map<Lane, Lengths> lengths_;
  absl::flat_hash_map<Flow, Suspect> suspects_;
  absl::flat_hash_map<Flow, bool> tunnels_;  // Whether it ends in one of these:
  absl::flat_hash_set<Lane> exits_;
};

}  // namespace needlepoint
