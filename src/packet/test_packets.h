// Ethernet frames with the parts that the checks for copies read, for tests.
#pragma once

#include <string>

#include "packet/frame.h"
#include "packet/protocols.h"

namespace needlepoint {

struct TestPacket {
  std::string Bytes() const {
    constexpr uint32_t kPayloadBytes = 200;
    std::string bytes(kEthernetHeaderBytes + (v6 ? 40 : 20) + kPayloadBytes, '\0');
    const auto put = [&](size_t at, uint32_t word) {
      bytes[at] = static_cast<char>(word >> 8);
      bytes[at + 1] = static_cast<char>(word);
    };
    put(12, v6 ? kEtherIpv6 : kEtherIpv4);
    put(14, v6 ? 0x6000 : 0x4500);
    put(v6 ? 18 : 16, kPayloadBytes + (v6 ? 0 : 20));
    if (!v6) put(18, identification);
    put(v6 ? 20 : 22, v6 ? protocol << 8 | hops_left : hops_left << 8 | protocol);
    put(v6 ? 36 : 28, source);
    put(v6 ? 52 : 32, destination);
    const size_t transport = bytes.size() - kPayloadBytes;
    const size_t numbers = transport + (protocol == kProtoTcp ? 4 : 8);
    put(numbers, content >> 16);
    put(numbers + 2, content);
    if (protocol == kProtoTcp) put(transport + 12, 0x5010);
    put(transport + 70, content);
    return bytes;
  }

  bool v6 = false;
  uint32_t protocol = kProtoTcp;
  uint32_t source = 1;
  uint32_t destination = 2;
  uint32_t identification = 0;
  uint32_t content = 0;  // TCP's sequence number, or the start of a datagram's payload.
  uint32_t hops_left = 64;
};

// No two have the same bytes. They are of both protocols.
inline TestPacket NumberedPacket(uint32_t number, bool v6) {
  return {v6,        number % 3 == 0 ? kProtoUdp : kProtoTcp, number % 1'000, number % 7, number,
          number + 1};
}

inline Frame FrameOf(std::string_view bytes, uint32_t port = 0) {
  return {.bytes = bytes, .wire_length = static_cast<uint32_t>(bytes.size()), .in_port = port};
}

}  // namespace needlepoint
