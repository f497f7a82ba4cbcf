// Numbers that the protocol standards fix.
#pragma once

#include <cstdint>

namespace needlepoint {

enum EtherType : uint32_t {
  kEtherIpv4 = 0x0800,
  kEtherArp = 0x0806,
  kEtherTrill = 0x22f3,
  kEtherBridged = 0x6558,  // A whole Ethernet frame follows.
  kEtherVlan = 0x8100,
  kEtherIpv6 = 0x86dd,
  kEtherSlowProtocols = 0x8809,
  kEtherPpp = 0x880b,
  kEtherMpls = 0x8847,
  kEtherMplsMulticast = 0x8848,
  kEtherPppoe = 0x8864,
  kEtherLlc = 0x8870,
  kEtherServiceVlan = 0x88a8,
  kEtherExperimental = 0x88b5,  // Stands for anything that is not IP.
  kEtherVmwareLab = 0x88de,
  kEtherMacsec = 0x88e5,
  kEtherBackbone = 0x88e7,  // 802.1ah
  kEtherFabricPath = 0x8903,
  kEtherCiscoMetadata = 0x8909,
  kEtherVnTag = 0x8926,
  kEtherHsr = 0x892f,
  kEtherPortExtender = 0x893f,   // 802.1BR
  kEtherServiceHeader = 0x894f,  // NSH
  kEtherOldServiceVlan = 0x9100,
  kEtherArista = 0xd28b,
  kEtherRedundancyTag = 0xf1c1,  // 802.1CB
};

enum IpProtocol : uint32_t {
  kProtoHopByHop = 0,
  kProtoIcmp = 1,
  kProtoIpv4 = 4,
  kProtoTcp = 6,
  kProtoUdp = 17,
  kProtoIpv6 = 41,
  kProtoRouting = 43,
  kProtoFragment = 44,
  kProtoGre = 47,
  kProtoEsp = 50,
  kProtoAuthentication = 51,
  kProtoIcmpv6 = 58,
  kProtoNoNextHeader = 59,
  kProtoDestinationOptions = 60,
  kProtoShim6 = 140,
};

constexpr bool IsExtensionHeader(uint32_t protocol) {
  return protocol == kProtoHopByHop || protocol == kProtoRouting || protocol == kProtoFragment ||
         protocol == kProtoAuthentication || protocol == kProtoDestinationOptions ||
         protocol == kProtoShim6;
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
