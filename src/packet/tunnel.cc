#include "packet/tunnel.h"

#include "packet/frame_parser.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

Tunnel TunnelInGre(uint32_t type) {
  constexpr uint32_t kErspan2 = 0x88be, kErspan3 = 0x22eb;
  if (type == kErspan2 || type == kErspan3) return {"ERSPAN", true};
  return {"GRE", type == kEtherArista};
}

Tunnel TunnelAtUdpPort(uint32_t port) {
  switch (port) {
    case 4789:
    case 4790:
    case 8472:
      return {"VXLAN"};
    case 6081:
      return {"Geneve"};
    case 4754:
      return {"GRE in UDP"};
    case 6635:
      return {"MPLS in UDP"};
    case 2152:
      return {"GTP"};
    case 37008:
      return {"TZSP"};
    case 7932:
      return {"HP ERM"};
    case 30030:
      return {"Juniper's packet mirror"};
    default:
      return {};
  }
}

}  // namespace

Tunnel FindTunnel(const Frame& frame) {
  Packet packet;
  const std::optional<FrameRest> rest = ParseIpHeaders(frame, packet);
  if (!rest) return {};
  // GRE has its type where UDP has the destination port.
  const uint32_t kind = rest->Captured(4) ? Load16(rest->bytes, 2) : 0;
  switch (packet.Bits(Field::kNetProto)) {
    case kProtoIpv4:
    case kProtoIpv6:
      return {"IP in IP"};
    case kProtoGre:
      return TunnelInGre(kind);
    case kProtoUdp:
      return TunnelAtUdpPort(kind);
    default:
      return {};
  }
}

}  // namespace needlepoint
