// Benign flows, in columns: all that is needed to write any of their packets.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace needlepoint::traffic {

inline constexpr size_t kMostLanes = 8;  // Of a vector. Lists have room for that many more.

struct Flows {
  // A Packet's words before kPortsWord, in pairs.
  struct alignas(32) Ends {
    std::array<uint64_t, 4> words;
  };
  enum Role : uint8_t { kFirst, kSecond, kMiddle, kLast };

  static constexpr int ShiftOf(Role role) { return 32 + 8 * role; }  // In `patterns`.

  Flows() = default;
  explicit Flows(size_t size) : ends(size + kMostLanes), owns(ends.size()), patterns(ends.size()) {}

  void Copy(size_t to, const Flows& others, size_t from) {
    ends[to] = others.ends[from];
    owns[to] = others.owns[from];
    patterns[to] = others.patterns[from];
  }

  // Past the end, it does nothing.
  void Prefetch(size_t flow) const {
    if (flow >= ends.size()) return;
    PrefetchAt(&ends[flow]);
    PrefetchAt(&owns[flow]);
    PrefetchAt(&patterns[flow]);
  }

  std::vector<Ends> ends;
  // A packet's kPortsWord, and above that the hop limit and TCP window of its kProtoWord.
  std::vector<uint64_t> owns;
  // A salt, and above that a byte for each Role: twice its Pattern, plus one for IPv6.
  std::vector<uint64_t> patterns;
};

}  // namespace needlepoint::traffic
