// Notices TCP segments that offload has merged, by the sizes that their connections agreed on.
#pragma once

#include <vector>

#include "packet/ip_view.h"

namespace needlepoint {

class SegmentSizes {
 public:
  // How a segment compares with the size that its receiver's SYN allowed.
  enum class Fit : uint8_t { kFits, kTooLong, kHoldsTwo };

  // Takes the packets in the capture's order.
  Fit Add(const IpView& ip);

 private:
  struct Limit {
    uint64_t flow = 0;
    size_t bytes = 0;
  };

  Limit& PlaceOf(uint64_t flow) { return limits_[flow % limits_.size()]; }

  std::vector<Limit> limits_;  // Empty until the first SYN. A new one may displace an old one.
};

}  // namespace needlepoint
