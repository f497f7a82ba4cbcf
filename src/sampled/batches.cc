#include "sampled/batches.h"

#include <algorithm>

namespace needlepoint::sampled {
namespace {

// A batch lasts for this part of the silence before it.
constexpr int64_t kBatchDivisor = 8;
// What a batch leaves over fills a datagram, and a little more may be on its way to that.
constexpr int kDatagramsLeftOver = 2;
// For so long after a prompt datagram, a silence may mean that the agent is short of time.
constexpr Nanos kWorkMemory = 3 * kSecond;

}  // namespace

Nanos Batches::Follow(const Arrival& datagram) {
  if (datagram.came >= until_) {
    // Only an idle agent is sure to get its turn, and so to keep the standard's limit.
    const bool is_idle = datagram.came - datagram.silence >= at_work_until_;
    const Nanos oldest = is_idle ? datagram.sent - kLongestSampleDelay : 0;
    left_over_from_ = std::max(from_, oldest);
    left_over_ = kDatagramsLeftOver;
    from_ = std::max(datagram.sent_before, oldest);
    const Nanos piled_up = std::min(datagram.silence, kLongestSampleDelay);
    until_ = datagram.came + (datagram.ends_stall ? piled_up : piled_up / kBatchDivisor);
  }
  if (datagram.prompt) at_work_until_ = datagram.came + kWorkMemory;
  if (left_over_ == 0) return from_;
  left_over_ -= datagram.has_samples ? 1 : 0;
  return left_over_from_;
}

}  // namespace needlepoint::sampled
