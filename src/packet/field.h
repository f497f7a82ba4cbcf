// The fields that queries can read, and where each lies in a parsed Packet.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "packet/value.h"

namespace needlepoint {

// Bits of a Packet's kPresent word. A header cut short has only the parts that were captured.
enum Presence : uint32_t {
  kHasFrame = 1U << 0,  // Every packet.
  kHasVlan = 1U << 1,
  kHasIpv4 = 1U << 2,
  kHasIpv6 = 1U << 3,
  kHasTcpPorts = 1U << 4,
  kHasTcpFlags = 1U << 5,  // And the window.
  kHasUdpPorts = 1U << 6,
  kHasUdp = 1U << 7,
  kHasIcmp = 1U << 8,
  kHasIcmpv6 = 1U << 9,
  kHasDnsFlags = 1U << 10,
  kHasTcpLen = 1U << 11,  // A first fragment has flags but no length.
  kHasDnsAnswers = 1U << 12,
  kHasDns = kHasDnsFlags | kHasDnsAnswers,
  kHasTcp = kHasTcpFlags | kHasTcpLen,
  kHasIp = kHasIpv4 | kHasIpv6,
};

// The 32-bit words of a Packet. An IPv4 address takes the first of its four, and the rest are 0.
enum Word : uint8_t {
  kSrcWord = 0,
  kDstWord = 4,
  kPortsWord = 8,
  kFrameWord,
  kIpLengthWord,
  kTransportLengthWord,
  kNetWord,
  kProtoWord,
  kPortWord,
  kPresentWord,
  kPacketWords,
};

// Numbers are stored in plans: append only.
enum class Field : uint8_t {
  kSwitch,
  kSite,
  kInPort,
  kFrameLen,
  kVlanId,
  kIpSrc,
  kIpDst,
  kIpProto,
  kIpLen,
  kIpTtl,
  kIpFlagsMf,
  kIpFragOffset,
  kIpv6Src,
  kIpv6Dst,
  kIpv6Nxt,
  kIpv6Plen,
  kIpv6Hlim,
  kNetSrc,
  kNetDst,
  kNetLen,
  kNetProto,
  kNetFragment,
  kTcpSrcPort,
  kTcpDstPort,
  kTcpFlags,
  kTcpFlagsSyn,
  kTcpFlagsAck,
  kTcpFlagsFin,
  kTcpFlagsReset,
  kTcpFlagsPush,
  kTcpLen,
  kTcpWindow,
  kUdpSrcPort,
  kUdpDstPort,
  kUdpLength,
  kIcmpType,
  kIcmpCode,
  kIcmpv6Type,
  kDnsResponse,
  kDnsAnswers,
  kDnsQryName,
  kDnsQryType,
  kDnsA,
  kPayload,
};

enum class Storage : uint8_t {
  kBits,     // `width` bits at `shift` in `word`.
  kAddress,  // From `word` on.
  kOrigin,   // The same for a whole batch; a switch sees it as an index into the Topology.
  kDeep,     // Read from the payload on demand; too deep for a switch.
};

struct FieldInfo {
  std::string_view name;
  Type type;
  Storage storage;
  uint32_t
      present;  // The field exists if the packet has any of these bits. A deep one still may not.
  uint8_t word;
  uint8_t shift;
  uint8_t width;
  uint8_t parsed_bits;  // What it takes of a switch's parser.
};

// clang-format off
inline constexpr auto kFields = std::to_array<FieldInfo>({
  {"switch",                Type::kText,    Storage::kOrigin,  kHasFrame,    0, 0, 16, 0},
  {"site",                  Type::kText,    Storage::kOrigin,  kHasFrame,    0, 0, 16, 0},
  {"in_port",               Type::kNumber,  Storage::kBits,    kHasFrame,    kPortWord, 0, 31, 0},
  {"frame.len",             Type::kNumber,  Storage::kBits,    kHasFrame,    kFrameWord, 0, 32, 0},
  {"vlan.id",               Type::kNumber,  Storage::kBits,    kHasVlan,     kTransportLengthWord, 20, 12, 12},
  {"ip.src",                Type::kAddress, Storage::kAddress, kHasIpv4,     kSrcWord, 0, 32, 32},
  {"ip.dst",                Type::kAddress, Storage::kAddress, kHasIpv4,     kDstWord, 0, 32, 32},
  {"ip.proto",              Type::kNumber,  Storage::kBits,    kHasIpv4,     kProtoWord, 0, 8, 8},
  {"ip.len",                Type::kNumber,  Storage::kBits,    kHasIpv4,     kNetWord, 0, 20, 16},
  {"ip.ttl",                Type::kNumber,  Storage::kBits,    kHasIpv4,     kProtoWord, 8, 8, 8},
  {"ip.flags.mf",           Type::kNumber,  Storage::kBits,    kHasIpv4,     kNetWord, 29, 1, 1},
  {"ip.frag_offset",        Type::kNumber,  Storage::kBits,    kHasIpv4,     kIpLengthWord, 0, 13, 13},
  {"ipv6.src",              Type::kAddress, Storage::kAddress, kHasIpv6,     kSrcWord, 0, 128, 128},
  {"ipv6.dst",              Type::kAddress, Storage::kAddress, kHasIpv6,     kDstWord, 0, 128, 128},
  {"ipv6.nxt",              Type::kNumber,  Storage::kBits,    kHasIpv6,     kProtoWord, 0, 8, 8},
  {"ipv6.plen",             Type::kNumber,  Storage::kBits,    kHasIpv6,     kIpLengthWord, 0, 20, 16},
  {"ipv6.hlim",             Type::kNumber,  Storage::kBits,    kHasIpv6,     kProtoWord, 8, 8, 8},
  {"net.src",               Type::kAddress, Storage::kAddress, kHasIp,       kSrcWord, 0, 128, 128},
  {"net.dst",               Type::kAddress, Storage::kAddress, kHasIp,       kDstWord, 0, 128, 128},
  {"net.len",               Type::kNumber,  Storage::kBits,    kHasIp,       kNetWord, 0, 20, 16},
  {"net.proto",             Type::kNumber,  Storage::kBits,    kHasIp,       kNetWord, 20, 8, 8},
  {"net.fragment",          Type::kNumber,  Storage::kBits,    kHasIp,       kNetWord, 28, 1, 1},
  {"tcp.srcport",           Type::kNumber,  Storage::kBits,    kHasTcpPorts, kPortsWord, 16, 16, 16},
  {"tcp.dstport",           Type::kNumber,  Storage::kBits,    kHasTcpPorts, kPortsWord, 0, 16, 16},
  {"tcp.flags",             Type::kNumber,  Storage::kBits,    kHasTcpFlags, kIpLengthWord, 20, 12, 12},
  {"tcp.flags.syn",         Type::kNumber,  Storage::kBits,    kHasTcpFlags, kIpLengthWord, 21, 1, 1},
  {"tcp.flags.ack",         Type::kNumber,  Storage::kBits,    kHasTcpFlags, kIpLengthWord, 24, 1, 1},
  {"tcp.flags.fin",         Type::kNumber,  Storage::kBits,    kHasTcpFlags, kIpLengthWord, 20, 1, 1},
  {"tcp.flags.reset",       Type::kNumber,  Storage::kBits,    kHasTcpFlags, kIpLengthWord, 22, 1, 1},
  {"tcp.flags.push",        Type::kNumber,  Storage::kBits,    kHasTcpFlags, kIpLengthWord, 23, 1, 1},
  {"tcp.len",               Type::kNumber,  Storage::kBits,    kHasTcpLen,   kTransportLengthWord, 0, 20, 16},
  {"tcp.window_size_value", Type::kNumber,  Storage::kBits,    kHasTcpFlags, kProtoWord, 16, 16, 16},
  {"udp.srcport",           Type::kNumber,  Storage::kBits,    kHasUdpPorts, kPortsWord, 16, 16, 16},
  {"udp.dstport",           Type::kNumber,  Storage::kBits,    kHasUdpPorts, kPortsWord, 0, 16, 16},
  {"udp.length",            Type::kNumber,  Storage::kBits,    kHasUdp,      kTransportLengthWord, 0, 20, 16},
  {"icmp.type",             Type::kNumber,  Storage::kBits,    kHasIcmp,     kPortsWord, 24, 8, 8},
  {"icmp.code",             Type::kNumber,  Storage::kBits,    kHasIcmp,     kPortsWord, 16, 8, 8},
  {"icmpv6.type",           Type::kNumber,  Storage::kBits,    kHasIcmpv6,   kPortsWord, 24, 8, 8},
  {"dns.flags.response",    Type::kNumber,  Storage::kBits,    kHasDnsFlags, kNetWord, 30, 1, 1},
  {"dns.count.answers",     Type::kNumber,  Storage::kBits,    kHasDnsAnswers, kProtoWord, 16, 16, 16},
  {"dns.qry.name",          Type::kText,    Storage::kDeep,    kHasDnsFlags, 0, 0, 0, 0},
  {"dns.qry.type",          Type::kNumber,  Storage::kDeep,    kHasDnsFlags, 0, 0, 16, 0},
  {"dns.a",                 Type::kAddress, Storage::kDeep,    kHasDnsFlags, 0, 0, 32, 0},
  {"payload",               Type::kText,    Storage::kDeep,    kHasTcpFlags | kHasUdp, 0, 0, 0, 0},
});
// clang-format on
static_assert(kFields.size() == static_cast<size_t>(Field::kPayload) + 1);

constexpr const FieldInfo& Info(Field field) { return kFields[static_cast<size_t>(field)]; }

constexpr std::optional<Field> FindField(std::string_view name) {
  for (size_t i = 0; i < kFields.size(); ++i) {
    if (kFields[i].name == name) return static_cast<Field>(i);
  }
  return std::nullopt;
}

}  // namespace needlepoint
