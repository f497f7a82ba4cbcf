#include "packet/make_packet.h"

#include "packet/dns.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

constexpr uint32_t kHopLimit = 64;

Packet MakeIp(const Flow& flow, IpProtocol protocol, uint32_t transport_bytes) {
  const bool v6 = flow.source.v6;
  const uint32_t length = (v6 ? kIpv6HeaderBytes : kIpv4HeaderBytes) + transport_bytes;
  Packet packet = {};
  packet.words[kPresentWord] = kHasFrame | (v6 ? kHasIpv6 : kHasIpv4);
  packet.SetBits(Field::kFrameLen, kEthernetHeaderBytes + length);
  packet.SetAddress(Field::kNetSrc, flow.source);
  packet.SetAddress(Field::kNetDst, flow.destination);
  packet.SetBits(Field::kNetLen, length);
  packet.SetBits(Field::kNetProto, protocol);
  // These lie in the same place for both versions, as the ports do for TCP and UDP.
  if (v6) packet.SetBits(Field::kIpv6Plen, transport_bytes);
  packet.SetBits(Field::kIpProto, protocol);
  packet.SetBits(Field::kIpTtl, kHopLimit);
  packet.SetBits(Field::kTcpSrcPort, flow.source_port);
  packet.SetBits(Field::kTcpDstPort, flow.destination_port);
  return packet;
}

}  // namespace

Packet MakeTcp(const Flow& flow, uint32_t flags, uint32_t payload_bytes) {
  Packet packet = MakeIp(flow, kProtoTcp, kTcpHeaderBytes + payload_bytes);
  packet.words[kPresentWord] |= kHasTcpPorts | kHasTcp;
  packet.SetBits(Field::kTcpFlags, flags);
  packet.SetBits(Field::kTcpLen, payload_bytes);
  return packet;
}

Packet MakeUdp(const Flow& flow, std::string_view payload) {
  const uint32_t length = kUdpHeaderBytes + payload.size();
  Packet packet = MakeIp(flow, kProtoUdp, length);
  packet.words[kPresentWord] |= kHasUdpPorts | kHasUdp;
  packet.SetBits(Field::kUdpLength, length);
  ParseDnsHeader(payload, packet);
  return packet;
}

}  // namespace needlepoint
