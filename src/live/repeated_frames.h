// Tells the frames that a tunnel's path has delivered twice, by their numbers and their bytes.
#pragma once

#include <atomic>
#include <vector>

#include "base/hash.h"
#include "base/time.h"
#include "packet/packet_marks.h"
#include "packet/tunnel.h"

namespace needlepoint {

// Thread-safe, as a frame and its repeat may be in different queues.
class RepeatedFrames {
 public:
  bool IsRepeat(const Tunnel& tunnel, Nanos time) {
    constexpr size_t kComparedBytes = 64;
    // Some senders give every frame the number 0.
    if (tunnel.number.value_or(0) == 0 || !tunnel.inner) return false;
    const uint64_t place = tunnel.session + *tunnel.number;
    const auto hash =
        static_cast<uint32_t>(HashBytes(tunnel.inner->bytes.substr(0, kComparedBytes), place));
    const auto now = static_cast<uint32_t>(time / kMillisecond);
    const uint64_t last = latest_[place % kRemembered].exchange(uint64_t{hash} << 32 | now,
                                                                std::memory_order_relaxed);
    const auto age = static_cast<int32_t>(now - static_cast<uint32_t>(last));
    return last >> 32 == hash && std::abs(age * kMillisecond) <= kLatestCopy;
  }

 private:
  static constexpr size_t kRemembered = 1 << 16;

  // A frame's hash and its millisecond, by its number.
  std::vector<std::atomic<uint64_t>> latest_ = std::vector<std::atomic<uint64_t>>(kRemembered);
};

}  // namespace needlepoint
