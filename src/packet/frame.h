// A frame as it was captured, and a way to walk down its headers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "packet/bytes.h"

namespace needlepoint {

// The header that a frame starts with.
enum class Link : uint8_t {
  kEthernet,
  kRawIp,
  kLoopback,
  kLinuxCooked,
  kLinuxCooked2,
  kSerial,  // PPP or Cisco HDLC, which their first byte tells apart.
  kPppoe,
  kFrameRelay,
  kLlc,  // Or bare IPv4, which Linux also captures on ATM.
  kMpls,
  kJuniperEthernet,
  kJuniperSerial,
  kJuniperFrameRelay,
  kJuniperIp,
  kNflog,
  kPflog,
  kEnc,
  kIpnet,
  kPpi,
  kNetAnalyzer,
  kInfiniBand,
  kUnknown,
};

struct Frame {
  Link link = Link::kEthernet;
  std::string_view bytes;  // As captured, perhaps cut short.
  uint32_t wire_length = 0;
  uint32_t in_port = 0;
  bool is_uncut = false;  // No mirror has cut it, so `wire_length` holds whatever its headers say.
};

// What is left of a frame, from the next header on.
struct FrameRest {
  // The view is copied by its parts: one wide load would wait for the two stores that just made it.
  explicit FrameRest(const Frame& frame)
      : bytes(frame.bytes.data(), frame.bytes.size()),
        length(std::max<size_t>(frame.wire_length, frame.bytes.size())) {}

  bool Captured(size_t count) const { return bytes.size() >= count; }
  // The wire had that many bytes, and the capture does not.
  bool CutBefore(size_t count) const { return !Captured(count) && length >= count; }

  void Skip(size_t count) {
    bytes = After(bytes, count);
    length -= std::min(count, length);
  }

  // Leaves out padding and trailers.
  void Limit(size_t count) {
    length = std::min(length, count);
    bytes = bytes.substr(0, count);
  }

  // The same, by a length that also holds if the frame was cut before it came to the capture.
  void SetLength(size_t count) {
    Limit(count);
    length = count;
  }

  std::string_view bytes;
  size_t length;  // On the wire; at least bytes.size().
};

}  // namespace needlepoint
