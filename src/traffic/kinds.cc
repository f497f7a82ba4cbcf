#include "traffic/kinds.h"

#include <array>

#include "packet/protocols.h"
#include "traffic/headers.h"

namespace needlepoint::traffic {
namespace {

bool Is(const Packet& packet, Field field, uint32_t value) {
  return packet.Has(field) && packet.Bits(field) == value;
}

bool HasFlags(const Packet& packet, uint32_t mask, uint32_t flags) {
  return packet.Has(Field::kTcpFlags) && (packet.Bits(Field::kTcpFlags) & mask) == flags;
}

uint32_t One(const Packet& /*packet*/) { return 1; }
uint32_t Bytes(const Packet& packet) { return packet.Bits(Field::kNetLen); }
uint32_t Syn(const Packet& packet) { return HasFlags(packet, kSyn | kAck, kSyn); }
uint32_t Probe(const Packet& packet) { return HasFlags(packet, kReset | kAck, 0); }
uint32_t Fragment(const Packet& packet) { return packet.Bits(Field::kNetFragment); }

uint32_t SshSyn(const Packet& packet) {
  return Is(packet, Field::kTcpDstPort, kSshPort) ? Syn(packet) : 0;
}

uint32_t Drip(const Packet& packet) {
  const uint32_t port = packet.Bits(Field::kTcpDstPort);
  const uint32_t bytes = packet.Bits(Field::kTcpLen);
  return HasFlags(packet, kFin | kSyn | kReset | kAck, kAck) && bytes > 0 && bytes < 100 &&
         (port == kHttpPort || port == kHttpsPort || port == 8080 || port == 8443);
}

uint32_t Contact(const Packet& packet) {
  return Syn(packet) == 1 || Is(packet, Field::kIcmpType, 8) || Is(packet, Field::kIcmpv6Type, 128);
}

uint32_t LargeDnsAnswerBytes(const Packet& packet) {
  return Is(packet, Field::kDnsResponse, 1) && Bytes(packet) >= 1'000 ? Bytes(packet) : 0;
}

// NTP is the only amplifier that benign traffic uses.
uint32_t AmplifiedBytes(const Packet& packet) {
  return Is(packet, Field::kUdpSrcPort, kNtpPort) && Bytes(packet) >= 200 ? Bytes(packet) : 0;
}

uint32_t Junk(const Packet& packet) {
  const bool quic =
      Is(packet, Field::kUdpSrcPort, kHttpsPort) || Is(packet, Field::kUdpDstPort, kHttpsPort);
  return (Is(packet, Field::kNetProto, kProtoUdp) && !quic) || HasFlags(packet, kSyn, kSyn);
}

constexpr std::array<KindInfo, kKinds> kInfo = {{
    {"new_tcp_connections", Measure::kHostTotal, Syn},
    {"syn_flood", Measure::kHostTotal, Syn},
    {"incomplete_flows", Measure::kHostTotal, Syn},
    {"slow_connections", Measure::kHostConnections, Drip, 2'000},
    {"suddenly_popular", Measure::kHostSources, One},
    {"many_source_ddos", Measure::kHostSources, One},
    {"superspreader", Measure::kSourceTargets, Contact},
    {"port_scan", Measure::kPairPorts, Probe},
    {"ssh_brute_force", Measure::kHostTotal, SshSyn},
    {"dns_reflection", Measure::kHostTotal, LargeDnsAnswerBytes},
    {"dns_tunnelling", Measure::kPairNames, nullptr, 100},
    {"telnet_payload_after_brute_force", Measure::kHostTotal, nullptr, 200},
    {"heavy_hitters_bytes", Measure::kHostTotal, Bytes},
    {"carpet_bombing", Measure::kNetTotal, Junk},
    {"udp_amplification", Measure::kHostTotal, AmplifiedBytes},
    {"fragment_flood", Measure::kHostTotal, Fragment},
}};

}  // namespace

const KindInfo& Describe(Kind kind) { return kInfo[static_cast<size_t>(kind)]; }

std::string_view LookupQueryOf(Kind kind) {
  switch (kind) {
    case Kind::kNewTcpConnections:
      return R"(
  packets | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by net.dst
    | lookup customers on net.dst | filter syns > {0} | map net.dst, customer, syns
)";
    case Kind::kUdpAmplification:
      return R"(
  packets | filter udp.srcport in {{17, 19, 69, 111, 123, 137, 161, 389, 1900, 3283, 3702, 5353, 11211}}
        and net.len >= 200
    | reduce bytes = sum(net.len), pkts = count() by net.dst, udp.srcport
    | lookup customers on net.dst | filter bytes > {0}
    | map net.dst, udp.srcport, customer, bytes, pkts
)";
    case Kind::kManySourceDdos:
      return R"(
  packets | distinct net.dst, net.src | reduce sources = count() by net.dst
    | lookup customers on net.dst | filter sources > {0} | map net.dst, customer
)";
    default:
      return "";
  }
}

}  // namespace needlepoint::traffic
