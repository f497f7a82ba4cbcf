// Weighs whether one flow's packets hold those of other lanes, by their lengths alone.
//
// Each guess at the lane, the side and the overhead has a sequential test of likelihood. A tunnel's
// packet has a neighbour of the guessed length at least half of the time, and any other packet as
// often as chance has it. So a fit adds as many bits as it is rare, and each packet takes one away.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "capture/lane_lengths.h"

namespace needlepoint {

// A lane's packets on one side of an outer packet, and near it.
struct Neighbors {
  const LaneLengths* lane = nullptr;
  uint32_t lane_number = 0;
  bool are_later = false;
  int64_t first = 0;  // Their positions in the lane.
  int64_t end = 0;
};

class LengthEvidence {
 public:
  static constexpr double kEnoughBits = 40;  // Chance gives as many once in 2^40 tries.

  // Takes the flow's next packet. False if its length can show nothing.
  bool Start(uint32_t length);
  // Takes each neighbour that this packet may hold, the nearest first. True if that is enough.
  bool Weigh(const Neighbors& neighbors, int64_t position, uint32_t length);

  // A long flow that has shown no sign mostly needs only a look at its nearest neighbours.
  bool NeedsWideSearch() const;
  size_t guesses() const { return tests_[0].guesses.size() + tests_[1].guesses.size(); }

 private:
  // Where a guess looks. The fewer packets that is, the more a fit means, but bursts and other
  // traffic put the right one further away. So it looks at the nearest of each of these numbers,
  // and at those that follow its last fit, as a tunnel keeps the order.
  static constexpr std::array<int64_t, 4> kNearest = {2, 8, 32, INT32_MAX};
  static constexpr size_t kScopes = kNearest.size() + 1;

  struct Guess {
    float Best(int64_t now) const;

    std::array<float, kScopes> bits = {};
    int64_t weighed = 0;    // Its test's count at the last fit.
    int64_t packet = 0;     // The flow's count then.
    int64_t position = -1;  // Of that fit.
  };
  // Of lengths that agree to the byte, or but for padding.
  struct Test {
    bool Take(uint32_t length, int64_t least_change);
    // Whether the step to the last length was made before, as in a cycle or a sweep.
    bool RepeatsAStep() const;
    void Prune();

    std::array<uint16_t, 32> last_lengths = {};
    int64_t count = 0;
    bool is_on = false;  // For this packet.
    absl::flat_hash_map<uint64_t, Guess> guesses;
    // By a hash of the guess, whether it has fitted this packet, and the one before. Most fits are
    // chance, so a guess is kept from its second in a row.
    std::vector<bool> fits, last_fits;
  };

  // That a packet of the lane from `first` to before `end` fits although there is no tunnel.
  double CarefulChance(const Test& test, LengthRange overhead, const LaneLengths& lane,
                       int64_t first, int64_t end) const;
  bool Weigh(Test& test, LengthRange overhead, const Neighbors& neighbors, int64_t position);

  std::array<Test, 2> tests_;
  uint32_t length_ = 0;
  int64_t packets_ = 0;
  int64_t wide_until_ = 0;
};

}  // namespace needlepoint
