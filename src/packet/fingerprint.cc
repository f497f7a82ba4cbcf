#include "packet/fingerprint.h"

#include <utility>

#include "base/hash.h"

namespace needlepoint {
namespace {

constexpr size_t kArpBytes = 28;
constexpr size_t kPayloadBytes = 32;

uint64_t MixPart(uint64_t hash, std::string_view bytes, size_t at, size_t count) {
  return MixBytes(hash, After(bytes, at).substr(0, count));
}

// What follows the ports, the checksum and the identifier of a ping.
std::string_view Unchanged(uint32_t protocol, std::string_view transport) {
  constexpr size_t kSequenceBytes = 8;
  return protocol == kProtoTcp
             ? After(transport, 4).substr(0, kSequenceBytes)
             : After(transport, protocol == kProtoUdp ? 8 : 6).substr(0, kPayloadBytes);
}

}  // namespace

uint64_t MixBytes(uint64_t hash, std::string_view bytes) {
  uint64_t word = 0;
  for (const char byte : bytes) {
    word = word << 8 | static_cast<uint8_t>(byte);
    if (word >> 56 != 0) hash = Mix(hash, std::exchange(word, 0));
  }
  return Mix(hash, word);
}

Fingerprint FingerprintOf(const Unwrapped& frame) {
  const std::string_view ip = frame.rest.bytes;
  const bool v4 = frame.type == kEtherIpv4 && ip.size() >= kIpv4HeaderBytes;
  if (!v4 && (frame.type != kEtherIpv6 || ip.size() < kIpv6HeaderBytes)) {
    const uint64_t hash = MixPart(frame.type, ip, 0, kArpBytes);
    return {hash, hash, hash, hash, hash, hash};
  }
  const uint32_t protocol = Load8(ip, v4 ? 9 : 6);
  const size_t header_bytes = v4 ? (Load8(ip, 0) & 0xf) * 4 : kIpv6HeaderBytes;
  const size_t length = v4 ? Load16(ip, 2) : header_bytes + Load16(ip, 4);
  const std::string_view transport = After(length == 0 ? ip : ip.substr(0, length), header_bytes);
  const size_t port_bytes = protocol == kProtoTcp || protocol == kProtoUdp ? 2 : 0;
  const size_t width = v4 ? 4 : 16;
  const size_t addresses = v4 ? 12 : 8;
  const uint32_t identification = v4 ? Load16(ip, 4) : 0;
  const uint32_t fragment = v4 ? Load16(ip, 6) & 0x3fff : 0;  // The offset and "more fragments".

  Fingerprint print = {.number = Mix(protocol, identification),
                       .source = MixPart(2 * protocol, ip, addresses, width),
                       .destination = MixPart(2 * protocol + 1, ip, addresses + width, width),
                       .ttl = static_cast<int>(Load8(ip, v4 ? 8 : 7)),
                       .is_fragment = fragment != 0,
                       .has_number = identification > 1};
  const std::string_view unchanged = Unchanged(protocol, transport);
  print.is_distinctive =
      print.has_number || unchanged.find_first_not_of('\0') != std::string_view::npos;
  print.content = MixBytes(Mix(print.number, length << 16 | fragment), unchanged);
  if (protocol != kProtoUdp) {  // TCP's flags, or ICMP's type and code.
    print.content = MixPart(print.content, transport, protocol == kProtoTcp ? 12 : 0, 2);
  }
  print.with_source = MixPart(Mix(print.content, print.source), transport, 0, port_bytes);
  print.with_destination = MixPart(Mix(print.content, print.destination), transport, 2, port_bytes);
  return print;
}

}  // namespace needlepoint
