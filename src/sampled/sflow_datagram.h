// Reads sFlow version 5. Safe on any bytes.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "packet/frame.h"
#include "packet/prefix.h"

namespace needlepoint::sampled {

// Stands for the device itself, for a discard and for several ports.
inline constexpr uint32_t kNoSinglePort = 0x3fffffff;

struct FlowSample {
  // Whether it was taken as the packet left the source's port. It is counted where it came in.
  bool IsOfEgress() const { return IsOfPort() && source_index == output && source_index != input; }
  // The port whose counters count the packet. In a bundle of links, `input` may be the bundle.
  uint32_t CountedAt() const { return IsOfPort() ? source_index : input; }
  bool IsOfPort() const { return source_class == 0 && source_index != 0; }

  uint32_t sequence = 0;
  uint32_t source_class = 0;
  uint32_t source_index = 0;
  uint32_t one_in = 0;
  uint32_t drops = 0;  // Samples that the source has lost since it started.
  uint32_t input = 0;
  uint32_t output = 0;
  // Of the packet's first bytes. The link is unknown if the sample has none that can be read.
  Link link = Link::kUnknown;
  uint32_t header_at = 0;  // In the datagram.
  uint32_t header_bytes = 0;
  uint32_t wire_length = 0;  // Without the checksum, and whatever else the agent has stripped.
};

struct PortCounters {
  static constexpr uint32_t kUnknown = ~0U;

  uint32_t port = 0;
  std::array<uint32_t, 3> packets_in = {};  // Unicast, multicast and broadcast. They wrap around.
};

struct SflowDatagram {
  Prefix agent;
  uint32_t sub_agent = 0;
  uint32_t sequence = 0;
  uint32_t uptime_milliseconds = 0;
  std::vector<FlowSample> samples;
  std::vector<PortCounters> counters;
};

// Overwrites `datagram`. Samples and records of other kinds are skipped. An error completes the
// sentence "The datagram is ...".
absl::Status ParseSflow(std::string_view bytes, SflowDatagram& datagram);

// `datagram` is the one that the sample was read from.
inline Frame FrameOf(const FlowSample& sample, std::string_view datagram) {
  return {sample.link,
          {datagram.data() + sample.header_at, sample.header_bytes},
          sample.wire_length,
          sample.input};
}

}  // namespace needlepoint::sampled
