// What an agent can learn of the open window: the keys whose own count has reached a step.
//
// Each count was made under its key's name, so it is a lower bound for the whole window. A key that
// is not named proves nothing.
#pragma once

#include "program/readout.h"

namespace needlepoint::program {

// About the view of a kReduce table that has this tap in the running program.
struct DigestAsk {
  uint64_t tap = 0;
  uint8_t measure = 0;  // A count or a sum.
  uint64_t step = 0;
  std::vector<Key> followed;     // These are read however little they have.
  std::vector<uint64_t> joined;  // Taps with the same keys, in which each key is read too.
};

struct Digest {
  uint64_t tap = 0;
  uint64_t view = 0;
  Key key;
  Counts counted;
  std::vector<Counts> joined;  // Each is empty if its tap is unknown.
};

}  // namespace needlepoint::program
