#include "packet/copy_filter.h"

#include <cstdlib>

#include "base/hash.h"
#include "packet/packet_marks.h"

namespace needlepoint {

bool CopyFilter::Passes(uint64_t key, Nanos time) {
  const uint64_t hash = Mix(key);
  const size_t index = Spread(hash, buckets_.size());
  const auto tag = static_cast<uint32_t>(hash >> 40);
  const auto now = static_cast<uint32_t>(time / kMillisecond);
  const auto age = [now](const Entry& entry) -> Nanos {
    return entry.times == 0 ? kNever : static_cast<int32_t>(now - entry.millisecond) * kMillisecond;
  };
  const std::scoped_lock lock(mutexes_[index % mutexes_.size()]);
  Entry* oldest = buckets_[index].data();
  for (Entry& entry : buckets_[index]) {
    if (entry.tag == tag && std::abs(age(entry)) <= kLatestCopy) {
      const bool passes = entry.times == kMostCopies + copies_ - 1;
      entry = {tag, passes ? kMostCopies : entry.times % (2 * kMostCopies) + 1U, now};
      return passes;
    }
    if (std::abs(age(entry)) > std::abs(age(*oldest))) oldest = &entry;
  }
  // The copy of a packet that it could not remember would pass too.
  if (std::abs(age(*oldest)) <= kLatestCopy) return false;
  *oldest = {tag, 1, now};
  return true;
}

}  // namespace needlepoint
