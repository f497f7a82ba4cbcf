// Finds out whether a live switch's own mirror shows packets more than once, and from then on has
// the copies left out.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "packet/copy_evidence.h"
#include "packet/transit_sample.h"

namespace needlepoint {

class DoubledMirror {
 public:
  explicit DoubledMirror(Nanos window_length) : window_length_(window_length) {}

  // For the samples of the next window. Mostly null.
  const std::shared_ptr<CopyFilter>& filter() const { return filter_; }

  // Whether the open window has counted copies so far. It then gives no lower bounds.
  bool HasCounted(const TransitSample& so_far) const;
  // The same for the whole window, which it learns from.
  bool Close(const TransitSample& sample);

  // For a person, if the last window had copies.
  std::optional<std::string> Problem() const;

 private:
  CopyPoll PollOf(const TransitSample& sample) const;

  const Nanos window_length_;
  CopyEvidence evidence_;
  std::optional<CopyWay> way_;
  std::shared_ptr<CopyFilter> filter_;
  // Each finding costs a window. So that a sender who forges copies now and then cannot take many,
  // the filter stays for some windows after the last, and longer each time.
  int64_t stays_for_ = 10;
  int64_t windows_without_ = 0;
};

}  // namespace needlepoint
