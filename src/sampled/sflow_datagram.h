// Reads sFlow version 5. Safe on any bytes.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "packet/frame.h"
#include "packet/packet.h"
#include "packet/prefix.h"

namespace needlepoint::sampled {

// Stands for the device itself and for a discard, and as an input for several ports too.
inline constexpr uint32_t kNoSinglePort = 0x3fffffff;
inline constexpr uint32_t kSeveralPorts = 0x80000000;  // As an output.

// Whether a sample was taken as its packet came in at the source's port, or as it left there.
enum class Direction : uint8_t { kIngress, kEgress, kUnclear };

// What a frame had before the agent took its outer headers off.
struct Stripped {
  void Restore(Packet& packet) const {
    if (frame_length > packet.Bits(Field::kFrameLen))
      packet.SetBits(Field::kFrameLen, frame_length);
    if (vlan == 0) return;
    packet.words[kPresentWord] |= kHasVlan;
    packet.SetBits(Field::kVlanId, vlan);
  }

  uint16_t frame_length = 0;  // Without the checksum.
  uint16_t vlan = 0;
};

struct FlowSample {
  // The input and the output may name the source's `bundle`, or any of its subinterfaces.
  Direction DirectionIn(uint32_t bundle = 0) const {
    if (!IsOfPort() || output == 0 || output == kNoSinglePort) return Direction::kIngress;
    const bool came = input == source_index || (bundle != 0 && input == bundle);
    const bool left = output == source_index || output == bundle;
    if (came == left) return Direction::kUnclear;
    return came ? Direction::kIngress : Direction::kEgress;
  }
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
  Stripped stripped;
  uint32_t pool = 0;  // The packets that the source could have sampled since it started.
};

struct PortCounters {
  static constexpr uint32_t kUnknown = ~0U;

  bool IsVirtual() const;  // As a bundle, a VLAN or a tunnel is.

  uint32_t port = 0;
  std::array<uint32_t, 3> packets_in = {};  // Unicast, multicast and broadcast. They wrap around.
  std::array<uint32_t, 3> refused_in = {};  // Discards, errors and unknown protocols.
  uint32_t type = 0;                        // Its `ifType`.
};

struct BundleMember {
  uint32_t port = 0;
  uint32_t bundle = 0;
};

struct SflowDatagram {
  Prefix agent;
  uint32_t sub_agent = 0;
  uint32_t sequence = 0;
  uint32_t uptime_milliseconds = 0;
  std::vector<FlowSample> samples;
  std::vector<PortCounters> counters;
  std::vector<BundleMember> members;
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
