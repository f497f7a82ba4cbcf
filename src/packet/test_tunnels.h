// Frames of the tunnels that bring mirrors, for tests. All are in hex.
#pragma once

#include <fmt/format.h>

#include "packet/test_files.h"

namespace needlepoint {

inline const std::string kRouterToHost = "0a090001 0a090002";
inline const std::string kHostToRouter = "0a090002 0a090001";

inline std::string InIpv4(uint32_t protocol, const std::string& data,
                          const std::string& ends = kRouterToHost, uint32_t fragment_field = 0) {
  return fmt::format("020000000001 020000000002 0800 4500 {:04x} 0000 {:04x} 40{:02x} 0000 {} {}",
                     20 + Hex(data).size(), fragment_field, protocol, ends, data);
}

inline std::string InUdp(uint32_t port, const std::string& data,
                         const std::string& ends = kRouterToHost) {
  return InIpv4(17, fmt::format("c350 {:04x} {:04x} 0000 {}", port, 8 + Hex(data).size(), data),
                ends);
}

// From 192.0.2.1 to port 80 of 198.51.100.7. It has 54 bytes.
inline std::string MirroredSyn(uint32_t sequence = 1) {
  return InIpv4(6, fmt::format("04d2 0050 {:08x} 00000000 5002 2000 0000 0000", sequence),
                "c0000201 c6336407");
}

inline std::string InErspan(uint32_t number, uint32_t session = 1) {
  return InIpv4(47, fmt::format("1000 88be {:08x} 1000 {:04x} 00000000 {}", number, session,
                                MirroredSyn(number)));
}

inline std::string InVxlan(const std::string& frame, const std::string& ends = kRouterToHost) {
  return InUdp(4789, "08000000 00000100" + frame, ends);
}

}  // namespace needlepoint
