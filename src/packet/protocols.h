// Numbers that the protocol standards fix.
#pragma once

#include <cstdint>

namespace needlepoint {

enum EtherType : uint32_t {
  kEtherIpv4 = 0x0800,
  kEtherVlan = 0x8100,
  kEtherIpv6 = 0x86dd,
  kEtherMpls = 0x8847,
  kEtherMplsMulticast = 0x8848,
  kEtherServiceVlan = 0x88a8,
  kEtherExperimental = 0x88b5,  // Stands for anything that is not IP.
  kEtherOldServiceVlan = 0x9100,
};

enum IpProtocol : uint32_t {
  kProtoHopByHop = 0,
  kProtoIcmp = 1,
  kProtoTcp = 6,
  kProtoUdp = 17,
  kProtoRouting = 43,
  kProtoFragment = 44,
  kProtoAuthentication = 51,
  kProtoIcmpv6 = 58,
  kProtoDestinationOptions = 60,
};

constexpr bool IsExtensionHeader(uint32_t protocol) {
  return protocol == kProtoHopByHop || protocol == kProtoRouting || protocol == kProtoFragment ||
         protocol == kProtoAuthentication || protocol == kProtoDestinationOptions;
}

inline constexpr uint32_t kDnsPort = 53;

inline constexpr uint32_t kEthernetHeaderBytes = 14;
inline constexpr uint32_t kVlanTagBytes = 4;
inline constexpr uint32_t kIpv4HeaderBytes = 20;  // Without options.
inline constexpr uint32_t kIpv6HeaderBytes = 40;
inline constexpr uint32_t kExtensionUnitBytes = 8;
inline constexpr uint32_t kTcpHeaderBytes = 20;  // Without options.
inline constexpr uint32_t kUdpHeaderBytes = 8;

}  // namespace needlepoint
