// Which of the frames on lower links are meant for the link above them, as a socket filter.
#pragma once

#include <linux/filter.h>

#include <optional>
#include <set>
#include <vector>

#include "live/link_state.h"

namespace needlepoint {

struct FrameTest {
  uint16_t load = 0;   // A BPF size, and BPF_ABS, or BPF_IND for what follows an IPv4 header.
  int32_t offset = 0;  // From the network header, or one of the kernel's SKF_ offsets.
  uint32_t value = 0;
  uint32_t mask = ~uint32_t{0};

  bool operator==(const FrameTest&) const = default;
};

struct FrameCase {
  std::vector<FrameTest> tests;
  bool matches = true;

  bool operator==(const FrameCase&) const = default;
};

// The first case whose tests all pass decides. If none does, the frame does not match.
using FramePattern = std::vector<FrameCase>;

// The frames below `link` that must each give it one frame. Nothing if its kind has no such rule.
std::optional<FramePattern> FramesMeantFor(const LinkState& link);

// The frames that those give, as `link` itself shows them.
FramePattern FramesDeliveredTo(const LinkState& link);

// For a packet socket of the type SOCK_DGRAM. It takes the frames that match on these links.
std::vector<sock_filter> CompileFilter(const FramePattern& pattern, const std::set<int>& links);

}  // namespace needlepoint
