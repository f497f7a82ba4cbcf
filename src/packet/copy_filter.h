// Leaves out every packet that may be a copy, at a switch whose mirror is known to be doubled. It
// leaves out some retransmissions too, so what passes gives lower bounds.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/time.h"

namespace needlepoint {

// Thread-safe, as a packet and its copy may be in different lanes. It takes 16 MB.
class CopyFilter {
 public:
  // How often the mirror shows most packets. Of a flood of equal ones, one in so many passes.
  void SetCopies(uint32_t copies) { copies_ = copies; }

  // Copies have the same `key`.
  bool Passes(uint64_t key, Nanos time);

 private:
  struct Entry {
    uint32_t tag : 24 = 0;
    uint32_t times : 8 = 0;    // 0 if it is free.
    uint32_t millisecond = 0;  // Of the last. It wraps.
  };
  using Bucket = std::array<Entry, 8>;

  std::atomic<uint32_t> copies_ = 2;
  std::vector<Bucket> buckets_ = std::vector<Bucket>(size_t{1} << 18);
  std::array<std::mutex, 1'024> mutexes_;  // Each guards some of the buckets.
};

}  // namespace needlepoint
