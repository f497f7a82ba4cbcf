// Names the keys that share one alert, as their query is over its limit.
#pragma once

#include "delivery/result_view.h"

namespace needlepoint::delivery {

inline constexpr size_t kMaxSharedKeyBytes = 80'000;  // In one event.

// There may be too many keys to store. So they are hashed into buckets, and a bucket's keys are
// named again whenever its digest changes.
using NamedBuckets = std::map<uint32_t, uint32_t>;

class SharedKeys {
 public:
  // As JSON text. A key stays as it was first added.
  void Add(std::string key, bool suspected) { keys_.emplace(std::move(key), suspected); }

  // The members of an event that name new keys, each after a comma. Empty if none is new.
  std::string NameNew(Window window, NamedBuckets& named) const;

  // A short list of patterns that cover them all, as JSON text. Empty without keys.
  std::string Cover() const;

 private:
  std::map<std::string, bool> keys_;
};

}  // namespace needlepoint::delivery
