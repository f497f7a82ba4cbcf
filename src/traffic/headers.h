// The kinds of packet that packet/make_packet.h does not make, and the payloads that matter.
#pragma once

#include <cstdint>
#include <string_view>

#include "packet/make_packet.h"

namespace needlepoint::traffic {

enum TcpFlag : uint32_t {
  kFin = 0x01,
  kSyn = 0x02,
  kReset = 0x04,
  kPush = 0x08,
  kAck = 0x10,
  kEcnSetup = 0xc0,
};

inline constexpr uint16_t kSshPort = 22;
inline constexpr uint16_t kTelnetPort = 23;
inline constexpr uint16_t kHttpPort = 80;
inline constexpr uint16_t kNtpPort = 123;
inline constexpr uint16_t kHttpsPort = 443;

inline constexpr uint32_t kFirstEphemeralPort = 32'768;
inline constexpr uint32_t kEphemeralPorts = 28'232;

constexpr uint16_t EphemeralPort(uint32_t hash) {
  return kFirstEphemeralPort + hash % kEphemeralPorts;
}

// Its payload is left out of the capture, unless one is attached.
Packet MakeDatagram(const Flow& flow, uint32_t payload_bytes);

// One of the two fragments of a UDP datagram of about 2,000 bytes.
Packet MakeFragment(const Flow& flow, bool first);

Packet MakePing(const Flow& flow, bool reply);

enum class Payload : uint8_t {
  kNone,
  kDnsQuery,
  kDnsAnswer,  // The first record only; the rest of a longer answer is not captured.
  kLongDnsQuery,
  kTelnetLogin,
  kTelnetCommand,
};

uint32_t PayloadBytes(Payload payload);

// Gives the batch's packet the payload, which differs for each `variant`.
void AttachPayload(Payload payload, uint64_t variant, uint32_t place, PacketBatch& batch);

}  // namespace needlepoint::traffic
